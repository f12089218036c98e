package client

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// These tests make no call, so they connect to nothing.
func newIdleClient(t *testing.T, endpoints ...string) *Client {
	c, err := New(Config{Endpoints: endpoints})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func newRouting(slotCount int, addresses ...string) *Routing {
	routing := &Routing{SlotCount: slotCount, Hash: "crc32-ieee"}
	for _, kind := range kindNames {
		routing.Groups = append(routing.Groups, GroupRoute{Group: kind, Kind: kind, EndSlot: slotCount, APIAddresses: addresses})
	}
	return routing
}

func TestReportedAddressesDoNotExposeTheToken(t *testing.T) {
	for _, test := range []struct{ endpoint, address, expected string }{
		{"http://127.0.0.1:7101", "order-1.example:7200", "https"},
		{"http://localhost:7101", "192.0.2.1:7200", "https"},
		{"http://[::1]:7101", "127.0.0.1:7103", "http"},
		{"http://order-2.example:7200", "order-1.example:7200", "http"},
		{"https://order-2.example:7200", "order-1.example:7200", "https"},
		{"http://proxy.example", "127.0.0.1:7103", "no route"},
	} {
		c, actual := newIdleClient(t, test.endpoint), "no route"
		c.adoptRouting(newRouting(1, test.address), c.endpoints[0], true)
		if table := c.routes.Load(); table != nil {
			actual = table.byName["order"].leader.Load().scheme
		}
		if actual != test.expected {
			t.Errorf("a client of %s uses %s for %s, expected %s", test.endpoint, actual, test.address, test.expected)
		}
	}
}

func TestHintOfEarlierTermDoesNotDeposeLeader(t *testing.T) {
	nodes := map[string]*node{}
	for _, address := range []string{"source", "old", "new", "original", "replacement"} {
		nodes[address] = &node{address: address}
	}
	var group replicaGroup
	for _, hint := range []struct {
		now                time.Duration
		lastMember, leader string
		term               uint64
		expected           string
	}{
		{0, "original", "old", 2, "old"},
		{0, "original", "new", 3, "new"},
		{0, "original", "old", 2, "new"},
		{0, "original", "old", 0, "new"},
		{0, "replacement", "old", 2, "new"},
		{0, "replacement", "replacement", 3, "replacement"},
		{0, "original", "new", 2, "new"}, // The known leader is no longer a member.
		{2 * termLifetime, "original", "old", 1, "old"},
	} {
		route := GroupRoute{APIAddresses: []string{"source", "old", "new", hint.lastMember}, LeaderAPIAddress: hint.leader, Term: hint.term}
		group.adoptRoute(hint.now, &route, []*node{nodes["source"], nodes["old"], nodes["new"], nodes[hint.lastMember]}, nodes["source"])
		if actual := group.leader.Load().address; actual != hint.expected {
			t.Fatalf("the leader is %s after the hint %+v", actual, hint)
		}
	}
}

func TestRoutesOfResizedClusterReplaceTheOldOnes(t *testing.T) {
	const address = "127.0.0.1:7101"
	c := newIdleClient(t, "http://"+address)
	c.adoptRouting(newRouting(1, address), c.endpoints[0], true)
	c.adoptRouting(newRouting(2, address), c.endpoints[0], false)
	if c.routes.Load() != nil {
		t.Fatal("the routes outlived a report of other slot ranges")
	}
	c.adoptRouting(newRouting(2, address), c.endpoints[0], true)
	if endSlot := c.routes.Load().byName["order"].endSlot; endSlot != 2 {
		t.Fatalf("the order group ends at slot %d, expected 2", endSlot)
	}
}

func TestSlowEndpointGetsOnlyTrialCalls(t *testing.T) {
	slow, fast := &node{host: new(httpclient.Host)}, &node{host: new(httpclient.Host)}
	c := &Client{endpoints: []*node{slow, fast}}
	countSelections := func() (count int) {
		for range 1000 {
			if c.selectEndpoint(nil) == slow {
				count++
			}
		}
		return count
	}
	fast.updateLatency(time.Second, httpclient.Activity{MeanLatency: 10 * time.Millisecond})
	slow.updateLatency(time.Second, httpclient.Activity{MeanLatency: 90 * time.Millisecond})
	if count := countSelections(); count != 0 {
		t.Errorf("the slow endpoint got %d calls, expected 0", count)
	}
	slow.updateLatency(2*time.Second, httpclient.Activity{})
	if count := countSelections(); count != 1 {
		t.Errorf("the slow endpoint got %d calls after a second, expected 1", count)
	}
	slow.updateLatency(2*time.Second, httpclient.Activity{MeanLatency: 15 * time.Millisecond})
	if count := countSelections(); count < 300 {
		t.Errorf("the recovered endpoint got %d of 1000 calls, expected half", count)
	}
}
