package config

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const (
	generationDomain       = ".generation.invalid"
	maxGenerationNameCount = 32
	// apiOnlyName is a DNS name that distinguishes an api.pem from the node certificates of the same authority.
	apiOnlyName = "api.checkoutdb.invalid"
)

// APITrust says how a client that takes one authority file and compares only DNS names verifies a node's API certificate.
type APITrust struct {
	// AuthorityFile is empty if the system's roots apply.
	AuthorityFile string
	// HostName is a DNS name or the common name of the certificate.
	HostName string
}

// LoadAPITrust returns nil if the node's API is plain HTTP.
func (c *Config) LoadAPITrust(node Node) (*APITrust, error) {
	if !c.UsesAPITLS(node) {
		return nil, nil
	}
	directory := c.findAPICertificateDirectory(node)
	path, exportedPath := filepath.Join(directory, apiCertificateFile), getExportedAPICertificatePath(c.Directory, node)
	if _, err := os.Stat(exportedPath); err == nil {
		path = exportedPath
	} else if directory == "" {
		name, err := c.selectNodeCertificateName(node)
		return &APITrust{AuthorityFile: filepath.Join(c.Directory, authorityFile), HostName: name}, err
	}
	authorityPath := c.selectAPIAuthorityFile(path)
	if verifyChain(filepath.Join(c.Directory, authorityFile), authorityPath) == nil { // api-ca.pem can include ca.pem.
		if leaf, err := readLeaf(path); err == nil && slices.Contains(leaf.DNSNames, apiOnlyName) {
			return &APITrust{AuthorityFile: authorityPath, HostName: apiOnlyName}, nil
		}
		// A retired certificate has the same authority, and the hosts that it names are not recorded.
		if slices.ContainsFunc(c.ListMachines(), func(machine Node) bool { return machine.IsRetired || c.GetConfiguredGeneration(machine) > 0 }) {
			return nil, fmt.Errorf("%s verifies both %s and the cluster's retired keys: add the DNS name %s to that certificate, which distinguishes it from them",
				authorityPath, path, apiOnlyName)
		}
	}
	name, err := selectAPICertificateName(path, getHost(node.APIAddress))
	return &APITrust{AuthorityFile: authorityPath, HostName: name}, err
}

// getExportedAPICertificatePath is where another node's export has the own api.pem of node.
func getExportedAPICertificatePath(directory string, node Node) string {
	return filepath.Join(directory, "api-certificates", node.Name+".pem")
}

// selectAPIAuthorityFile returns ca.pem if that verifies the chain at certificatePath, and otherwise api-ca.pem, unless that
// is missing or another chain's root.
func (c *Config) selectAPIAuthorityFile(certificatePath string) string {
	clusterPath, apiPath := filepath.Join(c.Directory, authorityFile), filepath.Join(c.Directory, apiAuthorityFile)
	if verifyChain(certificatePath, clusterPath) == nil {
		return clusterPath
	}
	err := verifyChain(certificatePath, apiPath)
	if _, isOtherRoot := errors.AsType[x509.UnknownAuthorityError](err); isOtherRoot || errors.Is(err, fs.ErrNotExist) {
		return ""
	}
	return apiPath
}

func verifyChain(certificatePath, authorityPath string) error {
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	leaf, err := readLeaf(certificatePath)
	if err = errors.Join(err, addCertificates(options.Roots, authorityPath), addCertificates(options.Intermediates, certificatePath)); err == nil {
		_, err = leaf.Verify(options)
	}
	return err
}

// formatGenerationName returns a DNS name that only the node's certificates from this generation on have. A client that can
// verify nothing but a name thus refuses earlier keys, and still accepts later ones.
func formatGenerationName(node Node) string {
	return fmt.Sprintf("%s.%d%s", strings.TrimRight(node.Name, "."), node.Generation, generationDomain)
}

// listGenerationNames returns none if the certificate at path is unreadable, which must not prevent its replacement.
func listGenerationNames(path string) []string {
	leaf, err := readLeaf(path)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(leaf.DNSNames, func(name string) bool { return !strings.HasSuffix(name, generationDomain) })
}

// selectNodeCertificateName returns the name of the node's generation, unless its certificate lacks that: earlier
// releases issued none. A directory that lacks that certificate, or has an earlier one, must not trust retired keys.
func (c *Config) selectNodeCertificateName(node Node) (string, error) {
	name := formatGenerationName(node)
	leaf, err := readLeaf(filepath.Join(getNodeDirectory(c.Directory, node), nodeCertificateFile))
	switch {
	case errors.Is(err, fs.ErrNotExist) && node.Generation == 0:
		return node.Name, nil
	case errors.Is(err, fs.ErrNotExist), err == nil && node.Generation > 0 && (!hasSubject(leaf, node) || slices.Contains(leaf.DNSNames, name)):
		return name, nil
	}
	return node.Name, err
}

// selectAPICertificateName returns host or, if that is an IP address, a name of the certificate at path.
func selectAPICertificateName(path, host string) (string, error) {
	if net.ParseIP(host) == nil {
		return strings.TrimSuffix(host, "."), nil // No certificate has the final dot of an absolute name.
	}
	leaf, err := readLeaf(path)
	switch {
	case err != nil:
		return "", err
	case len(leaf.DNSNames) > 0:
		return leaf.DNSNames[0], nil
	case leaf.Subject.CommonName == "":
		return "", fmt.Errorf("%s needs a DNS name or a common name, because the IP address %s cannot be verified", path, host)
	}
	return leaf.Subject.CommonName, nil
}

// readLeaf returns the first certificate of a PEM file.
func readLeaf(path string) (*x509.Certificate, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			return x509.ParseCertificate(block.Bytes)
		}
	}
	return nil, fmt.Errorf("%s contains no PEM certificate", path)
}
