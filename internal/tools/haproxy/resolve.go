package haproxy

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
)

// lookupTimeout lets a second name server answer after a silent first one.
const lookupTimeout = 8 * time.Second

// Resolver is the part of net.Resolver that Generate uses.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// listAddressMethods returns the argument of init-addr for each of members.
//
// HAProxy resolves a name only when it starts. If that fails, it uses the address that the name has now. A name that has none,
// as that of a failed node may not, must not prevent the start. But if no member has one, a proxy that started could have no server for ever.
func listAddressMethods(resolver Resolver, members []config.Node) []string {
	ctx, cancel := context.WithTimeout(context.Background(), lookupTimeout)
	defer cancel()
	addresses := make([]netip.Addr, len(members))
	hasLiteral := false
	var lookups sync.WaitGroup
	for i, member := range members {
		host, _, _ := net.SplitHostPort(member.APIAddress)
		if _, err := netip.ParseAddr(host); err == nil {
			hasLiteral = true
		} else if resolver != nil {
			lookups.Go(func() {
				if found, _ := resolver.LookupNetIP(ctx, "ip", host); len(found) > 0 {
					addresses[i] = found[0].Unmap().WithZone("")
				}
			})
		}
	}
	lookups.Wait()
	hasAddress, methods := hasLiteral || slices.ContainsFunc(addresses, netip.Addr.IsValid), make([]string, len(members))
	for i, address := range addresses {
		switch methods[i] = "libc"; {
		case address.IsValid():
			methods[i] += "," + address.String()
		case hasAddress:
			methods[i] += ",none"
		}
	}
	return methods
}
