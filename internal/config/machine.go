package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// ReplaceNode gives a node new addresses (an empty one is unchanged), a higher generation, a new key and a new
// certificate, and returns the updated configuration. It needs ca.key.
func (c *Config) ReplaceNode(name, peerAddress, apiAddress string) (*Config, error) {
	node, err := c.FindNode(name)
	if err != nil {
		return nil, err
	}
	node.PeerAddress, node.APIAddress = cmp.Or(peerAddress, node.PeerAddress), cmp.Or(apiAddress, node.APIAddress)
	if node.Generation == math.MaxUint32 {
		return nil, fmt.Errorf("node %s: generation %d is the maximum", name, node.Generation)
	}
	// A counter alone would repeat a generation after the directory is restored from a backup.
	node.Generation = max(node.Generation+1, uint32(time.Now().Unix()))
	updated := *c
	updated.Nodes = slices.Clone(c.Nodes)
	updated.Nodes[node.ID] = node
	if _, err := indexNodes(updated.Nodes); err != nil {
		return nil, err
	}
	authority, err := loadAuthority(c.Directory)
	if err != nil {
		return nil, err
	}
	if err := authority.issueNodeCertificate(c.Directory, node); err != nil {
		return nil, err
	}
	if err := updated.updateTrustBundle(node); err != nil {
		return nil, err
	}
	return &updated, updated.writeClusterFile(c.Directory)
}

// ExportNode writes the files that one node needs into outputDirectory: neither ca.key nor another node's key.
// An earlier export of the same cluster is updated in place, including the removal of finished rotations' tokens.
func (c *Config) ExportNode(name, outputDirectory string) error {
	node, err := c.FindNode(name)
	if err != nil {
		return err
	}
	if err := c.checkExportDirectory(outputDirectory, node); err != nil {
		return err
	}
	// The export would be unusable if any of these failed.
	_, _, peerErr := c.LoadPeerCredentials(node)
	_, apiErr := c.LoadAPIServerTLS(node)
	_, tokenErr := c.LoadTokens()
	if err := cmp.Or(peerErr, apiErr, tokenErr); err != nil {
		return err
	}
	nodeDirectory := getNodeDirectory("", node)
	type exportedFile struct {
		path string
		mode os.FileMode
	}
	files := []exportedFile{
		{authorityFile, publicFileMode},
		{apiAuthorityFile, publicFileMode},
		{RetiredKeysFile, publicFileMode},
		{revokedTokensFile, publicFileMode},
		{filepath.Join(nodeDirectory, nodeCertificateFile), publicFileMode},
		{filepath.Join(nodeDirectory, nodeKeyFile), secretFileMode},
	}
	for _, directory := range []string{"", nodeDirectory} {
		files = append(files,
			exportedFile{filepath.Join(directory, apiCertificateFile), publicFileMode},
			exportedFile{filepath.Join(directory, apiKeyFile), secretFileMode})
	}
	for _, role := range tokenRoles {
		path := filepath.Base(c.getTokenPath(role))
		files = append(files, exportedFile{path + previousTokenSuffix, secretFileMode}, exportedFile{path, secretFileMode})
	}
	for _, file := range files {
		if err := mirrorFile(filepath.Join(c.Directory, file.path), filepath.Join(outputDirectory, file.path), file.mode); err != nil {
			return err
		}
	}
	for _, other := range c.ListMachines() {
		if other.Name == node.Name {
			continue
		}
		if err := mirrorFile(filepath.Join(getNodeDirectory(c.Directory, other), apiCertificateFile), getExportedAPICertificatePath(outputDirectory, other), publicFileMode); err != nil {
			return err
		}
	}
	if err := c.exportGenerationCertificates(node, outputDirectory); err != nil {
		return err
	}
	return c.writeClusterFile(outputDirectory)
}

func (c *Config) checkExportDirectory(directory string, node Node) error {
	existing, err := Load(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return checkAbsent(listClusterPaths(directory))
	}
	if err != nil {
		return err
	}
	if existing.ClusterID != c.ClusterID {
		return fmt.Errorf("%s belongs to cluster %s; expected %s", directory, existing.ClusterID, c.ClusterID)
	}
	if _, err := os.Stat(filepath.Join(directory, authorityKeyFile)); err == nil {
		return fmt.Errorf("%s contains %s, so it is not a node's export", directory, authorityKeyFile)
	}
	entries, _ := os.ReadDir(filepath.Dir(getNodeDirectory(directory, node))) // The directory may be missing.
	for _, entry := range entries {
		if entry.Name() != node.Name {
			return fmt.Errorf("%s contains the key of node %s; use one directory per node", directory, entry.Name())
		}
	}
	return nil
}

// mirrorFile copies source to destination, or removes destination if source does not exist.
func mirrorFile(source, destination string, mode os.FileMode) error {
	content, err := os.ReadFile(source)
	if err == nil {
		return writeFile(destination, content, mode)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return removeFileIfPresent(destination)
	}
	return err
}
