package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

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

func TestHintOfEarlierTermDoesNotDeposeLeader(t *testing.T) {
	var hint, lastMember atomic.Value
	lastMember.Store("original")
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_, _ = fmt.Fprintf(w, `{"slot_count":1,"hash":"crc32-ieee","groups":[{"kind":"order","end_slot":1,"api_addresses":[%q,"old","new",%q],%s}]}`,
			r.Host, lastMember.Load(), hint.Load())
	}))
	defer server.Close()
	c, err := New(Config{Endpoints: []string{server.URL}, AttemptTimeout: 10 * termLifetime})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	hint.Store(`"leader_api_address":"old","term":2`)
	table := c.buildRouteTable(c.fetchRouting(c.endpoints[0], fullRoutingPath), c.endpoints[0])
	group := table.groups[0]
	requireLeader := func(leader string, term int, expected string) {
		t.Helper()
		hint.Store(fmt.Sprintf(`"leader_api_address":%q,"term":%d`, leader, term))
		if c.refreshRoutes(table, c.endpoints[0], hostedRoutingPath); group.leader.Load().address != expected {
			t.Fatalf("after the hint %s, the leader is %s, expected %s", hint.Load(), group.leader.Load().address, expected)
		}
	}
	requireLeader("new", 3, "new")
	group.termAt = group.termAt.Add(100 * termLifetime) // A slow machine must not expire the term.
	requireLeader("old", 2, "new")
	requireLeader("old", 0, "new")
	lastMember.Store("replacement")
	requireLeader("old", 2, "new")
	requireLeader("replacement", 3, "replacement")
	lastMember.Store("original")
	requireLeader("new", 2, "new") // The known leader is no longer a member.
	group.termAt = group.termAt.Add(-101 * termLifetime)
	requireLeader("old", 1, "old")
}
