package httpclient

import (
	"context"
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
