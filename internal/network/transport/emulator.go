package transport

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// packetSize is the TCP payload of an Ethernet frame.
const packetSize = 1448

// Faults describes an emulated network between this node and its peers.
type Faults struct {
	// Direct traffic to DropTo and from DropFrom is silently discarded, as on a cut link. Relays still apply.
	DropTo, DropFrom map[layout.NodeID]bool
	// Delay is added to every message that this node sends.
	Delay time.Duration
	// LossProbability, below 1, applies to each packet of those messages. A loss stalls its connection for a retransmission
	// timeout. TCP's congestion window is not emulated.
	LossProbability float64
	// BytesPerSecond, if positive, limits the messages that this node sends, and separately those that it receives.
	BytesPerSecond float64
}

// SetFaults replaces the injected faults. It retains the maps.
func (t *Transport) SetFaults(faults Faults) { t.faults.Store(&faults) }

func (t *Transport) isCut(node layout.NodeID) bool {
	faults := t.faults.Load()
	return faults.DropTo[node] || faults.DropFrom[node]
}

func (f *Faults) getTransferTime(size int) time.Duration {
	return time.Duration(float64(size) / f.BytesPerSecond * float64(time.Second))
}

// maxZoneShift is the most that computeZoneDelay moves from one direction to the other. More would hide the errors that a
// one-way delay causes in the nodes' clock readings.
const maxZoneShift = time.Millisecond

// computeZoneDelay returns the delay of what this node sends to a peer: half a round trip, with the first zone's clocks shifted.
// Each chain of messages that returns to its zone, as a request's does, takes the same time as without the shift.
// A delay costs its sender a wake-up that a real network would not. The shift leaves none on a short way to the first
// zone, where the leaders prefer to be and one wake-up serves many peers.
func (d directory) computeZoneDelay(from, to layout.NodeID, zoneRoundTrip time.Duration) time.Duration {
	firstZone, source, destination := d[0].Zone, d[from].Zone, d[to].Zone
	switch oneWay := zoneRoundTrip / 2; {
	case destination == source:
		return 0
	case destination == firstZone:
		return oneWay - min(oneWay, maxZoneShift)
	case source == firstZone:
		return oneWay + min(oneWay, maxZoneShift)
	default:
		return oneWay
	}
}

// delayedWrite is one iteration's output for a connection.
type delayedWrite struct {
	size        int
	releaseTime time.Duration
}

// emulatedPath is the emulator's state for one connection.
type emulatedPath struct {
	delayedOutput bytes.Buffer
	// delayedWrites divides delayedOutput. The releaseTime of the current iteration's write is never.
	delayedWrites []delayedWrite
	// resumeTime is the end of a pause in reading, or zero.
	resumeTime time.Duration
	// packetCount and lostPacketCount grow only while loss is emulated.
	packetCount, lostPacketCount uint64
}

// drawLossDelay returns the time until every packet of a write has been retransmitted often enough.
func (p *emulatedPath) drawLossDelay(size int, probability float64) time.Duration {
	if probability == 0 {
		return 0
	}
	var maxLossCount uint64
	for range 1 + size/packetSize {
		var lossCount uint64
		for rand.Float64() < probability {
			lossCount++
		}
		p.packetCount += 1 + lossCount
		p.lostPacketCount += lossCount
		maxLossCount = max(maxLossCount, lossCount)
	}
	return time.Duration(maxLossCount) * minRetransmissionTimeout
}

// emulator applies ZoneRoundTrip and Faults to the bytes of message connections, so that pings measure them too.
type emulator struct {
	transport *Transport
	// delayed has the connections with delayedWrites, and paused those with a resumeTime, in its order.
	delayed, paused []*connection
	// outputFreeTime and inputFreeTime are when the limited bandwidth has carried all earlier bytes.
	outputFreeTime, inputFreeTime time.Duration
	// scheduleFunction is scheduleWrites, bound once.
	scheduleFunction   func()
	isScheduleDeferred bool
}

func (e *emulator) initialize(t *Transport) { e.transport, e.scheduleFunction = t, e.scheduleWrites }

func (e *emulator) isDelayed(c *connection) bool {
	faults := e.transport.faults.Load()
	return c.peer.zoneDelay > 0 || len(c.delayedWrites) > 0 || faults.Delay > 0 || faults.LossProbability > 0 || faults.BytesPerSecond > 0
}

func (e *emulator) delayOutput(c *connection, data []byte) {
	if len(c.delayedWrites) == 0 {
		e.delayed = append(e.delayed, c)
	}
	if len(c.delayedWrites) == 0 || c.delayedWrites[len(c.delayedWrites)-1].releaseTime != never {
		c.delayedWrites = append(c.delayedWrites, delayedWrite{releaseTime: never})
	}
	c.delayedWrites[len(c.delayedWrites)-1].size += len(data)
	c.delayedOutput.Write(data)
	if !e.isScheduleDeferred {
		e.isScheduleDeferred = true
		e.transport.options.Loop.Defer(e.scheduleFunction)
	}
}

// scheduleWrites starts the delays at the end of the iteration, when a real network would get the bytes.
func (e *emulator) scheduleWrites() {
	e.isScheduleDeferred = false
	faults, now := e.transport.faults.Load(), e.transport.readClock()
	for _, c := range e.delayed {
		if last := &c.delayedWrites[len(c.delayedWrites)-1]; last.releaseTime == never {
			last.releaseTime = now + c.peer.zoneDelay + faults.Delay + c.drawLossDelay(last.size, faults.LossProbability)
			e.transport.scheduleTimers(last.releaseTime)
		}
	}
}

// limitInput pauses c until the limited bandwidth has carried a read of size bytes.
func (e *emulator) limitInput(c *connection, size int, now time.Duration) {
	faults := e.transport.faults.Load()
	if faults.BytesPerSecond == 0 {
		return
	}
	e.inputFreeTime = max(e.inputFreeTime, now) + faults.getTransferTime(size)
	if c.resumeTime == 0 {
		c.resumeTime = e.inputFreeTime
		c.updateReadPause()
		e.paused = append(e.paused, c)
	}
}

// releaseDueTraffic returns the time of its next call.
func (e *emulator) releaseDueTraffic(now time.Duration) time.Duration {
	for len(e.paused) > 0 && e.paused[0].resumeTime <= now {
		e.paused[0].resumeTime = 0
		e.paused[0].updateReadPause()
		e.paused = slices.Delete(e.paused, 0, 1)
	}
	for i := 0; i < len(e.delayed) && e.outputFreeTime <= now; {
		if c := e.delayed[i]; c.delayedWrites[0].releaseTime <= now {
			e.delayed = slices.Delete(e.delayed, i, i+1)
			e.releaseWrite(c, now)
		} else {
			i++
		}
	}
	next := never
	for _, c := range e.delayed {
		next = min(next, max(c.delayedWrites[0].releaseTime, e.outputFreeTime))
	}
	if len(e.paused) > 0 {
		next = min(next, e.paused[0].resumeTime)
	}
	return next
}

// releaseWrite puts c at the end of e.delayed if it has more, so that connections share a limited bandwidth.
func (e *emulator) releaseWrite(c *connection, now time.Duration) {
	first := &c.delayedWrites[0]
	size := first.size
	if faults := e.transport.faults.Load(); faults.BytesPerSecond > 0 {
		size = min(size, packetSize)
		e.outputFreeTime = max(e.outputFreeTime, first.releaseTime) + faults.getTransferTime(size)
	}
	c.writeToSocket(c.delayedOutput.Next(size))
	first.size -= size
	if first.size == 0 {
		c.delayedWrites = slices.Delete(c.delayedWrites, 0, 1)
	}
	if len(c.delayedWrites) > 0 {
		e.delayed = append(e.delayed, c)
	}
	c.writePending(now)
}
