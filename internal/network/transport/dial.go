package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

const (
	// TCP connection attempts overlap, because the kernel retransmits a lost SYN only after a second.
	dialInterval = 70 * time.Millisecond
	// dialIntervalPerPeer limits a node to about 1,000 attempts a second when many peers are unreachable.
	dialIntervalPerPeer = time.Millisecond
	shortDialTimeout    = 300 * time.Millisecond
	// Every longDialPeriod-th attempt gets longDialTimeout, for slow paths and slow name resolution.
	longDialPeriod  = 16
	longDialTimeout = 5 * time.Second
	// recoveryDelay lets a peer that has just resumed answer on the old connection before it is replaced.
	recoveryDelay = 10 * time.Millisecond
	// handshakeOverlapDelay, doubled for each handshake in progress, is the wait before another one starts.
	handshakeOverlapDelay = 3 * time.Second
	maxHandshakeBackoff   = 2 * time.Second
)

// dialState paces connection attempts. TCP connects are cheap and frequent; TLS handshakes are not.
type dialState struct {
	nextDialTime, nextHandshakeTime time.Duration
	// lastConnectTime is when the peer's kernel last accepted or refused a connection.
	lastConnectTime time.Duration
	attemptCount    int
	// handshakeCount is the number of outgoing handshakes in progress.
	handshakeCount, handshakeFailureCount int
}

func (p *peer) dialIfDueLocked(now time.Duration) {
	t := p.transport
	if now < p.nextDialTime || now < p.nextHandshakeTime {
		return
	}
	p.nextDialTime = now + max(dialInterval, p.getRepairInterval(), time.Duration(t.monitor.dialingPeerCount.Load())*dialIntervalPerPeer)
	timeout := shortDialTimeout
	if p.attemptCount%longDialPeriod == 0 {
		timeout = longDialTimeout
	}
	p.attemptCount++
	address, previous := p.address, p.connection
	t.startGoroutine(func() { p.dialConnection(address, timeout, previous) })
}

func (t *Transport) dialSocket(ctx context.Context, address string, timeout time.Duration) (*socket, error) {
	dialer := net.Dialer{Timeout: timeout, KeepAlive: -1}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.registerSocket(conn)
}

// dialConnection makes one attempt to replace previous, which is nil if there is no connection.
func (p *peer) dialConnection(address string, timeout time.Duration, previous *connection) {
	t := p.transport
	s, err := t.dialSocket(t.ctx, address, timeout)
	if errors.Is(err, syscall.ECONNREFUSED) {
		p.handleRefusal(address, previous, err)
	}
	if err != nil {
		return
	}
	if previous != nil {
		time.Sleep(recoveryDelay)
	}
	generation, ok := p.beginHandshake(address)
	if !ok {
		_ = s.Close()
		return
	}
	established, err := t.performClientHandshake(t.ctx, s, p.id, hello{Destination: p.id, Sequence: generation})
	if err == nil {
		p.addConnection(p.newConnection(established, generation, true))
	} else if t.ctx.Err() == nil {
		t.options.Logger.Warn("peer handshake failed", "peer", p.name, "address", address, "error", err)
	}
	p.endHandshake(err)
}

func (p *peer) handleRefusal(address string, previous *connection, cause error) {
	p.mutex.Lock()
	isDown := false
	// The refusal is stale if a connection was established in the meantime.
	if address == p.address && (p.connection == nil || p.connection == previous) {
		p.lastConnectTime = p.transport.readClock()
		p.handshakeFailureCount = 0
		isDown = p.markDownLocked()
		if p.connection != nil {
			p.retireLocked(p.connection)
		}
	}
	p.mutex.Unlock()
	if isDown {
		p.reportDown(cause)
	}
}

// beginHandshake returns the new connection's generation, or false if no handshake is needed any more.
func (p *peer) beginHandshake(address string) (generation uint64, ok bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := p.transport.readClock()
	p.lastConnectTime = now
	if address != p.address || now < p.nextHandshakeTime || !p.needsConnectionLocked(now) {
		return 0, false
	}
	p.nextHandshakeTime = now + handshakeOverlapDelay<<p.handshakeCount
	p.handshakeCount++
	p.generation++
	return p.generation, true
}

func (p *peer) endHandshake(err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.handshakeCount--
	if err == nil {
		p.nextDialTime, p.nextHandshakeTime = 0, 0
	} else if p.handshakeCount == 0 {
		backoff := min(dialInterval<<min(p.handshakeFailureCount, 8), maxHandshakeBackoff)
		p.nextHandshakeTime = p.transport.readClock() + backoff
		p.handshakeFailureCount++
	}
}
