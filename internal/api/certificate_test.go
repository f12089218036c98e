package api

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

func (f *fixture) installCertificate(notBefore, notAfter time.Time) {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(f.t, err)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: notBefore, NotAfter: notAfter}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(f.t, err)
	key, err := x509.MarshalPKCS8PrivateKey(privateKey)
	requireNoError(f.t, err)
	for name, block := range map[string]*pem.Block{"api.pem": {Type: "CERTIFICATE", Bytes: certificate}, "api.key": {Type: "PRIVATE KEY", Bytes: key}} {
		requireNoError(f.t, os.WriteFile(filepath.Join(f.config.Directory, name), pem.EncodeToMemory(block), 0o600))
	}
	f.config.Nodes[0].APIAddress = "node.example:7200" // Loopback has no TLS. Nothing dials this address.
}

func TestInvalidCertificateIsRefusedAtReloadAndReportedAtExpiry(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	now := time.Now()
	expiry := now.Add(time.Hour)
	f.installCertificate(now.Add(-time.Hour), expiry)
	requireNoError(t, f.server.Reload(f.config))
	for expected, start := range map[string]time.Time{"expired at": now.Add(-2 * time.Hour), "not valid before": now.Add(time.Hour)} {
		f.installCertificate(start, start.Add(time.Hour))
		if err := f.server.Reload(f.config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("expected an error with %q, got %v", expected, err)
		}
	}
	f.scheme, f.client.Transport = "https", &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}} // The certificate is self-signed.
	f.send("GET /metrics", "").expectResponse(200, fmt.Sprintf("checkoutdb_certificate_expiry_timestamp_seconds{certificate=\"api\"} %d\n", expiry.Unix()))

	// A node that restarts after the expiry serves its peers, reports the problem and still reloads.
	f.installCertificate(now.Add(-2*time.Hour), now.Add(-time.Hour))
	server, err := newServer(Options{Config: f.config, Backend: f.backend})
	requireNoError(t, err)
	requireNoError(t, server.Reload(f.config))
	server.updateCertificateProblem(now)
	if problems := server.problems.List(); len(problems) != 1 || problems[0].Kind != control.InvalidAPICertificate {
		t.Errorf("expected one problem of kind %s, got %v", control.InvalidAPICertificate, problems)
	}
	f.installCertificate(now.Add(-time.Hour), expiry)
	requireNoError(t, server.Reload(f.config))
	server.updateCertificateProblem(now)
	expectEqual(t, "problems after the renewal", 0, len(server.problems.List()))
}

type testCertificate struct {
	*x509.Certificate
	key ed25519.PrivateKey
}

// issueCertificate returns an authority's certificate for name. It is self-signed if issuer is nil.
func issueCertificate(t *testing.T, name string, issuer *testCertificate, notAfter time.Time) *testCertificate {
	publicKey, key, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	issued := &testCertificate{&x509.Certificate{DNSNames: []string{name}, NotAfter: notAfter, IsCA: true, BasicConstraintsValid: true}, key}
	issued.Subject.CommonName, issued.NotBefore = name, notAfter.AddDate(-1, 0, 0)
	issuer = cmp.Or(issuer, issued)
	encoded, err := x509.CreateCertificate(rand.Reader, issued.Certificate, issuer.Certificate, publicKey, issuer.key)
	requireNoError(t, err)
	issued.Certificate, err = x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return issued
}

func (f *fixture) writeChain(name string, chain ...*testCertificate) {
	var content []byte
	for _, certificate := range chain {
		content = append(content, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Raw})...)
	}
	key, err := x509.MarshalPKCS8PrivateKey(chain[0].key)
	requireNoError(f.t, err)
	requireNoError(f.t, os.WriteFile(filepath.Join(f.config.Directory, name+".pem"), content, 0o600))
	requireNoError(f.t, os.WriteFile(filepath.Join(f.config.Directory, name+".key"), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

func TestReloadJudgesChainAsClientsDo(t *testing.T) {
	f, expiry := newFixture(t, respondWithCommit), time.Now().Add(time.Hour)
	f.config.Nodes[0].APIAddress = "node.example:7200"
	root := issueCertificate(t, "root", nil, expiry)
	intermediate := issueCertificate(t, "intermediate", root, expiry)
	issueLeaf := func(name string) *testCertificate { return issueCertificate(t, name, intermediate, expiry) }
	otherIntermediate := issueCertificate(t, "other", issueCertificate(t, "other root", nil, expiry), expiry)
	f.writeChain("api-ca", root)
	for _, step := range []struct {
		name       string
		chain      []*testCertificate
		isAccepted bool
	}{
		{"a complete chain", []*testCertificate{issueLeaf("node.example"), intermediate}, true},
		{"no intermediate", []*testCertificate{issueLeaf("node.example")}, false},
		{"another name", []*testCertificate{issueLeaf("other.example"), intermediate}, false},
		{"another intermediate", []*testCertificate{issueLeaf("node.example"), otherIntermediate}, false},
		{"another upper intermediate", []*testCertificate{issueCertificate(t, "node.example", otherIntermediate, expiry), otherIntermediate, intermediate}, false},
		{"a root that the node lacks", []*testCertificate{issueCertificate(t, "node.example", otherIntermediate, expiry), otherIntermediate}, true},
		{"an expired, unused root", []*testCertificate{issueLeaf("node.example"), intermediate, issueCertificate(t, "root", nil, expiry.AddDate(0, -1, 0))}, true},
	} {
		f.writeChain("api", step.chain...)
		err := f.server.Reload(f.config)
		if isInstalled := bytes.Equal(f.server.settings.Load().serverTLS.Certificates[0].Certificate[0], step.chain[0].Raw); (err == nil) != step.isAccepted || isInstalled != step.isAccepted {
			t.Errorf("with %s, Reload returned %v and installed it: %t", step.name, err, isInstalled)
		}
	}
}

// The node has no earlier chain to compare with, and the leaf's issuer could be a root that only its clients have.
func TestReloadAcceptsFirstLeafWithoutIntermediateAsExpected(t *testing.T) {
	f, expiry := newFixture(t, respondWithCommit), time.Now().Add(time.Hour)
	f.config.Nodes[0].APIAddress = "node.example:7200"
	root := issueCertificate(t, "root", nil, expiry)
	f.writeChain("api-ca", root)
	f.writeChain("api", issueCertificate(t, "node.example", issueCertificate(t, "intermediate", root, expiry), expiry))
	isAccepted := f.server.Reload(f.config) == nil
	expectEqual(t, "whether TLS is on", isAccepted, f.server.settings.Load().serverTLS != nil)
	knownissue.ExpectFailure(t, knownissue.Deterministic, isAccepted, "Reload installs a chain that does not lead to api-ca.pem")
}
