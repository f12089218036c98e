package api

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// writeOnlyConn ends a client's handshake after its ClientHello.
type writeOnlyConn struct{ net.Conn }

func (writeOnlyConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestHandshakeOfDepartedClientIsNotComputed(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	clientTLS := f.enableTLS()
	var handshakeCount atomic.Int64
	edited := *f.server.settings.Load()
	edited.serverTLS = edited.serverTLS.Clone()
	edited.serverTLS.GetConfigForClient = func(*tls.ClientHelloInfo) (*tls.Config, error) {
		handshakeCount.Add(1)
		return nil, nil
	}
	f.server.settings.Store(&edited)
	f.server.cpuSlots.handshakes <- struct{}{}
	for range testConnectionLimit - 1 {
		conn := f.dial()
		if err := tls.Client(writeOnlyConn{conn}, clientTLS).Handshake(); !errors.Is(err, io.EOF) {
			t.Errorf("expected the error %v, got %v", io.EOF, err)
		}
		// The first one is still open at its accept.
		waitUntil(t, "the server accepts a connection", func() bool { return f.server.listener.openCount.Load() > 0 })
		requireNoError(t, conn.Close())
	}
	<-f.server.cpuSlots.handshakes
	requireNoError(t, tls.Client(f.dial(), clientTLS).Handshake())
	waitUntil(t, "only the waiting client is left", func() bool { return f.server.listener.openCount.Load() == 1 })
	expectEqual(t, "computed handshakes", 1, handshakeCount.Load())
}

func (f *fixture) getBacklog() (backlog int) {
	raw, err := f.server.listener.SyscallConn()
	requireNoError(f.t, err)
	requireNoError(f.t, raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		requireNoError(f.t, err)
		backlog = int(info.Sacked) // A listener reports it in this field.
	}))
	return backlog
}

func TestAcceptQueueIsShortOnlyWhileHandshakesAreSlow(t *testing.T) {
	const connectionCount = 50
	const dialTimeout = 10 * time.Second // A dial blocks while the accept queue is full.
	f := newFixture(t, respondWithCommit)
	getOpenCount := f.raiseConnectionLimit()
	f.enableTLS()
	initialBacklog, cpuSlots := f.getBacklog(), f.server.cpuSlots.handshakes
	cpuSlots <- struct{}{}
	releaseSlot := sync.OnceFunc(func() { <-cpuSlots })
	defer releaseSlot() // After a failure, the server could otherwise not stop.
	for i, dialCount := 0, int64(0); i < connectionCount && f.getBacklog() != minBacklog; i++ {
		for ; dialCount < getOpenCount()+connectionCount; dialCount++ {
			conn, err := net.DialTimeout("tcp", f.address, dialTimeout)
			if err != nil {
				t.Fatalf("dial %d failed with a backlog of %d, expected a backlog of %d or %d: %v", dialCount, f.getBacklog(), initialBacklog, minBacklog, err)
			}
			t.Cleanup(func() { _ = conn.Close() })
		}
		<-cpuSlots // One handshake starts, or the whole queue if this goroutine is descheduled here.
		cpuSlots <- struct{}{}
		time.Sleep(acceptWindow)
	}
	expectEqual(t, "backlog", minBacklog, f.getBacklog())
	releaseSlot()
	waitUntil(t, "the backlog is restored", func() bool { return f.getBacklog() == initialBacklog })
}

func TestBacklogShrinksOnlyOnceClientsLeave(t *testing.T) {
	for _, c := range []struct {
		delay                               time.Duration
		abandonedPercent, halfClosedPercent int
		shouldShrink                        bool
	}{
		{300 * time.Millisecond, 0, 0, false},
		{300 * time.Millisecond, 1, 1, false},
		{300 * time.Millisecond, 20, 0, true},
		{300 * time.Millisecond, 0, 20, true},
		{450 * time.Millisecond, 0, 0, true},
	} {
		controller, now := backlogController{backlog: maxBacklog}, time.Now()
		for i := range 1000 {
			now = now.Add(time.Millisecond)
			controller.observeAccept(now, c.delay, i%100 >= c.abandonedPercent)
			if 99-i%100 < c.halfClosedPercent {
				controller.observeClose(c.delay)
			}
			controller.updateBacklog(now, false)
		}
		if hasShrunk := controller.backlog < maxBacklog; hasShrunk != c.shouldShrink {
			t.Errorf("with %+v, the backlog is %d", c, controller.backlog)
		}
	}
}

// Clients arrive ten times as fast as they are served, and leave after 500 ms. The time is virtual.
func TestBacklogKeepsAcceptDelayBelowClientTimeout(t *testing.T) {
	const clientTimeout, kernelLimit = 500 * time.Millisecond, 4096
	for _, serviceTime := range []time.Duration{50 * time.Microsecond, 500 * time.Microsecond, 10 * time.Millisecond} {
		controller, start := backlogController{backlog: maxBacklog}, time.Now()
		var queue []time.Time
		var maxDelay time.Duration
		for now, arrival := start, start; now.Sub(start) < 10*time.Second; {
			for ; !arrival.After(now); arrival = arrival.Add(serviceTime / 10) {
				if len(queue) < min(controller.backlog, kernelLimit) {
					queue = append(queue, arrival)
				}
			}
			if len(queue) == 0 {
				now = arrival
				continue
			}
			delay := now.Sub(queue[0])
			queue = queue[1:]
			controller.observeAccept(now, delay, delay < clientTimeout)
			if delay < clientTimeout {
				now = now.Add(serviceTime)
			}
			controller.updateBacklog(now, false)
			if now.Sub(start) > 1500*time.Millisecond {
				maxDelay = max(maxDelay, delay)
			}
		}
		if maxDelay > clientTimeout/2 {
			t.Errorf("with a service time of %v, a connection waited %v, expected at most %v", serviceTime, maxDelay, clientTimeout/2)
		}
	}
}

// raiseConnectionLimit returns a function that counts the open connections.
func (f *fixture) raiseConnectionLimit() func() int64 {
	const increment = 1000
	f.server.listener.openCount.Add(-increment)
	f.t.Cleanup(func() { f.server.listener.openCount.Add(increment) })
	return func() int64 { return f.server.listener.openCount.Load() + increment }
}

// dialInBackground does not block on a full accept queue. The connections stay open until the test ends.
func (f *fixture) dialInBackground(count int) {
	ctx := f.t.Context()
	go func() {
		for range count {
			if conn, err := new(net.Dialer).DialContext(ctx, "tcp", f.address); err == nil {
				context.AfterFunc(ctx, func() { _ = conn.Close() })
			}
		}
	}()
}

func TestEvictedConnectionsOfBlockedLoopsStayBounded(t *testing.T) {
	f := newDivertedFixture(t)
	const adoptedCount = 100
	f.server.listener.openCount.Add(testConnectionLimit - adoptedCount) // That many reach the limit.
	defer f.server.listener.openCount.Add(adoptedCount - testConnectionLimit)
	for range adoptedCount {
		_, err := f.exchangeRaw(f.dial(), "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n")
		requireNoError(t, err)
	}
	resumeLoops := f.pauseLoops()
	f.dialInBackground(adoptedCount)
	refusedCount := &f.server.listener.refusedCount
	waitUntil(t, "the listener waits for the Loops", func() bool { return refusedCount.Load() > maxEvictionCount })
	time.Sleep(100 * time.Millisecond)
	expectEqual(t, "accepted connections above the limit", maxEvictionCount+1, refusedCount.Load())
	resumeLoops()
	waitUntil(t, "the listener continues", func() bool { return refusedCount.Load() == adoptedCount })
}

func TestLoopReadsEstablishedConnectionBeforeAdoptingStorm(t *testing.T) {
	const stormSize = 8 * maxAdoptionCount
	f := &divertedFixture{fixture: newFixture(t, respondWithCommit)}
	countConnections := f.raiseConnectionLimit()
	w := f.server.workers[0]
	f.server.workers[1].assignedCount.Add(1 << 30) // One Loop gets all connections.
	established := f.dial()
	request := formatRawRequest(checkoutTarget, f.tokens.Admin[0], len(testCart), testCart)
	_, err := f.exchangeRaw(established, request)
	requireNoError(t, err)
	adoptedCounts := make(chan int, 1)
	w.loop.Call(func() {
		c, isRecorded := w.connections[0], false
		activeAt := c.activeAt
		w.loop.AddFlusher(func(time.Time) time.Time {
			if !isRecorded && c.activeAt.After(activeAt) {
				isRecorded = true
				adoptedCounts <- len(w.connections)
			}
			return time.Time{}
		})
	})
	resumeLoops := f.pauseLoops()
	f.dialInBackground(stormSize)
	waitUntil(t, "the listener accepts", func() bool { return countConnections() > maxAdoptionCount })
	time.Sleep(300 * time.Millisecond) // An unbounded one would accept the rest.
	_, err = io.WriteString(established, request)
	resumeLoops()
	requireNoError(t, err)
	if count := <-adoptedCounts; count > stormSize/2 {
		t.Errorf("the Loop adopted %d of %d connections before it read an established one", count, stormSize)
	}
}
