package httpclient

import (
	"errors"
	"net/http"
	"slices"
	"testing"
	"time"
)

func TestOverdueExchangesYieldStreamsToLaterOnes(t *testing.T) {
	paths, release := make(chan string, 8), make(chan struct{})
	h, _ := startServer(t, &Pool{MaxConnections: 1}, &http.HTTP2Config{MaxConcurrentStreams: 1}, func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/" {
			paths <- r.URL.Path
			<-release
		}
	})
	<-sendRequest(t.Context(), h, getRequest) // The client learns the stream limit.
	send := func(path string, queueDeadline time.Duration) {
		request := Request{Method: http.MethodGet, Path: []byte(path)}
		h.Send(&Exchange{Request: request, Handler: make(resultChannel, 1), Timeout: time.Minute, QueueDeadline: queueDeadline})
	}
	send("/running", 0)
	<-paths
	send("/overdue-1", Now()+time.Second)
	send("/no-deadline", 0)
	send("/overdue-2", Now()+time.Second)
	send("/distant-deadline", Now()+time.Hour)
	time.Sleep(StallThreshold)
	close(release)
	expected := []string{"/no-deadline", "/distant-deadline", "/overdue-2", "/overdue-1"}
	if actual := []string{<-paths, <-paths, <-paths, <-paths}; !slices.Equal(actual, expected) {
		t.Errorf("the requests arrived in the order %q, expected %q", actual, expected)
	}
}

func TestSweepDoesNotWaitForHandlersOfMassTimeout(t *testing.T) {
	h, results := new(Pool).NewHost("http", "127.0.0.1:0"), make(resultChannel) // Each handler blocks until it is read.
	defer h.Close()
	exchanges := make([]*Exchange, 2*maxInlineFailureCount)
	for i := range exchanges {
		exchanges[i] = &Exchange{Handler: results, Timeout: time.Millisecond}
	}
	h.setWaiting(exchanges)
	h.Sweep(time.Second)
	for range exchanges {
		if actual := <-results; !errors.Is(actual.err, ErrTimeout) {
			t.Fatalf("got the error %v, expected %v", actual.err, ErrTimeout)
		}
	}
}
