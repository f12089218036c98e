package api

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
)

// validity is the period in which every certificate of a chain is valid.
type validity struct{ notBefore, notAfter time.Time }

func getValidity(chain []*x509.Certificate) validity {
	v := validity{chain[0].NotBefore, chain[0].NotAfter}
	for _, certificate := range chain[1:] {
		if certificate.NotBefore.After(v.notBefore) {
			v.notBefore = certificate.NotBefore
		}
		if certificate.NotAfter.Before(v.notAfter) {
			v.notAfter = certificate.NotAfter
		}
	}
	return v
}

// verifyChain verifies the chain of serverTLS as a command does. If that succeeds, it omits the certificates that a client skips,
// such as an expired cross-signed root. chain is nil if it cannot be parsed.
func verifyChain(config *config.Config, node config.Node, serverTLS *tls.Config) (chain []*x509.Certificate, err error) {
	if chain, err = x509.ParseCertificates(bytes.Join(serverTLS.Certificates[0].Certificate, nil)); err != nil {
		return nil, fmt.Errorf("parse the chain: %w", err)
	}
	clientTLS, err := config.LoadAPIClientTLS()
	if err != nil {
		return chain, err
	}
	host, _, _ := net.SplitHostPort(node.APIAddress)
	options := x509.VerifyOptions{DNSName: host, Roots: clientTLS.RootCAs, Intermediates: x509.NewCertPool()}
	for _, certificate := range chain[1:] {
		options.Intermediates.AddCert(certificate)
	}
	paths, err := chain[0].Verify(options)
	if err != nil {
		return chain, err
	}
	return slices.DeleteFunc(chain, func(c *x509.Certificate) bool { return !slices.ContainsFunc(paths[0], c.Equal) }), nil
}

// loadCertificate returns settings that have only serverTLS and validity. previous is nil at the start.
func loadCertificate(config *config.Config, node config.Node, previous *settings) (loaded settings, err error) {
	if loaded.serverTLS, err = config.LoadAPIServerTLS(node); loaded.serverTLS == nil {
		return loaded, err
	}
	loaded.serverTLS.NextProtos = []string{http2Protocol, http1Protocol}
	chain, verifyErr := verifyChain(config, node, loaded.serverTLS)
	if chain == nil {
		return loaded, verifyErr
	}
	loaded.validity = getValidity(chain)
	if err := loaded.checkReplacement(previous, time.Now()); err != nil || verifyErr == nil || previous == nil || previous.serverTLS == nil {
		return loaded, err
	}
	// The node may lack a root that its clients have, so it refuses only a broken chain, or one that lacks what the current one has.
	for _, issuer := range chain[1:] {
		if !slices.ContainsFunc(chain, func(c *x509.Certificate) bool { return c != issuer && c.CheckSignatureFrom(issuer) == nil }) {
			return loaded, fmt.Errorf("its intermediate %q has signed no certificate of the chain: %w", issuer.Subject, verifyErr)
		}
	}
	current := previous.serverTLS.Certificates[0]
	hostErr, lacksHost := errors.AsType[x509.HostnameError](verifyErr)
	if lacksHost && current.Leaf.VerifyHostname(hostErr.Host) == nil || len(chain) == 1 && len(current.Certificate) > 1 {
		return loaded, fmt.Errorf("it lacks the host name or the intermediates that the current one has, or api-ca.pem lacks its root: %w", verifyErr)
	}
	return loaded, nil
}

// checkCertificate returns an error if clients would refuse the certificate chain at now.
func (s *settings) checkCertificate(now time.Time) error {
	switch {
	case s.serverTLS == nil:
		return nil
	case now.After(s.validity.notAfter):
		return fmt.Errorf("the API certificate expired at %s", s.validity.notAfter.Format(time.RFC3339))
	case now.Before(s.validity.notBefore):
		return fmt.Errorf("the API certificate is not valid before %s", s.validity.notBefore.Format(time.RFC3339))
	}
	return nil
}

// checkReplacement refuses to change to an invalid certificate. A node does start with one, because its replicas
// serve other nodes' clients, and the certificate that it already has fails no reload.
func (s *settings) checkReplacement(previous *settings, now time.Time) error {
	if previous == nil || s.serverTLS == nil {
		return nil
	}
	if previous.serverTLS != nil && slices.EqualFunc(previous.serverTLS.Certificates[0].Certificate, s.serverTLS.Certificates[0].Certificate, bytes.Equal) {
		return nil
	}
	return s.checkCertificate(now)
}

// updateCertificateProblem runs periodically and not from a timer for the expiry, because the wall clock can step.
func (s *Server) updateCertificateProblem(now time.Time) {
	err := s.settings.Load().checkCertificate(now)
	if err == nil {
		s.problems.Clear(control.InvalidAPICertificate, "")
		return
	}
	s.problems.Set(control.Problem{Kind: control.InvalidAPICertificate, Detail: err.Error() + ", so clients refuse this node; install a valid one and send SIGHUP"})
}

func (s *Server) monitorCertificate() {
	for ticks := time.Tick(time.Second); ; {
		s.updateCertificateProblem(time.Now())
		select {
		case <-ticks:
		case <-s.stopped:
			return
		}
	}
}
