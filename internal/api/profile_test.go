package api

import (
	"io"
	"runtime/trace"
	"testing"
)

// A process has one profiler, so this is one test.
func TestProfilesThatAnotherGoroutineWrites(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send("GET /debug/pprof/trace?seconds=0.01", "").expectResponse(200, " trace")
	f.send("GET /debug/pprof/profile?seconds=1", "").expectResponse(200, "\x1f\x8b")

	conn := f.dial()
	_, err := io.WriteString(conn, formatRawRequest("GET /debug/pprof/trace?seconds=90", f.tokens.Admin[0], 0, ""))
	requireNoError(t, err)
	waitUntil(t, "the trace starts", trace.IsEnabled)
	requireNoError(t, conn.Close())
	waitUntil(t, "the disconnect ends the trace", func() bool { return !trace.IsEnabled() })

	f.server.bufferedBytes.Add(maxBufferedBytes)
	defer f.server.bufferedBytes.Add(-maxBufferedBytes)
	f.send("GET /debug/pprof/trace?seconds=90", "").expectResponse(429)
}
