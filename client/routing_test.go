package client

import "testing"

// The test builds the table only, and connects to nothing.
func TestLoopbackEndpointImpliesNoPlainTextToOtherHosts(t *testing.T) {
	routing := &Routing{SlotCount: 1, Hash: "crc32-ieee"}
	for _, test := range []struct{ endpoint, address, expected string }{
		{"http://127.0.0.1:7101", "order-1.example:7200", "https"},
		{"http://localhost:7101", "192.0.2.1:7200", "https"},
		{"http://[::1]:7101", "127.0.0.1:7103", "http"},
		{"http://order-2.example:7200", "order-1.example:7200", "http"},
		{"https://order-2.example:7200", "order-1.example:7200", "https"},
	} {
		c, err := New(Config{Endpoints: []string{test.endpoint}})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(c.Close)
		routing.Groups = []GroupRoute{{Kind: "order", EndSlot: 1, APIAddresses: []string{test.address}}}
		if actual := c.buildRouteTable(routing, c.endpoints[0]).groups[0].leader.Load().scheme; actual != test.expected {
			t.Errorf("a client of %s uses %s for %s, expected %s", test.endpoint, actual, test.address, test.expected)
		}
	}
}
