package httpclient

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"
)

func TestBusyHostsLeaveRoomForFirstConnections(t *testing.T) {
	for _, c := range []struct{ limit, hostCount, expectedCount int }{{4096, 20, 4096}, {40, 20, 40}, {1, 1, 1}, {40, 100, 118}} {
		pool := &Pool{MaxConnections: c.limit}
		var hosts []*Host
		for range c.hostCount {
			hosts = append(hosts, pool.NewHost("http", "127.0.0.1:1"))
		}
		busyHosts := hosts[:min(2, len(hosts))]
		for round := range 2 {
			for _, h := range busyHosts {
				h.acquireConnection()
			}
			var dialers sync.WaitGroup
			for _, h := range busyHosts {
				dialers.Go(func() {
					for range c.limit {
						h.acquireConnection()
					}
				})
			}
			dialers.Wait()
			for _, h := range hosts[len(busyHosts):] {
				if !h.acquireConnection() {
					t.Fatalf("%+v: a first connection was refused", c)
				}
			}
			if count := pool.connectionCount.Load(); count != int64(c.expectedCount) {
				t.Errorf("%+v: round %d has %d connections", c, round, count)
			}
			for _, h := range hosts {
				for h.acquiredCount > 0 {
					h.releaseConnection()
				}
			}
		}
	}
}

func TestDialsLeaveRoomForFirstConnections(t *testing.T) {
	const limit, hostCount = 8, 3
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	pool := &Pool{MaxConnections: limit, DisableHTTP2: true, DialTimeout: time.Minute}
	dialCount := 0
	var hosts []*Host
	for range hostCount {
		hosts = append(hosts, pool.NewHost("http", server.Listener.Addr().String()))
	}
	for _, h := range hosts {
		defer h.Close()
		h.mutex.Lock() // No dial finishes before the test does.
		defer h.mutex.Unlock()
		for range limit {
			h.startDial(true)
		}
		dialCount += h.dialCount
	}
	if dialCount != limit {
		t.Errorf("%d hosts have started %d dials, expected MaxConnections %d", hostCount, dialCount, limit)
	}
}
