package client

import (
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// pausePerScanTime limits the scans of the connections to a small share of one core, and of each connection's mutex.
const pausePerScanTime = 8

// closeScans combines the scans of concurrent calls. A call does not track its connection, which would cost every call.
type closeScans struct {
	mutex sync.Mutex
	// next has not started yet, or is nil.
	next      *closeScan
	isRunning bool
}

type closeScan struct {
	done     chan struct{}
	closures []*httpclient.Closure
}

// closeAbandonedRequests precedes the return of a write with an unknown outcome. A node stores a decline only while its
// request is open, and could otherwise store one whose cause arose after the call (journal/bugs/client/call-returned-before-close.md).
func (c *Client) closeAbandonedRequests() {
	s := &c.closeScans
	s.mutex.Lock()
	if s.next == nil {
		s.next = &closeScan{done: make(chan struct{})}
	}
	scan := s.next
	if !s.isRunning {
		s.isRunning = true
		go c.runCloseScans()
	}
	s.mutex.Unlock()
	<-scan.done
	for _, closure := range scan.closures {
		closure.Wait()
	}
}

func (c *Client) runCloseScans() {
	for s := &c.closeScans; ; {
		s.mutex.Lock()
		scan := s.next
		s.next, s.isRunning = nil, scan != nil
		s.mutex.Unlock()
		if scan == nil {
			return
		}
		startedAt := httpclient.Now()
		for _, n := range c.listNodes() {
			scan.closures = n.bulkHost.CloseCancelled(n.host.CloseCancelled(scan.closures))
		}
		close(scan.done)
		time.Sleep(min(pausePerScanTime*(httpclient.Now()-startedAt), httpclient.SweepInterval))
	}
}
