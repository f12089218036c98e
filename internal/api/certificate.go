package api

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
)

// validity is the period in which every certificate of a chain is valid.
type validity struct{ notBefore, notAfter time.Time }

func getValidity(serverTLS *tls.Config) (validity, error) {
	var v validity
	for i, encoded := range serverTLS.Certificates[0].Certificate {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return v, fmt.Errorf("parse certificate %d of the chain: %w", i+1, err)
		}
		if i == 0 || certificate.NotBefore.After(v.notBefore) {
			v.notBefore = certificate.NotBefore
		}
		if i == 0 || certificate.NotAfter.Before(v.notAfter) {
			v.notAfter = certificate.NotAfter
		}
	}
	return v, nil
}

// loadCertificate returns settings that have only serverTLS and validity. previous is nil at the start.
func loadCertificate(config *config.Config, node config.Node, previous *settings) (loaded settings, err error) {
	if loaded.serverTLS, err = config.LoadAPIServerTLS(node); loaded.serverTLS == nil {
		return loaded, err
	}
	loaded.serverTLS.NextProtos = []string{http2Protocol, http1Protocol}
	if loaded.validity, err = getValidity(loaded.serverTLS); err != nil {
		return loaded, err
	}
	return loaded, loaded.checkReplacement(previous, time.Now())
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
