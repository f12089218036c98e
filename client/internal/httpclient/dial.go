package httpclient

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http/httptrace"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/net/http2"
)

const (
	// http1Lifetime is how long a server that did not accept HTTP/2 is not offered it again.
	http1Lifetime = time.Minute
	// maxHTTP1Dials limits the dials in progress, whose handshakes delay the responses that would free connections.
	maxHTTP1Dials = 8
)

// dialState is guarded by the host's mutex.
type dialState struct {
	dialCount int
	// dialSilence is how long the host has been dialing without having a connection, counted in sweeps.
	dialSilence time.Duration
	http1Until  time.Duration
	// nextExtraDialAt delays a further HTTP/2 connection after a failed dial.
	nextExtraDialAt time.Duration
}

// dialForWaiting opens connections for the waiting exchanges. The caller holds the mutex.
func (h *Host) dialForWaiting() {
	isHTTP1, maxDials := h.pool.DisableHTTP2 || Now() < h.http1Until, 1
	if isHTTP1 {
		maxDials = maxHTTP1Dials
	}
	for range min(len(h.waiting), maxDials) - h.dialCount {
		h.startDial(isHTTP1)
	}
}

func (h *Host) addHTTP2Connection() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.dialCount == 0 && len(*h.accepting.Load()) < maxHTTP2Connections && Now() >= max(h.nextExtraDialAt, h.http1Until) {
		h.startDial(false)
	}
}

func (h *Host) countConnections() int { return len(h.http1Connections) + len(h.http2Connections) }

// startDial does nothing at the pool's limit. The caller holds the mutex.
func (h *Host) startDial(isHTTP1 bool) {
	if h.pool.connectionCount.Load() >= int64(h.pool.MaxConnections) {
		h.pool.evictUntil.Store(int64(Now() + SweepInterval))
		if h.dialCount+h.countConnections() > 0 {
			return
		}
	}
	h.dialCount++
	h.pool.connectionCount.Add(1)
	go func() {
		socket, multiplexed, err := h.negotiate(isHTTP1)
		h.finishDial(socket, multiplexed, err)
	}()
}

// withTimeoutAfterResolution starts the timeout at a dial's first connect. The resolver has its own timeouts, and would
// never reach its second name server if every lookup were cancelled early.
func withTimeoutAfterResolution(parent context.Context, timeout time.Duration) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(parent)
	startTimer := sync.OnceFunc(func() { time.AfterFunc(timeout, func() { cancel(os.ErrDeadlineExceeded) }) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{ConnectStart: func(_, _ string) { startTimer() }}), func() { cancel(nil) }
}

// negotiate opens a connection. multiplexed is nil if its protocol is HTTP/1.1.
func (h *Host) negotiate(isHTTP1 bool) (socket net.Conn, multiplexed *http2Connection, err error) {
	ctx, cancel := withTimeoutAfterResolution(h.lifetime, h.pool.DialTimeout)
	defer cancel()
	socket, err = h.openSocket(ctx, isHTTP1)
	if err != nil && ctx.Err() != nil {
		err = &net.OpError{Op: "dial", Net: "tcp", Err: context.Cause(ctx)}
	}
	if socket != nil {
		if peer, isTCP := socket.RemoteAddr().(*net.TCPAddr); isTCP && peer.IP.IsLoopback() {
			h.HasLoopbackPeer.Store(true)
		}
	}
	tlsSocket, isTLS := socket.(*tls.Conn)
	if err != nil || isHTTP1 || isTLS && tlsSocket.ConnectionState().NegotiatedProtocol != http2.NextProtoTLS {
		return socket, nil, err
	}
	stopTimeout := context.AfterFunc(ctx, func() { closeSocket(socket) })
	multiplexed = newHTTP2Connection(h, socket)
	err = multiplexed.exchangePrefaces()
	if !stopTimeout() {
		return socket, nil, context.Cause(ctx)
	}
	if err == nil {
		return socket, multiplexed, nil
	}
	closeSocket(socket)
	if isTLS {
		return socket, nil, err
	}
	// Plain HTTP has no negotiation: an HTTP/1.1 server answers the preface with an error, or closes the connection.
	return h.negotiate(true)
}

func (h *Host) openSocket(ctx context.Context, isHTTP1 bool) (net.Conn, error) {
	if h.scheme == "http" {
		return new(net.Dialer).DialContext(ctx, "tcp", h.address)
	}
	config := cmp.Or(h.pool.TLS.Clone(), new(tls.Config))
	config.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	if isHTTP1 {
		config.NextProtos = config.NextProtos[1:]
	}
	config.ClientSessionCache = cmp.Or(config.ClientSessionCache, h.sessionCache)
	config.DynamicRecordSizingDisabled = true // Each record is a write of its own.
	return (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", h.address)
}

func (h *Host) finishDial(socket net.Conn, multiplexed *http2Connection, err error) {
	var waiting []*Exchange
	h.mutex.Lock()
	h.dialCount--
	h.dialSilence = 0
	if err == nil && h.lifetime.Err() != nil {
		closeSocket(socket)
		err = net.ErrClosed
	}
	switch {
	case os.IsTimeout(err) && len(h.http1Connections) > 0: // The open connections still serve the waiting exchanges.
		h.pool.connectionCount.Add(-1)
	case err != nil:
		h.pool.connectionCount.Add(-1)
		h.http1Until, h.nextExtraDialAt = 0, Now()+h.pool.DialTimeout
		waiting = h.waiting
		h.setWaiting(nil)
	case multiplexed != nil:
		h.http2Connections = append(slices.Clip(h.http2Connections), multiplexed)
		h.accepting.Store(new(append(slices.Clip(*h.accepting.Load()), multiplexed)))
		h.closeIdleConnections(len(h.idle))
		waiting = h.waiting
		h.setWaiting(nil)
		go multiplexed.runReader()
		go multiplexed.runWriter()
	default:
		if Now() >= h.http1Until {
			h.http1Until = Now() + http1Lifetime
		}
		c := &http1Connection{host: h, socket: socket, index: len(h.http1Connections)}
		h.http1Connections = append(h.http1Connections, c)
		go c.runReader()
	}
	h.mutex.Unlock()
	for _, e := range waiting {
		if err != nil {
			e.fail(err)
		} else {
			h.dispatch(e)
		}
	}
}
