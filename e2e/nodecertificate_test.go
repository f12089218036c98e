package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestNodeWithExpiredCertificateStartsAndExportsItsExpiry(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	config := c.GetConfig()
	node := config.Nodes[0]
	authority, err := tls.LoadX509KeyPair(filepath.Join(config.Directory, "ca.pem"), filepath.Join(config.Directory, "ca.key"))
	c.RequireNoError(err)
	pair, _, err := config.LoadPeerCredentials(node)
	c.RequireNoError(err)
	expiry := time.Now().Add(-time.Minute)
	pair.Leaf.NotAfter = expiry
	certificate, err := x509.CreateCertificate(rand.Reader, pair.Leaf, authority.Leaf, pair.Leaf.PublicKey, authority.PrivateKey)
	c.RequireNoError(err)
	c.RequireNoError(os.WriteFile(filepath.Join(config.Directory, "nodes", node.Name, "node.pem"),
		pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	c.RequireCommand("fault", "restart", node.Name)
	c.RequireReady()

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, config.GetAPIURL(node)+"/metrics", nil)
	c.RequireNoError(err)
	request.Header.Set("Authorization", "Bearer "+c.Tokens.Metrics[0])
	response, err := http.DefaultClient.Do(request)
	c.RequireNoError(err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	c.RequireNoError(err)
	expected := fmt.Sprintf("checkoutdb_certificate_expiry_timestamp_seconds{certificate=\"node\"} %d\n", expiry.Unix())
	if !strings.Contains(string(body), expected) {
		t.Errorf("the metrics lack %q", expected)
	}
}
