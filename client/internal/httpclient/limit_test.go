package httpclient

import (
	"sync"
	"testing"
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
