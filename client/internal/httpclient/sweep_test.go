package httpclient

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

// hookContext runs onErr at each check for cancellation.
type hookContext struct {
	context.Context
	onErr func()
}

func (c hookContext) Err() error {
	c.onErr()
	return nil
}

// The caller stops sweeping an idle host, so the exchange would never time out.
func TestHostIsBusyWhileExchangeMovesToConnection(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	h := (&Pool{DisableHTTP2: true, DialTimeout: time.Minute}).NewHost("http", server.Listener.Addr().String())
	defer h.Close()
	var activity Activity
	sweepHost := sync.OnceFunc(func() { activity = h.Sweep(Now()) })
	if r := <-sendRequest(hookContext{t.Context(), sweepHost}, h, getRequest); r.err != nil || !activity.IsBusy {
		t.Fatalf("got the error %v and IsBusy %t, expected none and true", r.err, activity.IsBusy)
	}
	if h.Sweep(Now()).IsBusy {
		t.Fatal("the host is busy after its only exchange")
	}
}

func TestHostIsBusyWhileExchangeMovesToHTTP2Connection(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	pool := &Pool{DialTimeout: time.Minute, TLS: &tls.Config{RootCAs: x509.NewCertPool()}}
	pool.TLS.RootCAs.AddCert(server.Certificate())
	h := pool.NewHost("https", server.Listener.Addr().String())
	defer h.Close()
	socket, c, err := h.negotiate(false)
	if err != nil || c == nil {
		t.Fatalf("got the error %v and the connection %v, expected an HTTP/2 connection", err, c)
	}
	// The exchange waits at the lock of a draining connection, where no sweep finds it.
	blocker := new(http2Connection)
	blocker.maxStreams.Store(1)
	blocker.isDraining = true
	blocker.arrivalMutex.Lock()
	results := make(resultChannel, 1)
	h.setWaiting([]*Exchange{{Request: getRequest, Handler: results, Context: t.Context(), Timeout: time.Minute, StartedAt: Now()}})
	h.accepting.Store(&[]*http2Connection{blocker})
	h.dialCount++
	pool.connectionCount.Add(1)
	go h.finishDial(socket, c, nil)
	for h.waitingCount.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
	isBusy := h.Sweep(Now()).IsBusy
	h.accepting.Store(&[]*http2Connection{c})
	blocker.arrivalMutex.Unlock()
	if r := <-results; r.err != nil || !isBusy {
		t.Fatalf("got the error %v and IsBusy %t, expected none and true", r.err, isBusy)
	}
}
