package httpclient

import (
	"fmt"
	"net"
	"os"
	"slices"
	"time"
)

const (
	// http1Lifetime is how long a server that did not accept HTTP/2 is not offered it again.
	http1Lifetime = time.Minute
	// maxHTTP1Dials limits the dials in progress, whose handshakes delay the responses that would free connections.
	maxHTTP1Dials = 8
)

var errReconnecting = fmt.Errorf("%w: the connection was replaced because all its requests failed", ErrNotSent)

// dialState is guarded by the host's mutex.
type dialState struct {
	// acquiredCount is the host's part of the pool's connectionCount.
	acquiredCount int
	dialCount     int
	// dialSilence is how long the host has been dialing without having a connection, counted in sweeps.
	dialSilence time.Duration
	http1Until  time.Duration
	// nextExtraDialAt delays a further HTTP/2 connection after a failed dial.
	nextExtraDialAt time.Duration
	// failedAddresses are the host name's IP addresses whose last dial failed, or that Reconnect has left.
	failedAddresses []string
	// connectedAddress is that of the last dial that succeeded, and dialTimeoutCount the number that have timed out since.
	connectedAddress string
	dialTimeoutCount int
}

// dialForWaiting opens connections for the waiting exchanges. The caller holds the mutex.
func (h *Host) dialForWaiting() {
	isHTTP1, maxDials := h.pool.DisableHTTP2 || Now() < h.http1Until, 1
	if isHTTP1 {
		maxDials = maxHTTP1Dials
	}
	if h.awaitsPing() && h.countSpareConnections() > 0 {
		maxDials = 0
	}
	for range min(len(h.waiting), maxDials) - h.dialCount {
		h.startDial(isHTTP1)
	}
	h.updateQueueRatio()
}

func (h *Host) addHTTP2Connection() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.dialCount == 0 && len(*h.accepting.Load()) < maxHTTP2Connections && Now() >= max(h.nextExtraDialAt, h.http1Until) {
		h.startDial(false)
	}
}

// Reconnect ends all connections once their exchanges have finished. The next dial prefers another address of the host's name.
func (h *Host) Reconnect() {
	h.mutex.Lock()
	h.markAddressFailed(h.connectedAddress)
	h.mutex.Unlock()
	h.drainConnections(func(net.Conn) bool { return true }, errReconnecting)
}

func (h *Host) countConnections() int { return len(h.http1Connections) + len(h.http2Connections) }

// startDial does nothing at the pool's limit. The caller holds the mutex.
func (h *Host) startDial(isHTTP1 bool) {
	if !h.acquireConnection() {
		return
	}
	h.dialCount++
	go func() {
		startedAt := Now()
		socket, multiplexed, err := h.negotiate(isHTTP1)
		if err == nil {
			h.dialDuration.Store(int64(Now() - startedAt))
		}
		h.finishDial(socket, multiplexed, err)
	}()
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
		h.releaseConnection()
	case err != nil:
		h.releaseConnection()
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
	h.scheduleResolution()
	if len(waiting) > 0 {
		h.handoverCount.Add(1)
		defer h.handoverCount.Add(-1)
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
