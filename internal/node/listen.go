package node

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"

	"heathmoor.example/checkoutdb/internal/config"
)

// ListenAddresses replace the addresses that a node binds, where NAT or a port mapping forwards its advertised ones.
// An empty field means the advertised address.
type ListenAddresses struct{ Peer, API string }

// validate refuses an API address that would expose the tokens to a network without the operator's consent.
func (a ListenAddresses) validate(clusterConfig *config.Config, self config.Node) error {
	for _, field := range [][2]string{{"peer", a.Peer}, {"API", a.API}} {
		if field[1] != "" && !isValidListenAddress(field[1]) {
			return fmt.Errorf("the %s listen address %q must be [HOST]:PORT, with an IP address or localhost and a port from 1 to 65535", field[0], field[1])
		}
	}
	bound := self
	bound.APIAddress = a.API
	if a.API != "" && clusterConfig.UsesAPITLS(bound) && !clusterConfig.UsesAPITLS(self) {
		return fmt.Errorf("the API listen address %q is not loopback, but api_address %q is, and so has no TLS; "+
			"advertise another address, or set api_tls = false in %s", a.API, self.APIAddress, config.FileName)
	}
	return nil
}

func isValidListenAddress(address string) bool {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	_, hostErr := netip.ParseAddr(host)
	return splitErr == nil && portErr == nil && port > 0 && (hostErr == nil || host == "" || host == "localhost")
}
