package config

import (
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAPITrustNamesSigningAuthorityAndHostWithoutFinalDot(t *testing.T) {
	c, other := createTestConfig(t), createTestConfig(t)
	node := c.Nodes[0]
	node.APIAddress = "order-1.example.:7200"
	for signer, expectedFile := range map[*Config]string{c: filepath.Join(c.Directory, authorityFile), other: ""} {
		certificate, err := os.ReadFile(filepath.Join(getNodeDirectory(signer.Directory, node), nodeCertificateFile))
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(c.Directory, apiCertificateFile), certificate, publicFileMode))
		trust, err := c.LoadAPITrust(node)
		requireNoError(t, err)
		if expected := (APITrust{AuthorityFile: expectedFile, HostName: "order-1.example"}); trust == nil || *trust != expected {
			t.Errorf("the trust is %+v, expected %+v", trust, expected)
		}
	}
}

func issueAPICertificate(t *testing.T, c, signer *Config, names ...string) {
	t.Helper()
	issuer, err := loadAuthority(signer.Directory)
	requireNoError(t, err)
	template := &x509.Certificate{DNSNames: names, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	directory := t.TempDir()
	requireNoError(t, writeKeyPair(template, issuer, filepath.Join(directory, apiCertificateFile), filepath.Join(directory, apiKeyFile)))
	requireNoError(t, os.Rename(filepath.Join(directory, apiCertificateFile), filepath.Join(c.Directory, apiCertificateFile)))
}

func TestAPITrustAdmitsNoRetiredKeyOfSameAuthority(t *testing.T) {
	for name, retireKey := range map[string]func(*Node){"rotated": func(n *Node) { n.Generation = 1 }, "removed": func(n *Node) { n.IsRetired = true }} {
		c := createTestConfig(t)
		retireKey(&c.ListMachines()[1])
		issueAPICertificate(t, c, c, "localhost")
		if trust, err := c.LoadAPITrust(c.Nodes[0]); err == nil || !strings.Contains(err.Error(), apiOnlyName) {
			t.Errorf("%s: the trust is %+v with the error %v, expected one that names %s", name, trust, err, apiOnlyName)
		}
		issueAPICertificate(t, c, c, "localhost", apiOnlyName)
		if trust, err := c.LoadAPITrust(c.Nodes[0]); err != nil || trust.HostName != apiOnlyName {
			t.Errorf("%s: the trust is %+v with the error %v, expected the name %s", name, trust, err, apiOnlyName)
		}
		issueAPICertificate(t, c, createTestConfig(t), "localhost")
		_, err := c.LoadAPITrust(c.Nodes[0])
		requireNoError(t, err)
	}
}

func TestAPITrustIgnoresRootOfFormerCertificate(t *testing.T) {
	c, former := createTestConfig(t), createTestConfig(t)
	apiPath := filepath.Join(c.Directory, apiAuthorityFile)
	root, err := os.ReadFile(filepath.Join(former.Directory, authorityFile))
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(apiPath, root, publicFileMode))
	for signer, expectedFile := range map[*Config]string{former: apiPath, createTestConfig(t): ""} {
		issueAPICertificate(t, c, signer, "localhost")
		if trust, err := c.LoadAPITrust(c.Nodes[0]); err != nil || trust.AuthorityFile != expectedFile {
			t.Errorf("the trust is %+v with the error %v, expected the authority file %q", trust, err, expectedFile)
		}
	}
}

func TestAPITrustAdmitsNoRetiredKeyThroughBundledAuthority(t *testing.T) {
	c, signer := createTestConfig(t), createTestConfig(t)
	c.ListMachines()[1].Generation = 1
	var bundle []byte
	for _, owner := range []*Config{signer, c} {
		root, err := os.ReadFile(filepath.Join(owner.Directory, authorityFile))
		requireNoError(t, err)
		bundle = append(bundle, root...)
	}
	requireNoError(t, os.WriteFile(filepath.Join(c.Directory, apiAuthorityFile), bundle, publicFileMode))
	issueAPICertificate(t, c, signer, "localhost")
	_, err := c.LoadAPITrust(c.Nodes[0])
	expectError(t, err, apiOnlyName)
}

func TestExportHasAPITrustOfOtherNodes(t *testing.T) {
	c, directory := createTestConfig(t), t.TempDir()
	other := c.Nodes[1]
	other.APIAddress = "192.0.2.1:7200"
	issueAPICertificate(t, &Config{Directory: getNodeDirectory(c.Directory, other)}, createTestConfig(t), "own.example")
	for range 2 { // The second export updates the first.
		requireNoError(t, c.ExportNode(c.Nodes[0].Name, directory))
	}
	exported, err := Load(directory)
	requireNoError(t, err)
	if trust, err := exported.LoadAPITrust(other); err != nil || *trust != (APITrust{HostName: "own.example"}) {
		t.Errorf("the trust is %+v with the error %v, expected the system's roots and the name own.example", trust, err)
	}
}
