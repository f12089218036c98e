// Package config creates, reads and edits a configuration directory: the cluster file, certificates and tokens.
package config

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Config is the validated content of a cluster file, or a live view of it.
type Config struct {
	Directory string
	ClusterID string
	// Nodes is indexed by NodeID.
	Nodes  []Node
	Layout *layout.Layout

	isAPITLSDisabled bool
	// firstClusterVersion is that of the cluster's creation, or 0 in the file of an earlier release.
	firstClusterVersion version.Version
	// uncertified is nil except in a result of OmitUncertifiedGenerations, and in its live views.
	uncertified layout.Generations
	// file, topology and machines are nil unless this is a live view; see ApplyTopology.
	file     *Config
	topology *layout.Topology
	machines []Node
}

// Create validates topology, places the groups and writes the configuration of a new cluster into directory.
func Create(directory string, topology Topology) (*Config, error) {
	nodes := slices.Clone(topology.Nodes)
	if _, err := indexNodes(nodes); err != nil {
		return nil, err
	}
	groups, err := placeGroups(nodes, topology.GroupCounts)
	if err != nil {
		return nil, err
	}
	config := &Config{
		firstClusterVersion: version.Supported.Max,
		Directory:           directory,
		ClusterID:           hex.EncodeToString(generateRandomBytes(16)),
		Nodes:               nodes,
		Layout:              layout.New(groups, binary.LittleEndian.Uint64(generateRandomBytes(8))),
		isAPITLSDisabled:    topology.APITLS != nil && !*topology.APITLS,
	}
	// The retirements of an earlier cluster would make commands refuse the new nodes of the same names.
	if err := checkAbsent(append(config.listCreatedPaths(), filepath.Join(directory, RetiredKeysFile))); err != nil {
		return nil, err
	}
	authority, err := createAuthority(directory, config.ClusterID)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := authority.issueNodeCertificate(directory, node); err != nil {
			return nil, err
		}
	}
	if _, _, err := config.RefreshTrustBundle(); err != nil {
		return nil, err
	}
	for _, role := range tokenRoles {
		if err := writeToken(config.getTokenPath(role), generateToken()); err != nil {
			return nil, err
		}
	}
	if err := config.AuthorizeBootstrap(); err != nil {
		return nil, err
	}
	// The cluster file is last, so its presence means that the directory is complete.
	return config, config.writeClusterFile(directory)
}

// listCreatedPaths returns the files that Create writes.
func (c *Config) listCreatedPaths() []string {
	paths := append(listClusterPaths(c.Directory), filepath.Join(c.Directory, authorityFile), c.GetBootstrapPath(), c.GetPermitPath(), c.GetTrustBundlePath())
	for _, role := range tokenRoles {
		paths = append(paths, c.getTokenPath(role))
	}
	for _, node := range c.Nodes {
		directory := getNodeDirectory(c.Directory, node)
		paths = append(paths, filepath.Join(directory, nodeCertificateFile), filepath.Join(directory, nodeKeyFile))
	}
	return paths
}

// listClusterPaths returns the files that show that a directory belongs to a cluster.
func listClusterPaths(directory string) []string {
	return []string{filepath.Join(directory, FileName), filepath.Join(directory, authorityKeyFile)}
}

func checkAbsent(paths []string) error {
	for _, path := range paths {
		if _, err := os.Stat(path); err == nil {
			return fmt.Errorf("%s already exists; refusing to overwrite a cluster's configuration", path)
		} else if !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func generateRandomBytes(length int) []byte {
	result := make([]byte, length)
	_, _ = rand.Read(result) // crypto/rand.Read never returns an error.
	return result
}

// FindNode returns the node with a name.
func (c *Config) FindNode(name string) (Node, error) {
	for _, node := range c.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("%s has no node named %q", filepath.Join(c.Directory, FileName), name)
}

// FindGroup returns the group with a name.
func (c *Config) FindGroup(name string) (*layout.Group, error) {
	for i := range c.Layout.Groups {
		if c.Layout.Groups[i].Name == name {
			return &c.Layout.Groups[i], nil
		}
	}
	return nil, fmt.Errorf("%s has no group named %q", filepath.Join(c.Directory, FileName), name)
}

// CountColocated returns the number of nodes on the host of node, including itself.
func (c *Config) CountColocated(node Node) (count int) {
	for _, other := range c.ListActiveNodes() {
		if other.getPeerHost() == node.getPeerHost() {
			count++
		}
	}
	return count
}

// GetAPIURL returns the base URL of a node's API, without a trailing slash.
func (c *Config) GetAPIURL(node Node) string {
	if c.UsesAPITLS(node) {
		return "https://" + node.APIAddress
	}
	return "http://" + node.APIAddress
}

// UsesAPITLS reports whether the API of node uses TLS.
func (c *Config) UsesAPITLS(node Node) bool {
	host := getHost(node.APIAddress)
	return !c.isAPITLSDisabled && host != "localhost" && !net.ParseIP(host).IsLoopback()
}
