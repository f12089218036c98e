package config

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	authorityFile    = "ca.pem"
	authorityKeyFile = "ca.key"
	// These two are in nodes/NAME.
	nodeCertificateFile = "node.pem"
	nodeKeyFile         = "node.key"
	// The user supplies these two, in nodes/NAME for one node or in the top directory for all.
	apiCertificateFile = "api.pem"
	apiKeyFile         = "api.key"
	// apiAuthorityFile holds additional roots for API clients. Peer links never trust it.
	apiAuthorityFile = "api-ca.pem"

	// An expired peer certificate would stop the cluster, so validity exceeds any deployment's lifetime.
	validityYears  = 30
	clockTolerance = 24 * time.Hour
)

type authority struct {
	certificate *x509.Certificate
	key         any
}

func getNodeDirectory(directory string, node Node) string {
	return filepath.Join(directory, "nodes", node.Name)
}

func createAuthority(directory, clusterID string) (*authority, error) {
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "checkoutdb " + clusterID},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	if err := writeKeyPair(template, nil, filepath.Join(directory, authorityFile), filepath.Join(directory, authorityKeyFile)); err != nil {
		return nil, err
	}
	return loadAuthority(directory)
}

func loadAuthority(directory string) (*authority, error) {
	pair, err := loadKeyPair(directory, authorityFile, authorityKeyFile)
	if err != nil {
		return nil, err
	}
	return &authority{certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// formatGeneration returns the serialNumber attribute of a node certificate's subject, which generation 0 omits.
func formatGeneration(generation uint32) string {
	if generation == 0 {
		return ""
	}
	return fmt.Sprint(generation)
}

// issueNodeCertificate writes a new key and a certificate for the node's name and generation, and for the hosts of both its addresses.
func (a *authority) issueNodeCertificate(directory string, node Node) error {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name, SerialNumber: formatGeneration(node.Generation)},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range slices.Compact([]string{node.Name, node.getPeerHost(), getHost(node.APIAddress)}) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, strings.TrimSuffix(host, "."))
		}
	}
	directory = getNodeDirectory(directory, node)
	if node.Generation > 0 {
		names := append(listGenerationNames(filepath.Join(directory, nodeCertificateFile)), formatGenerationName(node))
		template.DNSNames = append(template.DNSNames, names[max(len(names)-maxGenerationNameCount, 0):]...)
	}
	return writeKeyPair(template, a, filepath.Join(directory, nodeCertificateFile), filepath.Join(directory, nodeKeyFile))
}

// writeKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(template *x509.Certificate, issuer *authority, certificatePath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer = &authority{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockTolerance), time.Now().AddDate(validityYears, 0, 0)
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer.certificate, &key.PublicKey, issuer.key)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writeFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), secretFileMode); err != nil {
		return err
	}
	return writeFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), publicFileMode)
}

func loadKeyPair(directory, certificateFile, keyFile string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(directory, certificateFile), filepath.Join(directory, keyFile))
	if err != nil {
		return pair, fmt.Errorf("load %s and %s from %s: %w", certificateFile, keyFile, directory, err)
	}
	return pair, nil
}

func addCertificates(pool *x509.CertPool, path string) error {
	content, err := os.ReadFile(path)
	if err == nil && !pool.AppendCertsFromPEM(content) {
		return fmt.Errorf("%s contains no PEM certificate", path)
	}
	return err
}

// LoadPeerCredentials returns the node's certificate, whose CommonName and first DNS name are the node's name, and the
// pool that verifies its peers.
func (c *Config) LoadPeerCredentials(node Node) (tls.Certificate, *x509.CertPool, error) {
	directory := getNodeDirectory(c.Directory, node)
	pair, err := loadKeyPair(directory, nodeCertificateFile, nodeKeyFile)
	if err != nil {
		return pair, nil, err
	}
	pool := x509.NewCertPool()
	if err := addCertificates(pool, filepath.Join(c.Directory, authorityFile)); err != nil {
		return pair, nil, err
	}
	path := filepath.Join(directory, nodeCertificateFile)
	if name := pair.Leaf.Subject.CommonName; name != node.Name {
		return pair, nil, fmt.Errorf("%s is the certificate of node %q; expected %q", path, name, node.Name)
	}
	// Otherwise a replaced machine that receives only the new cluster file would pass for its replacement.
	if generation := pair.Leaf.Subject.SerialNumber; generation != formatGeneration(node.Generation) {
		return pair, nil, fmt.Errorf("%s is for generation %s of node %s, but %s has generation %d; a replaced machine must not run the node again",
			path, cmp.Or(generation, "0"), node.Name, FileName, node.Generation)
	}
	// Peers ignore the validity period, so neither an expiry nor a wrong clock may prevent a start.
	if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: pool, CurrentTime: pair.Leaf.NotBefore}); err != nil {
		return pair, nil, fmt.Errorf("verify %s against %s: %w", path, authorityFile, err)
	}
	return pair, pool, nil
}

// findAPICertificateDirectory returns the directory with the user's API certificate for node, or "" if there is none.
func (c *Config) findAPICertificateDirectory(node Node) string {
	for _, directory := range []string{getNodeDirectory(c.Directory, node), c.Directory} {
		// Half of a pair selects the directory too, so that the missing file is reported.
		for _, name := range []string{apiCertificateFile, apiKeyFile} {
			if _, err := os.Lstat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
				return directory
			}
		}
	}
	return ""
}

// LoadAPIServerTLS returns the TLS configuration of a node's API, or nil if that API is plain HTTP.
func (c *Config) LoadAPIServerTLS(node Node) (*tls.Config, error) {
	if !c.UsesAPITLS(node) {
		return nil, nil
	}
	directory, certificateFile, keyFile := c.findAPICertificateDirectory(node), apiCertificateFile, apiKeyFile
	if directory == "" {
		directory, certificateFile, keyFile = getNodeDirectory(c.Directory, node), nodeCertificateFile, nodeKeyFile
	}
	pair, err := loadKeyPair(directory, certificateFile, keyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{Certificates: []tls.Certificate{pair}, MinVersion: tls.VersionTLS12}, nil
}

// LoadAPIClientTLS returns a configuration that trusts the system roots, ca.pem and, if present, api-ca.pem.
func (c *Config) LoadAPIClientTLS() (*tls.Config, error) {
	return c.LoadAPIClientTLSForGenerations(nil)
}

// LoadAPIClientTLSForGenerations also refuses the keys that the result of listGenerations retires, unless that function is nil.
func (c *Config) LoadAPIClientTLSForGenerations(listGenerations func() []uint32) (*tls.Config, error) {
	return c.loadAPIClientTLS(func(name string) uint32 {
		if index := c.findMachineIndex(name); index >= 0 && listGenerations != nil {
			if generations := listGenerations(); index < len(generations) {
				return generations[index]
			}
		}
		return 0
	})
}

// LoadAPIClientTLSForRetiredKeys also refuses the keys that getRetiredKeys returns at the time of a handshake.
func (c *Config) LoadAPIClientTLSForRetiredKeys(getRetiredKeys func() RetiredKeys) (*tls.Config, error) {
	return c.loadAPIClientTLS(func(name string) uint32 { return getRetiredKeys()[name] })
}

// loadAPIClientTLS takes a function that returns the lowest valid generation of a machine, in addition to that in c.
func (c *Config) loadAPIClientTLS(getValidGeneration func(name string) uint32) (*tls.Config, error) {
	pool, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	if err := addCertificates(pool, filepath.Join(c.Directory, authorityFile)); err != nil {
		return nil, err
	}
	if err := addCertificates(pool, filepath.Join(c.Directory, apiAuthorityFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	clusterRoots := x509.NewCertPool()
	if err := addCertificates(clusterRoots, filepath.Join(c.Directory, authorityFile)); err != nil {
		return nil, err
	}
	return &tls.Config{RootCAs: pool, MinVersion: tls.VersionTLS12, VerifyConnection: func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		return c.checkRevocation(leaf, clusterRoots, getValidGeneration(leaf.Subject.CommonName))
	}}, nil
}

func (c *Config) findMachineIndex(name string) int {
	return slices.IndexFunc(c.ListMachines(), func(node Node) bool { return node.Name == name })
}

// checkRevocation refuses a node certificate below the generation known, or below that in c. A later one means only that c is outdated.
func (c *Config) checkRevocation(leaf *x509.Certificate, clusterRoots *x509.CertPool, known uint32) error {
	if index := c.findMachineIndex(leaf.Subject.CommonName); index >= 0 {
		machine := c.ListMachines()[index]
		if known = max(known, c.GetConfiguredGeneration(machine)); machine.IsRetired {
			known = uint32(layout.RetiredGeneration)
		}
	}
	generation, _ := strconv.ParseUint(leaf.Subject.SerialNumber, 10, 32)
	if generation >= uint64(known) {
		return nil
	}
	// The user's API certificate may have a node's name too, but it is not a peer certificate.
	if isSignedBy(leaf, clusterRoots) && slices.Contains(leaf.ExtKeyUsage, x509.ExtKeyUsageClientAuth) {
		return fmt.Errorf("the certificate for generation %d of node %s is revoked: the node has generation %d", generation, leaf.Subject.CommonName, known)
	}
	return nil
}
