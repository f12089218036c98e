package api

import (
	"net/http"
	"net/http/pprof"
	"net/url"
)

// profileWriter adapts an exchange to the handlers of net/http/pprof. The tracer compares writers, so it needs a pointer.
type profileWriter struct {
	exchange *exchange
	header   http.Header
}

func (w *profileWriter) Header() http.Header { return w.header }

func (w *profileWriter) WriteHeader(statusCode int) { w.exchange.statusCode = statusCode }

func (w *profileWriter) Write(data []byte) (int, error) {
	w.exchange.output = append(w.exchange.output, data...)
	return len(data), nil
}

var profileHandlers = map[string]http.HandlerFunc{"cmdline": pprof.Cmdline, "profile": pprof.Profile, "symbol": pprof.Symbol, "trace": pprof.Trace}

func (e *exchange) handleProfile() {
	handle, exists := profileHandlers[string(e.name)]
	if !exists {
		handle = pprof.Index
	}
	writer := &profileWriter{e, http.Header{}}
	handle(writer, &http.Request{Method: http.MethodGet, URL: &url.URL{Path: string(e.path), RawQuery: e.query.Encode()}})
	e.contentType = writer.header.Get("Content-Type")
	e.addField("X-Content-Type-Options", "nosniff")
}
