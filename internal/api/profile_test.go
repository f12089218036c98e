package api

import "testing"

func TestProfilesThatAnotherGoroutineWrites(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send("GET /debug/pprof/trace?seconds=0.01", "").expectResponse(200, " trace")
	f.send("GET /debug/pprof/profile?seconds=1", "").expectResponse(200, "\x1f\x8b")
}
