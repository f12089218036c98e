package config

import (
	"os"
	"path/filepath"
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
