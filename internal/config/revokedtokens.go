package config

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// revokedTokensFile has one line with the hash of each token whose rotation has finished. Each node
// adds them to the topology, from which a node that has missed the rotation learns of it.
const revokedTokensFile = "revoked-tokens.txt"

var tokenHashPattern = regexp.MustCompile(`^[0-9a-f]{64}$`)

// HashToken identifies token in a list of revoked ones, without revealing it.
func HashToken(token string) string { return deriveFromToken("revocation", token) }

// LoadRevokedTokens returns the sorted results of HashToken.
func (c *Config) LoadRevokedTokens() ([]string, error) {
	path := filepath.Join(c.Directory, revokedTokensFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	hashes := strings.Fields(string(content))
	if index := slices.IndexFunc(hashes, func(hash string) bool { return !tokenHashPattern.MatchString(hash) }); index >= 0 {
		return nil, fmt.Errorf("%s: entry %d must be 64 lowercase hexadecimal digits", path, index+1)
	}
	slices.Sort(hashes)
	return hashes, err
}

// recordRevocation lists the previous token of role as revoked. It skips an export, whose files concern only its own node,
// and a token that is still in use, as after an interrupted start of the rotation.
func (c *Config) recordRevocation(role TokenRole) error {
	previous, err := readToken(c.getTokenPath(role) + previousTokenSuffix)
	isInUse := slices.ContainsFunc(tokenRoles, func(role TokenRole) bool {
		current, _ := readToken(c.getTokenPath(role))
		return current == previous
	})
	if nodeDirectories, _ := os.ReadDir(getNodeDirectory(c.Directory, Node{})); err != nil || isInUse || len(nodeDirectories) <= 1 {
		return nil //nolint:nilerr // No node has accepted a missing or invalid token.
	}
	hashes, err := c.LoadRevokedTokens()
	if err != nil || slices.Contains(hashes, HashToken(previous)) {
		return err
	}
	content := strings.Join(append(hashes, HashToken(previous)), "\n") + "\n"
	return writeFile(filepath.Join(c.Directory, revokedTokensFile), []byte(content), publicFileMode)
}

// OmitRevoked returns t without the tokens whose hashes are in revoked, and the roles that had one.
func (t Tokens) OmitRevoked(revoked []string) (valid Tokens, affectedRoles []string) {
	for i, tokens := range []*[]string{&t.Admin, &t.Storefront, &t.Metrics, &t.Events} { // in the order of tokenRoles
		kept := slices.DeleteFunc(slices.Clone(*tokens), func(token string) bool { return slices.Contains(revoked, HashToken(token)) })
		if len(kept) < len(*tokens) {
			*tokens, affectedRoles = kept, append(affectedRoles, string(tokenRoles[i]))
		}
	}
	return t, affectedRoles
}

// ListHashes returns the result of HashToken for the tokens of all roles.
func (t Tokens) ListHashes() (hashes []string) {
	for _, token := range slices.Concat(t.Admin, t.Storefront, t.Metrics, t.Events) {
		hashes = append(hashes, HashToken(token))
	}
	return hashes
}
