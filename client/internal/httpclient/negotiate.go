package httpclient

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

const (
	// Each dial that times out doubles the timeouts of the next. That of the TCP connect doubles only once, because the
	// backoff of a longer series of SYN segments would delay the recovery from a partition.
	maxConnectDoublingCount, maxHandshakeDoublingCount = 1, 3
	// handshakeRoundTripCount covers TLS 1.2 or a long certificate chain, and the HTTP/2 prefaces.
	handshakeRoundTripCount = 4
)

// negotiate opens a connection. multiplexed is nil if its protocol is HTTP/1.1. Each address gets its own timeouts.
func (h *Host) negotiate(isHTTP1 bool) (socket net.Conn, multiplexed *http2Connection, err error) {
	hostName, port, err := net.SplitHostPort(h.address)
	if err != nil {
		return nil, nil, err
	}
	// The resolver has its own timeouts, and would never reach its second name server if every lookup were cancelled early.
	addresses, err := net.DefaultResolver.LookupHost(h.lifetime, hostName)
	h.sortAddresses(addresses)
	for _, address := range addresses {
		socket, multiplexed, err = h.negotiateAt(hostName, net.JoinHostPort(address, port), isHTTP1)
		h.recordDial(address, err)
		if err == nil {
			break
		}
	}
	return socket, multiplexed, err
}

// sortAddresses moves the failed addresses to the end, and forgets those that the name no longer has.
func (h *Host) sortAddresses(addresses []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAddresses = slices.DeleteFunc(h.failedAddresses, func(address string) bool { return !slices.Contains(addresses, address) })
	slices.SortStableFunc(addresses, func(a, b string) int {
		return cmp.Compare(slices.Index(h.failedAddresses, a), slices.Index(h.failedAddresses, b))
	})
}

func (h *Host) recordDial(address string, err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.unmarkAddress(address)
		h.connectedAddress, h.dialTimeoutCount = address, 0
		return
	}
	h.markAddressFailed(address)
	if os.IsTimeout(err) {
		h.dialTimeoutCount++
	}
}

// markAddressFailed and unmarkAddress require the mutex.
func (h *Host) markAddressFailed(address string) {
	h.unmarkAddress(address)
	h.failedAddresses = append(h.failedAddresses, address)
}

func (h *Host) unmarkAddress(address string) {
	h.failedAddresses = slices.DeleteFunc(h.failedAddresses, func(failed string) bool { return failed == address })
}

func (h *Host) getDialTimeouts() (connectTimeout, handshakeTimeout time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.pool.DialTimeout << min(h.dialTimeoutCount, maxConnectDoublingCount), h.pool.DialTimeout << min(h.dialTimeoutCount, maxHandshakeDoublingCount)
}

func (h *Host) negotiateAt(hostName, address string, isHTTP1 bool) (net.Conn, *http2Connection, error) {
	connectTimeout, handshakeTimeout := h.getDialTimeouts()
	start := time.Now()
	ctx, cancel := context.WithTimeoutCause(h.lifetime, connectTimeout, os.ErrDeadlineExceeded)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, nil, describeDialError(ctx, err)
	}
	return h.performHandshakes(socket, hostName, address, isHTTP1, handshakeTimeout+handshakeRoundTripCount*time.Since(start))
}

// describeDialError keeps the end of ctx from looking like the end of a caller's context.
func describeDialError(ctx context.Context, err error) error {
	if deadline, _ := ctx.Deadline(); !time.Now().Before(deadline) {
		return &net.OpError{Op: "dial", Net: "tcp", Err: os.ErrDeadlineExceeded}
	}
	return err
}

func (h *Host) performHandshakes(tcpSocket net.Conn, hostName, address string, isHTTP1 bool, timeout time.Duration) (net.Conn, *http2Connection, error) {
	ctx, cancel := context.WithTimeoutCause(h.lifetime, timeout, os.ErrDeadlineExceeded)
	defer cancel()
	socket, err := h.secureSocket(ctx, tcpSocket, hostName, isHTTP1)
	if err != nil {
		closeSocket(tcpSocket)
		return nil, nil, describeDialError(ctx, err)
	}
	if peer, isTCP := socket.RemoteAddr().(*net.TCPAddr); isTCP && peer.IP.IsLoopback() {
		h.HasLoopbackPeer.Store(true)
	}
	tlsSocket, isTLS := socket.(*tls.Conn)
	if isHTTP1 || isTLS && tlsSocket.ConnectionState().NegotiatedProtocol != http2.NextProtoTLS {
		return socket, nil, nil
	}
	// A proxy that ignores the preface is as silent as a paused node, but answers HTTP/1.1 meanwhile.
	var answersHTTP1 atomic.Bool
	if !isTLS {
		defer time.AfterFunc(h.pool.DialTimeout/4, func() { answersHTTP1.Store(h.probeHTTP1(ctx, address)) }).Stop()
	}
	stopTimeout := context.AfterFunc(ctx, func() { closeSocket(socket) })
	multiplexed := newHTTP2Connection(h, socket)
	err = multiplexed.exchangePrefaces()
	switch isInTime := stopTimeout(); {
	case isInTime && err == nil:
		return socket, multiplexed, nil
	case !isInTime && !answersHTTP1.Load():
		return socket, nil, context.Cause(ctx)
	}
	closeSocket(socket)
	if isTLS {
		return socket, nil, err
	}
	// Plain HTTP has no negotiation: an HTTP/1.1 server answers the preface with an error, closes the connection or ignores it.
	return h.negotiateAt(hostName, address, true)
}

func (h *Host) probeHTTP1(ctx context.Context, address string) bool {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return false
	}
	context.AfterFunc(ctx, func() { closeSocket(socket) })
	_, _ = fmt.Fprintf(socket, "GET /healthz HTTP/1.1\r\nHost: %s\r\n\r\n", h.address) // A failed write fails the read too.
	_, err = http.ReadResponse(bufio.NewReader(socket), nil)                           //nolint:bodyclose // The socket is closed instead.
	return err == nil
}

// secureSocket performs the TLS handshake if the scheme has one.
func (h *Host) secureSocket(ctx context.Context, socket net.Conn, hostName string, isHTTP1 bool) (net.Conn, error) {
	if h.scheme == "http" {
		return socket, nil
	}
	config := cmp.Or(h.pool.TLS.Clone(), new(tls.Config))
	config.ServerName = cmp.Or(config.ServerName, hostName)
	config.NextProtos = []string{http2.NextProtoTLS, "http/1.1"}
	if isHTTP1 {
		config.NextProtos = config.NextProtos[1:]
	}
	config.ClientSessionCache = cmp.Or(config.ClientSessionCache, h.sessionCache)
	config.DynamicRecordSizingDisabled = true // Each record is a write of its own.
	tlsSocket := tls.Client(socket, config)
	return tlsSocket, tlsSocket.HandshakeContext(ctx)
}
