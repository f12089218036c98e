package httpclient

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"
)

// resolutionInterval is how often a host with a connection resolves its name again.
const resolutionInterval = 5 * time.Second

var errAddressChanged = fmt.Errorf("%w: the host name no longer has the connection's address", ErrNotSent)

// resolutionState is guarded by the host's mutex.
type resolutionState struct {
	// trackedName is empty unless TrackName has found a name.
	trackedName string
	// isResolving is set from the scheduling of a lookup until its end.
	isResolving bool
}

// TrackName ends the connections to addresses that the host's name no longer has, once their exchanges have finished.
// A busy connection would otherwise stay at the old address for ever, and an idle one would take the next call there.
func (h *Host) TrackName() {
	name, _, _ := net.SplitHostPort(h.address)
	if _, err := netip.ParseAddr(name); err != nil {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.trackedName = name
		h.scheduleResolution()
	}
}

// scheduleResolution requires the mutex.
func (h *Host) scheduleResolution() {
	if name := h.trackedName; name != "" && !h.isResolving && h.countConnections() > 0 && h.lifetime.Err() == nil {
		h.isResolving = true
		time.AfterFunc(resolutionInterval, func() { h.drainOutdatedConnections(name) })
	}
}

// drainOutdatedConnections keeps all connections if the lookup fails.
func (h *Host) drainOutdatedConnections(name string) {
	addresses, err := net.DefaultResolver.LookupIPAddr(h.lifetime, name)
	isOutdated := func(socket net.Conn) bool {
		peer, isTCP := socket.RemoteAddr().(*net.TCPAddr)
		return err == nil && isTCP && !slices.ContainsFunc(addresses, func(address net.IPAddr) bool { return address.IP.Equal(peer.IP) })
	}
	h.mutex.Lock()
	h.isResolving = false
	h.scheduleResolution()
	for _, c := range h.http1Connections {
		c.isDraining = isOutdated(c.socket)
	}
	h.idle = slices.DeleteFunc(h.idle, func(c *http1Connection) bool {
		if c.isDraining {
			closeSocket(c.socket)
		}
		return c.isDraining
	})
	connections := *h.accepting.Load()
	h.mutex.Unlock()
	for _, c := range connections {
		if isOutdated(c.socket) {
			c.drain(maxStreamID, errAddressChanged)
		}
	}
}
