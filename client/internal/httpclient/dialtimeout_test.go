package httpclient

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"testing"
	"time"
)

func TestDialsOutlastHandshakeLongerThanDialTimeout(t *testing.T) {
	t.Parallel()
	const dialTimeout, maxDialCount = 500 * time.Millisecond, 8
	server := httptest.NewUnstartedServer(nil)
	server.EnableHTTP2 = true
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		time.Sleep(dialTimeout * 3 / 2)
		return nil, nil
	}}
	server.StartTLS()
	defer server.Close()
	pool := &Pool{DialTimeout: dialTimeout, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	pool.TLS.RootCAs.AddCert(server.Certificate())
	h := pool.NewHost("https", server.Listener.Addr().String())
	defer h.Close()
	for count := 1; ; count++ {
		socket, _, err := h.negotiate(false)
		if err == nil {
			closeSocket(socket)
			return
		}
		if count == maxDialCount {
			t.Fatalf("%d dials have failed, the last with %v", count, err)
		}
	}
}
