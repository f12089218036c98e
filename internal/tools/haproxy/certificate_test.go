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
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// remoteAddress makes the nodes use TLS. startProxyForConfig replaces it, so nothing connects to it.
const remoteAddress = "192.0.2.1:7200"

func expectStatusWithCertificate(t *testing.T, clusterConfig *config.Config, certificate tls.Certificate, expected int) {
	t.Helper()
	server := newNodeServer(t, func(http.ResponseWriter, *http.Request) {})
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // The plain health checks fail, so the unchecked servers get the requests.
	server.StartTLS()
	conn := startProxyForConfig(t, Options{}, clusterConfig, server).dial()
	for _, target := range []string{"GET /v1/orders", "GET /v1/skus/tent"} {
		sendRequest(t, conn, target, keyHeader)
		expectStatus(t, conn, expected)
	}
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
				expectStatusWithCertificate(t, clusterConfig, tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, http.StatusOK)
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
	for i, expected := range []int{http.StatusServiceUnavailable, http.StatusOK, http.StatusOK} {
		expectStatusWithCertificate(t, proxyConfig, certificates[i], expected)
	}
}
