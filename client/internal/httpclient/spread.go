package httpclient

// One connection makes the largest writes, but one thread serves it at each end. So a host uses as many HTTP/2 connections
// as its load needs. Each takes the requests of few groups, so that the server's thread passes few, large batches on.

const (
	// targetLoad is the number of operations in progress on a connection, at about 50,000 checkouts/s.
	targetLoad          = 1024
	maxSpreadShift      = 3
	maxHTTP2Connections = 1 << maxSpreadShift
	// minLoadDivisor keeps the swings of normal rounds from changing the number of connections.
	minLoadDivisor = 4
)

// Affinity is a range of a host's connections, out of maxHTTP2Connections. The zero value has all of them.
type Affinity struct{ skippedBefore, skippedAfter uint8 }

// NewAffinity returns that of the slots from firstSlot to endSlot, out of slotCount.
func NewAffinity(firstSlot, endSlot, slotCount int) Affinity {
	if firstSlot < 0 || endSlot <= firstSlot || slotCount < endSlot {
		return Affinity{}
	}
	return Affinity{uint8(firstSlot * maxHTTP2Connections / slotCount), uint8((slotCount - endSlot) * maxHTTP2Connections / slotCount)}
}

// getRange returns a range of connectionCount connections, which is not empty.
func (a Affinity) getRange(connectionCount int) (first, end int) {
	return int(a.skippedBefore) * connectionCount / maxHTTP2Connections, connectionCount - int(a.skippedAfter)*connectionCount/maxHTTP2Connections
}

func (h *Host) selectHTTP2Connection(affinity Affinity) *http2Connection {
	connections, neededCount := *h.accepting.Load(), 1<<h.spreadShift.Load()
	if len(connections) == 0 {
		return nil
	}
	first, end := affinity.getRange(min(len(connections), neededCount))
	selected := findLeastLoaded(connections[first:end])
	if selected.isFull() {
		selected = findLeastLoaded(connections)
	}
	if len(connections) < neededCount || len(connections) < maxHTTP2Connections && selected.isFull() {
		h.addHTTP2Connection()
	}
	return selected
}

func (c *http2Connection) isFull() bool { return c.load.Load() >= c.maxStreams.Load() }

func findLeastLoaded(connections []*http2Connection) *http2Connection {
	selected := connections[0]
	for _, c := range connections[1:] {
		if c.load.Load() < selected.load.Load() {
			selected = c
		}
	}
	return selected
}

func (h *Host) updateSpread() {
	var load int64
	for _, c := range *h.accepting.Load() {
		load += c.load.Load()
	}
	h.spreadShift.Store(computeSpreadShift(h.spreadShift.Load(), load))
}

func computeSpreadShift(shift int32, load int64) int32 {
	if shift > 0 && load < targetLoad<<shift/minLoadDivisor {
		return shift - 1
	}
	for shift < maxSpreadShift && load > targetLoad<<shift {
		shift++
	}
	return shift
}
