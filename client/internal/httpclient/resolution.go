package httpclient

import (
	"errors"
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

func getPeerAddress(socket net.Conn) netip.Addr {
	peer, _ := socket.RemoteAddr().(*net.TCPAddr)
	return peer.AddrPort().Addr().Unmap().WithZone("")
}

// listPeerAddresses returns each address that has a connection once.
func (h *Host) listPeerAddresses() (addresses []netip.Addr) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range h.http1Connections {
		addresses = append(addresses, getPeerAddress(c.socket))
	}
	for _, c := range *h.accepting.Load() {
		addresses = append(addresses, getPeerAddress(c.socket))
	}
	slices.SortFunc(addresses, netip.Addr.Compare)
	return slices.Compact(addresses)
}

// listOutdatedAddresses omits the addresses whose lookup fails.
func (h *Host) listOutdatedAddresses(name string) []netip.Addr {
	current, err := net.DefaultResolver.LookupIP(h.lifetime, "ip", name)
	if err != nil {
		return nil
	}
	return slices.DeleteFunc(h.listPeerAddresses(), func(peer netip.Addr) bool {
		// A resolver reports no error if only one family's query fails, so an absent family needs its own lookup.
		if !slices.ContainsFunc(current, func(address net.IP) bool { return (address.To4() != nil) == peer.Is4() }) {
			network := "ip6"
			if peer.Is4() {
				network = "ip4"
			}
			addresses, err := net.DefaultResolver.LookupIP(h.lifetime, network, name)
			if dnsError, isDNSError := errors.AsType[*net.DNSError](err); isDNSError && !dnsError.IsNotFound {
				return true
			}
			current = append(current, addresses...)
		}
		return slices.ContainsFunc(current, net.IP(peer.AsSlice()).Equal)
	})
}

func (h *Host) drainOutdatedConnections(name string) {
	outdated := h.listOutdatedAddresses(name)
	h.mutex.Lock()
	h.isResolving = false
	h.scheduleResolution()
	h.mutex.Unlock()
	h.drainConnections(func(socket net.Conn) bool { return slices.Contains(outdated, getPeerAddress(socket)) }, errAddressChanged)
}

// drainConnections fails the exchanges that are queued at the outdated connections with err.
func (h *Host) drainConnections(isOutdated func(net.Conn) bool, err error) {
	h.mutex.Lock()
	for _, c := range h.http1Connections {
		c.isDraining = c.isDraining || isOutdated(c.socket)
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
			c.drain(maxStreamID, err)
		}
	}
}
