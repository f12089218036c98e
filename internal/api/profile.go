package api

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/pprof"
	"net/url"
	"time"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// profileWriter adapts an exchange to the handlers of net/http/pprof. The tracer compares writers, so it needs a pointer.
type profileWriter struct {
	exchange *exchange
	header   http.Header
	// stopProfile ends a profile or trace early.
	stopProfile func()
}

func (w *profileWriter) Header() http.Header { return w.header }

func (w *profileWriter) WriteHeader(statusCode int) { w.exchange.statusCode = statusCode }

func (w *profileWriter) Write(data []byte) (int, error) {
	e := w.exchange
	if e.outcome != render.Outcome(schema.OK) || !e.reserveBytes(len(e.output)+len(data)) {
		w.stopProfile()
		return 0, io.ErrShortWrite
	}
	e.output = append(e.output, data...)
	return len(data), nil
}

var profileHandlers = map[string]http.HandlerFunc{"cmdline": pprof.Cmdline, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace}

func (e *exchange) handleProfile() {
	handle, exists := profileHandlers[string(e.name)]
	if !exists {
		handle = pprof.Index
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go e.forwardCancellation(ctx, cancel)
	writer := &profileWriter{e, http.Header{}, cancel}
	request := &http.Request{Method: http.MethodGet, URL: &url.URL{Path: string(e.path), RawQuery: e.query.Encode()}}
	handle(writer, request.WithContext(ctx))
	e.contentType = cmp.Or(e.contentType, writer.header.Get("Content-Type"))
	e.addField("X-Content-Type-Options", "nosniff")
}

// forwardCancellation polls until the end of ctx, because a request's cancellation is only a flag.
func (r *pendingRequest) forwardCancellation(ctx context.Context, cancel func()) {
	const pollInterval = 50 * time.Millisecond
	for ctx.Err() == nil && !r.IsCancelled.Load() {
		time.Sleep(pollInterval)
	}
	cancel()
}
