package node

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
)

func TestListenAddressesAreValidated(t *testing.T) {
	const public, loopback = "order-1.example:7200", "127.0.0.1:7200"
	for _, test := range []struct {
		addresses            ListenAddresses
		advertised, expected string
	}{
		{ListenAddresses{}, loopback, "<nil>"},
		{ListenAddresses{Peer: ":1", API: "[::]:2"}, public, "<nil>"},
		{ListenAddresses{Peer: "0.0.0.0:1", API: "localhost:2"}, loopback, "<nil>"},
		{ListenAddresses{API: "127.0.0.1:2"}, public, "<nil>"},
		{ListenAddresses{API: ":2"}, loopback, "has no TLS"},
		{ListenAddresses{Peer: "7100"}, public, `peer listen address "7100"`},
		{ListenAddresses{Peer: ":0"}, public, `peer listen address ":0"`},
		{ListenAddresses{API: "host.example:2"}, public, `API listen address "host.example:2"`},
	} {
		if err := test.addresses.validate(new(config.Config), config.Node{APIAddress: test.advertised}); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("validate returned %v for %+v, expected %s", err, test, test.expected)
		}
	}
}
