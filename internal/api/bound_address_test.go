package api

import (
	"testing"
	"time"
)

func TestReloadKeepsTLSOnBoundAddress(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.installCertificate(time.Now().Add(-time.Hour), time.Now().Add(time.Hour))
	server, err := newServer(Options{Config: f.config, Backend: f.backend})
	requireNoError(t, err)
	f.config.Nodes[0].APIAddress = "127.0.0.1:7200"
	requireNoError(t, server.Reload(f.config))
	if server.settings.Load().serverTLS == nil {
		t.Error("the reload disabled TLS on the bound address, which is not loopback")
	}
}
