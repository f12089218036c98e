package config

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// TokenRole selects a bearer token.
type TokenRole string

// The admin token may call every endpoint; the others only those of their role.
const (
	AdminToken      TokenRole = "admin"
	StorefrontToken TokenRole = "storefront"
	MetricsToken    TokenRole = "metrics"
	EventsToken     TokenRole = "events"
)

// previousTokenSuffix marks the file of a token that stays valid until its rotation finishes.
const previousTokenSuffix = ".previous"

var (
	tokenRoles   = []TokenRole{AdminToken, StorefrontToken, MetricsToken, EventsToken}
	tokenPattern = regexp.MustCompile(`^[!-~]{16,256}$`)
)

// Tokens holds the accepted tokens of each role. The first is the current one, which clients send.
type Tokens struct {
	Admin, Storefront []string
	// Metrics and Events are empty if the directory has no such token.
	Metrics, Events []string
	// RevokedHashes is the result of LoadRevokedTokens.
	RevokedHashes []string
}

func (c *Config) getTokenPath(role TokenRole) string {
	return filepath.Join(c.Directory, string(role)+".token")
}

func generateToken() string { return rand.Text() }

// DeriveTopologyTokens returns, for each of adminTokens, a token that can only read the topology and does not reveal its source.
func DeriveTopologyTokens(adminTokens []string) (derived []string) {
	for _, token := range adminTokens {
		derived = append(derived, deriveFromToken("topology", token))
	}
	return derived
}

// HashClusterToken identifies token in a backup of the cluster clusterID, or to one of its nodes, without revealing it.
func HashClusterToken(clusterID, token string) string {
	hash := sha256.Sum256([]byte(clusterID + " " + token))
	return hex.EncodeToString(hash[:])
}

// deriveFromToken is HMAC-SHA256 in hexadecimal, so the result for one purpose gives none for another.
func deriveFromToken(purpose, token string) string {
	hash := hmac.New(sha256.New, []byte(token))
	hash.Write([]byte(purpose))
	return hex.EncodeToString(hash.Sum(nil))
}

func writeToken(path, token string) error { return writeFile(path, []byte(token+"\n"), secretFileMode) }

func readToken(path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if !tokenPattern.MatchString(token) {
		return "", fmt.Errorf("%s must contain one token of 16 to 256 printable ASCII characters without spaces", path)
	}
	return token, nil
}

// LoadTokens reads the accepted tokens of all roles.
func (c *Config) LoadTokens() (Tokens, error) { return c.ReloadTokens(Tokens{}) }

// ReloadTokens returns usable tokens even with an error, so that one invalid file prevents no revocation. A role whose
// files are invalid keeps its tokens in accepted, apart from one whose rotation has finished.
func (c *Config) ReloadTokens(accepted Tokens) (Tokens, error) {
	admin, adminErr := c.loadRoleTokens(AdminToken)
	storefront, storefrontErr := c.loadRoleTokens(StorefrontToken)
	var conflictErr error
	if adminErr == nil && storefrontErr == nil && admin[0] == storefront[0] {
		conflictErr = fmt.Errorf("%s and %s must contain different tokens", c.getTokenPath(AdminToken), c.getTokenPath(StorefrontToken))
	}
	if adminErr != nil || conflictErr != nil {
		admin = c.removeRevokedToken(AdminToken, accepted.Admin)
	}
	if storefrontErr != nil || conflictErr != nil {
		storefront = c.removeRevokedToken(StorefrontToken, accepted.Storefront)
	}
	metrics, metricsErr := c.reloadOptionalTokens(MetricsToken, accepted.Metrics, admin, storefront)
	events, eventsErr := c.reloadOptionalTokens(EventsToken, accepted.Events, admin, storefront, metrics)
	revoked, revokedErr := c.LoadRevokedTokens()
	if revokedErr != nil {
		revoked = accepted.RevokedHashes
	}
	tokens := Tokens{Admin: admin, Storefront: storefront, Metrics: metrics, Events: events, RevokedHashes: revoked}
	return tokens, cmp.Or(adminErr, storefrontErr, conflictErr, metricsErr, eventsErr, revokedErr)
}

func (c *Config) reloadOptionalTokens(role TokenRole, accepted []string, otherRoles ...[]string) ([]string, error) {
	tokens, err := c.loadRoleTokens(role)
	for _, other := range otherRoles {
		if len(other) > 0 && slices.Contains(tokens, other[0]) {
			err = fmt.Errorf("%s must not contain the token of another role", c.getTokenPath(role))
		}
	}
	if err != nil {
		return c.removeRevokedToken(role, accepted), err
	}
	return tokens, nil
}

// CreateMissingToken gives a directory from an earlier release the token of a role that it lacks.
func (c *Config) CreateMissingToken(role TokenRole) (isCreated bool, err error) {
	if _, err := os.Stat(c.getTokenPath(role)); !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	return true, c.StartTokenRotation(role)
}

func (c *Config) removeRevokedToken(role TokenRole, tokens []string) []string {
	if _, err := os.Stat(c.getTokenPath(role) + previousTokenSuffix); errors.Is(err, fs.ErrNotExist) {
		return tokens[:min(len(tokens), 1)]
	}
	return tokens
}

func (c *Config) loadRoleTokens(role TokenRole) ([]string, error) {
	// A rotation writes the previous token first, so this order never misses it.
	current, err := readToken(c.getTokenPath(role))
	if (role == MetricsToken || role == EventsToken) && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	previous, err := readToken(c.getTokenPath(role) + previousTokenSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return []string{current}, nil
	}
	return []string{current, previous}, err
}

// StartTokenRotation generates a new token for role and keeps the old one, if any, valid.
func (c *Config) StartTokenRotation(role TokenRole) error {
	tokens, err := c.loadRoleTokens(role)
	if err != nil {
		return err
	}
	path := c.getTokenPath(role)
	if len(tokens) > 1 {
		return fmt.Errorf("a rotation of the %s token is in progress (%s exists); finish it first", role, path+previousTokenSuffix)
	}
	if len(tokens) == 1 {
		if err := writeToken(path+previousTokenSuffix, tokens[0]); err != nil {
			return err
		}
	}
	return writeToken(path, generateToken())
}

// FinishTokenRotation revokes and deletes the old token of role.
func (c *Config) FinishTokenRotation(role TokenRole) error {
	if err := c.recordRevocation(role); err != nil {
		return err
	}
	err := removeFile(c.getTokenPath(role) + previousTokenSuffix)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("no rotation of the %s token is in progress", role)
	}
	return err
}
