package config

import (
	"crypto/tls"
	"crypto/x509"
	"testing"
)

func TestAPIClientRefusesCertificateOfEarlierGeneration(t *testing.T) {
	config := createTestConfig(t)
	issuer, err := loadAuthority(config.Directory)
	requireNoError(t, err)
	config.Nodes[0].Generation = 1
	clientTLS, err := config.LoadAPIClientTLS()
	requireNoError(t, err)
	for generation := range uint32(3) {
		node := config.Nodes[0]
		node.Generation = generation
		requireNoError(t, issuer.issueNodeCertificate(config.Directory, node))
		pair, _, err := config.LoadPeerCredentials(node)
		requireNoError(t, err)
		state := tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}
		isRefused := clientTLS.VerifyConnection != nil && clientTLS.VerifyConnection(state) != nil
		if expected := generation == 0; isRefused != expected {
			t.Errorf("generation %d: isRefused is %t, expected %t", generation, isRefused, expected)
		}
	}
}

func TestAPIClientRefusesStoredRetiredKeys(t *testing.T) {
	config := createTestConfig(t)
	requireNoError(t, config.SaveRetiredKeys(RetiredKeys{config.Nodes[0].Name: 7}))
	stored, err := config.LoadRetiredKeys()
	requireNoError(t, err)
	clientTLS, err := config.LoadAPIClientTLSForRetiredKeys(func() RetiredKeys { return stored })
	requireNoError(t, err)
	for _, node := range config.Nodes[:2] {
		pair, _, err := config.LoadPeerCredentials(node)
		requireNoError(t, err)
		if err := clientTLS.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}}); (err != nil) != (node.ID == 0) {
			t.Errorf("node %s: error = %v, expected one only for the first node", node.Name, err)
		}
	}
}
