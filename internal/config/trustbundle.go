package config

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// trustBundleFile has the certificate of each machine in service. A client that trusts it instead of ca.pem refuses
// retired keys. Unlike a revocation list it needs no signature; journal/decisions/api/trust-bundle.md compares the two.
const trustBundleFile = "api-bundle.pem"

// trustBundle maps the names of nodes to their certificates.
type trustBundle map[string]*x509.Certificate

// GetTrustBundlePath returns the file that storefronts should trust.
func (c *Config) GetTrustBundlePath() string { return filepath.Join(c.Directory, trustBundleFile) }

// RefreshTrustBundle writes the present certificates of the machines that are not retired, and returns the names of those
// that it has removed and of those that it trusts. It needs no key. c must know of every retirement.
func (c *Config) RefreshTrustBundle() (removedNames, trustedNames []string, err error) {
	bundle := trustBundle{}
	if err := c.addToTrustBundle(bundle, c.ListActiveNodes()); err != nil {
		return nil, nil, err
	}
	previous, _ := c.readTrustBundle() // A missing or damaged file is replaced.
	maps.DeleteFunc(previous, func(name string, _ *x509.Certificate) bool { return bundle[name] != nil })
	return slices.Sorted(maps.Keys(previous)), slices.Sorted(maps.Keys(bundle)), c.writeTrustBundle(bundle)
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
	return c.writeTrustBundle(bundle)
}

func (c *Config) addToTrustBundle(bundle trustBundle, nodes []Node) error {
	for _, node := range nodes {
		path := filepath.Join(getNodeDirectory(c.Directory, node), nodeCertificateFile)
		leaf, err := readLeaf(path)
		if err != nil {
			return fmt.Errorf("%s needs the certificate of every node, as in the output of init: %w", trustBundleFile, err)
		}
		if leaf.Subject.CommonName != node.Name || leaf.Subject.SerialNumber != formatGeneration(node.Generation) {
			return fmt.Errorf("%s is not the certificate for generation %d of node %s; use the directory in which replace-node ran", path, node.Generation, node.Name)
		}
		bundle[node.Name] = leaf
	}
	return nil
}

func (c *Config) readTrustBundle() (trustBundle, error) {
	content, err := os.ReadFile(c.GetTrustBundlePath())
	if err != nil {
		return nil, err
	}
	bundle := trustBundle{}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s is damaged; remove it, and run trust-bundle: %w", c.GetTrustBundlePath(), err)
		}
		bundle[certificate.Subject.CommonName] = certificate
	}
	return bundle, nil
}

func (c *Config) writeTrustBundle(bundle trustBundle) error {
	var content []byte
	for _, name := range slices.Sorted(maps.Keys(bundle)) {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: bundle[name].Raw})...)
	}
	return writeFile(c.GetTrustBundlePath(), content, publicFileMode)
}
