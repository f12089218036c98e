package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
)

// newTLSConfig accepts a certificate for expectedName or, if that is empty, for any name.
func (t *Transport) newTLSConfig(expectedName string) *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{t.options.Certificate},
		ClientAuth:   tls.RequireAnyClientCert,
		// VerifyConnection replaces the default verification, which depends on SANs and the wall clock.
		InsecureSkipVerify: true, //nolint:gosec // See VerifyConnection.
		VerifyConnection: func(state tls.ConnectionState) error {
			return verifyCertificates(state.PeerCertificates, t.options.Authority, expectedName)
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func verifyCertificates(chain []*x509.Certificate, authority *x509.CertPool, expectedName string) error {
	if len(chain) == 0 {
		return errors.New("peer presented no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		Roots:         authority,
		Intermediates: intermediates,
		CurrentTime:   chain[0].NotBefore,
		KeyUsages:     []x509.ExtKeyUsage{x509.ExtKeyUsageAny},
	})
	if name := chain[0].Subject.CommonName; err == nil && expectedName != "" && name != expectedName {
		return fmt.Errorf("peer certificate has CommonName %q, expected %q", name, expectedName)
	}
	return err
}

// parseGeneration returns the serialNumber attribute of a certificate's subject, which generation 0 omits.
func parseGeneration(certificate *x509.Certificate) (uint32, error) {
	text := certificate.Subject.SerialNumber
	if text == "" {
		return 0, nil
	}
	generation, err := strconv.ParseUint(text, 10, 32)
	if err != nil {
		return 0, fmt.Errorf("peer certificate has subject serialNumber %q, expected a generation", text)
	}
	return uint32(generation), nil
}
