package transport

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// synRetryCount ends a connect within 7 s. A timeout of the dialer would also cancel a slow name resolution, on every attempt.
const synRetryCount = 2

// dialState paces connection attempts. TCP connects are cheap and overlap, because the kernel retransmits a lost SYN only
// after a second. TLS handshakes are not cheap, so only the first connect proceeds to one.
type dialState struct {
	// connectContext is that of the TCP connects in progress, or nil.
	connectContext                      context.Context
	cancelConnects                      context.CancelFunc
	nextHandshakeTime, handshakeBackoff time.Duration
	// handshakeCount is the number of outgoing handshakes in progress.
	handshakeCount int
	// sequence is the highest one that either side has given to a connection.
	sequence uint64
}

func (p *peer) startDial(now time.Duration) {
	if now < p.nextHandshakeTime {
		return
	}
	t := p.transport
	if p.connectContext == nil {
		p.connectContext, p.cancelConnects = context.WithCancel(t.ctx)
	}
	ctx, address := p.connectContext, p.address
	t.startGoroutine(func() { p.dialConnection(ctx, address, now) })
}

// abandonConnects also makes the results that have not yet reached the Loop stale.
func (p *peer) abandonConnects() {
	if p.connectContext != nil {
		p.cancelConnects()
		p.connectContext, p.cancelConnects = nil, nil
	}
}

func (p *peer) resetDials() {
	p.abandonConnects()
	p.nextHandshakeTime, p.handshakeBackoff = 0, 0
}

func limitSYNRetries(_, _ string, conn syscall.RawConn) error {
	var optionErr error
	err := conn.Control(func(descriptor uintptr) {
		optionErr = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_SYNCNT, synRetryCount)
	})
	return errors.Join(err, optionErr)
}

func (t *Transport) dialSocket(ctx context.Context, address string) (*socket, error) {
	dialer := net.Dialer{Control: limitSYNRetries, KeepAlive: -1}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return t.registerSocket(conn.(*net.TCPConn)), nil
}

// dialConnection makes one attempt, outside the Loop.
func (p *peer) dialConnection(ctx context.Context, address string, startTime time.Duration) {
	t := p.transport
	s, err := t.dialSocket(ctx, address)
	if err != nil {
		t.options.Loop.Post(func() { p.handleConnectError(ctx, err) })
		return
	}
	var sequence uint64
	t.options.Loop.Call(func() { sequence = p.beginHandshake(ctx, startTime) })
	if sequence == 0 {
		_ = s.Close()
		return
	}
	established, err := t.performClientHandshake(t.ctx, s, p.id, hello{Destination: p.id, Sequence: sequence})
	t.options.Loop.Call(func() {
		if err == nil {
			err = t.adoptSession(established, sequence, true)
		}
		p.endHandshake(err)
	})
	if err != nil && t.ctx.Err() == nil {
		t.options.Logger.Warn("peer handshake failed", "peer", p.name, "address", address, "error", err)
	}
}

func (p *peer) handleConnectError(ctx context.Context, err error) {
	if ctx.Err() != nil {
		return
	}
	now := p.transport.readClock()
	if p.handshakeCount == 0 {
		p.expireFrames(now)
	}
	if !errors.Is(err, syscall.ECONNREFUSED) {
		return
	}
	p.handshakeBackoff = 0
	if p.connection != nil {
		p.connection.retire()
	}
	p.markDown(err)
}

// beginHandshake returns the new connection's sequence, or 0 if no handshake is needed any more.
func (p *peer) beginHandshake(ctx context.Context, startTime time.Duration) uint64 {
	if ctx.Err() != nil {
		return 0
	}
	now := p.transport.readClock()
	p.abandonConnects()
	if !p.needsConnection() {
		return 0
	}
	if p.handshakeCount == 0 {
		p.expireFrames(startTime) // The backlog of an outage would delay the messages that end it.
	}
	p.nextHandshakeTime = now + p.getSlowPeerTimeout()<<p.handshakeCount
	p.handshakeCount++
	p.sequence++
	return p.sequence
}

func (p *peer) endHandshake(err error) {
	p.handshakeCount--
	if err == nil || p.handshakeCount > 0 {
		return
	}
	now := p.transport.readClock()
	p.handshakeBackoff = min(2*max(p.handshakeBackoff, p.getTimeout()), outageTimeout)
	p.nextHandshakeTime = now + p.handshakeBackoff
	if p.needsConnection() {
		p.expireFrames(now)
	}
}
