package haproxy

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// remoteAddress makes the nodes use TLS. startProxyForConfig replaces it, so nothing connects to it.
const remoteAddress = "192.0.2.1:7200"

// isAccepted reports whether the proxy accepts certificate from any node.
func isAccepted(t *testing.T, clusterConfig *config.Config, certificate tls.Certificate) bool {
	server := newNodeServer(t, func(http.ResponseWriter, *http.Request) {})
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // The plain health checks fail, so the unchecked servers get the requests in turn.
	server.StartTLS()
	p := startProxyForConfig(t, Options{}, clusterConfig, server)
	conns := make([]net.Conn, 2*len(clusterConfig.Nodes))
	for i := range conns {
		conns[i] = p.dial()
		sendRequest(t, conns[i], "GET /v1/orders", keyHeader)
	}
	return slices.ContainsFunc(conns, func(conn net.Conn) bool { return checkStatus(conn, http.StatusOK) == nil })
}

func TestOperatorsCertificateServesIPAddresses(t *testing.T) {
	for name, template := range map[string]x509.Certificate{
		"DNS name":    {Subject: pkix.Name{Organization: []string{"Shop"}}, DNSNames: []string{"*.shop.example"}},
		"common name": {Subject: pkix.Name{CommonName: "Shop's API"}},
		"no name":     {Subject: pkix.Name{Organization: []string{"Shop"}}},
	} {
		t.Run(name, func(t *testing.T) {
			template.IPAddresses, template.NotAfter = []net.IP{net.IPv4(192, 0, 2, 1)}, time.Now().Add(time.Hour)
			publicKey, key, err := ed25519.GenerateKey(nil)
			requireNoError(t, err)
			encoded, err := x509.CreateCertificate(rand.Reader, &template, &template, publicKey, key)
			requireNoError(t, err)
			clusterConfig := createConfig(t)
			setAPIAddresses(clusterConfig, remoteAddress)
			for _, file := range []string{"api.pem", "api-ca.pem"} {
				requireNoError(t, os.WriteFile(filepath.Join(clusterConfig.Directory, file), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
			}
			if name != "no name" {
				if !isAccepted(t, clusterConfig, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}) {
					t.Error("the proxy refused the certificate")
				}
			} else if _, err := Generate(clusterConfig, Options{BindAddress: "localhost:1", MaxConnectionCount: 1}); err == nil || !strings.Contains(err.Error(), "DNS name") {
				t.Errorf("got the error %v, expected one about a DNS name", err)
			}
		})
	}
}

func TestOnlyRetiredNodeKeysAreRefused(t *testing.T) {
	clusterConfig := createConfig(t)
	var configs []*config.Config
	var certificates []tls.Certificate
	for range 3 {
		var err error
		clusterConfig, err = clusterConfig.ReplaceNode("order-1", "", "")
		requireNoError(t, err)
		certificate, _, err := clusterConfig.LoadPeerCredentials(clusterConfig.Nodes[0])
		requireNoError(t, err)
		configs, certificates = append(configs, clusterConfig), append(certificates, certificate)
	}
	// The file is written for the second generation.
	proxyConfig := configs[1]
	setAPIAddresses(proxyConfig, remoteAddress)
	for i, expected := range []bool{false, true, true} {
		if actual := isAccepted(t, proxyConfig, certificates[i]); actual != expected {
			t.Errorf("certificate %d: isAccepted is %t, expected %t", i, actual, expected)
		}
	}
}

func TestFileFromExportRefusesRetiredKeyOfOtherNode(t *testing.T) {
	clusterConfig := createConfig(t)
	retired, _, err := clusterConfig.LoadPeerCredentials(clusterConfig.Nodes[0])
	requireNoError(t, err)
	clusterConfig, err = clusterConfig.ReplaceNode("order-1", "", "")
	requireNoError(t, err)
	current, _, err := clusterConfig.LoadPeerCredentials(clusterConfig.Nodes[0])
	requireNoError(t, err)
	directory := t.TempDir()
	requireNoError(t, clusterConfig.ExportNode("order-2", directory))
	exportConfig, err := config.Load(directory)
	requireNoError(t, err)
	setAPIAddresses(exportConfig, remoteAddress)
	if isAccepted(t, exportConfig, retired) {
		t.Error("the proxy accepted the retired key")
	}
	if !isAccepted(t, exportConfig, current) {
		t.Error("the proxy refused the current key")
	}
}
