package httpclient

// acquireConnection counts a dial, unless the pool's limit forbids it. The caller holds the mutex.
//
// A host's first connection never waits, because those of a paused host would then keep calls from a healthy one.
// Further connections therefore leave room for it, but take at least half of a limit that is small for the number of hosts.
func (h *Host) acquireConnection() (isAcquired bool) {
	p, limit := h.pool, int64(h.pool.MaxConnections)
	for {
		count := p.connectionCount.Load()
		if count+min(p.unconnectedHostCount.Load(), limit/2) >= limit {
			p.evictUntil.Store(int64(Now() + SweepInterval))
			if h.acquiredCount > 0 {
				return false
			}
		}
		if p.connectionCount.CompareAndSwap(count, count+1) {
			break
		}
	}
	if h.acquiredCount++; h.acquiredCount == 1 {
		p.unconnectedHostCount.Add(-1)
	}
	return true
}

// releaseConnection follows a failed dial or a closed connection. The caller holds the mutex.
func (h *Host) releaseConnection() {
	if h.acquiredCount--; h.acquiredCount == 0 {
		h.pool.unconnectedHostCount.Add(1)
	}
	h.pool.connectionCount.Add(-1)
}
