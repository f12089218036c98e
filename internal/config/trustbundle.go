package config

import (
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
)

// trustBundleFile has the certificate of each machine in service. A client that trusts it instead of ca.pem refuses
// retired keys. Unlike a revocation list it needs no signature; journal/decisions/api/trust-bundle.md compares the two.
const trustBundleFile = "api-bundle.pem"

// GetTrustBundlePath returns the file that storefronts should trust.
func (c *Config) GetTrustBundlePath() string { return filepath.Join(c.Directory, trustBundleFile) }

// RefreshTrustBundle writes the present certificates of the machines that are not retired, and returns the names of those
// that it has removed and of those that it trusts. It needs no key. c must know of every retirement.
func (c *Config) RefreshTrustBundle() (removedNames, trustedNames []string, err error) {
	bundle := certificateSet{}
	if err := c.addToTrustBundle(bundle, c.ListActiveNodes()); err != nil {
		return nil, nil, err
	}
	previous, _ := c.readTrustBundle() // A missing or damaged file is replaced.
	maps.DeleteFunc(previous, func(name string, _ *x509.Certificate) bool { return bundle[name] != nil })
	return slices.Sorted(maps.Keys(previous)), slices.Sorted(maps.Keys(bundle)), bundle.write(c.GetTrustBundlePath())
}

// updateTrustBundle replaces or adds only the certificates of nodes, because c may not know which others a spare has
// replaced. For that reason it creates no bundle in the directory of an earlier release.
func (c *Config) updateTrustBundle(nodes ...Node) error {
	bundle, err := c.readTrustBundle()
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = c.addToTrustBundle(bundle, nodes)
	}
	if err != nil {
		return err
	}
	return bundle.write(c.GetTrustBundlePath())
}

func (c *Config) addToTrustBundle(bundle certificateSet, nodes []Node) error {
	for _, node := range nodes {
		path := filepath.Join(getNodeDirectory(c.Directory, node), nodeCertificateFile)
		leaf, err := readLeaf(path)
		if err != nil {
			return fmt.Errorf("%s needs the certificate of every node, as in the output of init: %w", trustBundleFile, err)
		}
		if !hasSubject(leaf, node) {
			return fmt.Errorf("%s is not the certificate for generation %d of node %s; use the directory in which replace-node ran", path, node.Generation, node.Name)
		}
		bundle[node.Name] = leaf
	}
	return nil
}

func (c *Config) readTrustBundle() (certificateSet, error) {
	bundle, err := readCertificateSet(c.GetTrustBundlePath())
	if _, isUnreadable := errors.AsType[*fs.PathError](err); err != nil && !isUnreadable {
		return nil, fmt.Errorf("%s is damaged; remove it, and run trust-bundle: %w", c.GetTrustBundlePath(), err)
	}
	return bundle, err
}
