package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// fakeNode answers every request with its name, as the order ID, SKU or customer ID.
type fakeNode struct {
	*httptest.Server
	name string
	// A stalled node answers PING frames, but no request. A paused one writes nothing.
	isStalled, isPaused atomic.Bool
	// An overloaded one sheds every checkout but that with unansweredKey, and is too slow for a probe.
	isOverloaded atomic.Bool
}

const unansweredKey = "unanswered"

type pausableListener struct {
	net.Listener
	isPaused *atomic.Bool
}

func (l pausableListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	return pausableSocket{socket, l.isPaused}, err
}

type pausableSocket struct {
	net.Conn
	isPaused *atomic.Bool
}

func (s pausableSocket) Write(data []byte) (int, error) {
	waitWhileSet(s.isPaused)
	return s.Conn.Write(data)
}

func waitWhileSet(flag *atomic.Bool) {
	for flag.Load() {
		time.Sleep(5 * time.Millisecond)
	}
}

type fakeCluster struct {
	nodes   []*fakeNode
	routing atomic.Pointer[client.Routing]
	term    uint64
}

func startFakeCluster(t *testing.T, nodeCount int) *fakeCluster {
	cluster := new(fakeCluster)
	for i := range nodeCount {
		n := &fakeNode{name: fmt.Sprint("node-", i)}
		body := fmt.Sprintf(`{"order_id":%[1]q,"sku":%[1]q,"customer_id":%[1]q}`, n.name)
		n.Server = newUnstartedServer(t, func(w http.ResponseWriter, r *http.Request) {
			waitWhileSet(&n.isStalled)
			switch {
			case r.URL.Path == "/v1/routing":
				_ = json.NewEncoder(w).Encode(cluster.routing.Load())
			case n.isOverloaded.Load() && (r.URL.Path == "/readyz" || strings.Contains(r.Header.Get("Idempotency-Key"), unansweredKey)):
				<-r.Context().Done()
			case n.isOverloaded.Load():
				answerCheckouts(func(string) (int, string) { return http.StatusTooManyRequests, formatProblem("overloaded") })(w, r)
			case r.Method == http.MethodGet:
				_, _ = fmt.Fprint(w, body)
			default:
				answerCheckouts(func(string) (int, string) { return http.StatusCreated, body })(w, r)
			}
		})
		n.Listener = pausableListener{n.Listener, &n.isPaused}
		n.Start()
		t.Cleanup(n.resume)
		cluster.nodes = append(cluster.nodes, n)
	}
	return cluster
}

func (n *fakeNode) resume() {
	n.isStalled.Store(false)
	n.isPaused.Store(false)
}

// setRoutes gives each kind 70 groups. leaders are those of the order, inventory and payment groups, or one for all.
func (c *fakeCluster) setRoutes(members []*fakeNode, leaders ...*fakeNode) {
	const groupCount, slotCount = 70, 16384
	c.term++
	routing := client.Routing{SlotCount: slotCount, Hash: "crc32-ieee"}
	var addresses []string
	for _, member := range members {
		addresses = append(addresses, member.Listener.Addr().String())
	}
	for kindIndex, kind := range []string{"order", "inventory", "payment"} {
		for i := range groupCount {
			routing.Groups = append(routing.Groups, client.GroupRoute{
				Group: fmt.Sprint(kind, i), Kind: kind, FirstSlot: i * slotCount / groupCount, EndSlot: (i + 1) * slotCount / groupCount,
				LeaderAPIAddress: leaders[kindIndex%len(leaders)].Listener.Addr().String(), APIAddresses: addresses, Term: c.term,
			})
		}
	}
	c.routing.Store(&routing)
}

func getServingNode(t *testing.T, c *client.Client) string {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	order, err := c.Checkout(ctx, newCheckout("key"))
	if err != nil {
		t.Error(err)
		return ""
	}
	return order.OrderID
}

func waitForServingNode(t *testing.T, c *client.Client, expected *fakeNode) {
	t.Helper()
	for start := time.Now(); getServingNode(t, c) != expected.name; time.Sleep(time.Millisecond) {
		if t.Failed() || time.Since(start) > time.Minute {
			t.Fatalf("checkouts do not go to %s", expected.name)
		}
	}
}

func TestRequestsGoToTheLeaderOfTheirRow(t *testing.T) {
	cluster := startFakeCluster(t, 4)
	nodes := cluster.nodes
	cluster.setRoutes(nodes, nodes[:3]...)
	c := newClient(t, client.Config{Endpoints: []string{nodes[3].URL}, AttemptTimeout: time.Hour, DisableHTTP2: true})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	if actual := getServingNode(t, c); actual != nodes[0].name {
		t.Errorf("%s got the checkout, expected the order leader", actual)
	}
	if sku, err := c.GetSKU(t.Context(), "tent"); err != nil || sku.SKU != nodes[1].name {
		t.Errorf("got %+v and error %v, expected the inventory leader's answer", sku, err)
	}
	if charge, err := c.GetCharge(t.Context(), "1d37"); err != nil || charge.OrderID != nodes[2].name {
		t.Errorf("got %+v and error %v, expected the payment leader's answer", charge, err)
	}
	// The previous leader keeps answering, as it does after a leadership transfer.
	cluster.setRoutes(nodes, nodes[1])
	waitForServingNode(t, c, nodes[1])
}

// The attempt timeout is an hour, so only the detection of the fault can free a checkout.
func TestCheckoutsLeaveFaultyLeader(t *testing.T) {
	for _, test := range []struct {
		name                   string
		inject                 func(*fakeNode)
		isDeposed, isHTTP1Only bool
	}{
		{"paused", func(n *fakeNode) { n.isPaused.Store(true) }, false, false},
		{"paused and deposed, HTTP1", func(n *fakeNode) { n.isPaused.Store(true) }, true, true},
		{"cut off from its peers", func(n *fakeNode) { n.isStalled.Store(true) }, true, false},
	} {
		for _, batchSize := range []int{0, 1000} {
			t.Run(fmt.Sprintf("%s/batch size %d", test.name, batchSize), func(t *testing.T) {
				t.Parallel()
				cluster := startFakeCluster(t, 2)
				leader, follower := cluster.nodes[0], cluster.nodes[1]
				cluster.setRoutes(cluster.nodes, leader)
				c := newClient(t, client.Config{
					Endpoints: []string{follower.URL}, BatchSize: batchSize, BatchDelay: 20 * time.Millisecond,
					AttemptTimeout: time.Hour, RetryTimeout: time.Hour, DisableHTTP2: test.isHTTP1Only,
				})
				waitForServingNode(t, c, leader)
				test.inject(leader)
				if test.isDeposed {
					cluster.setRoutes(cluster.nodes, follower)
				}
				// Checkouts keep arriving, so some are queued for the faulty node when the client notices the fault.
				var checkouts sync.WaitGroup
				for range 300 {
					checkouts.Go(func() {
						if actual := getServingNode(t, c); actual != follower.name {
							t.Errorf("got the answer of %q, expected that of %s", actual, follower.name)
						}
					})
					time.Sleep(time.Millisecond)
				}
				checkouts.Wait()
				cluster.setRoutes(cluster.nodes, leader)
				leader.resume()
				waitForServingNode(t, c, leader)
			})
		}
	}
}

func TestUnroutedCallLeavesNodeThatOtherCallsFoundCutOff(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	old, successor := cluster.nodes[0], cluster.nodes[1]
	// The old node leads only the inventory groups, so a checkout there is not one at its leader.
	cluster.setRoutes(cluster.nodes, successor, old, successor)
	c := newClient(t, client.Config{Endpoints: []string{old.URL, successor.URL}, AttemptTimeout: time.Hour, RetryTimeout: time.Hour, DisableHTTP2: true})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	old.isStalled.Store(true)
	cluster.setRoutes(cluster.nodes, successor)
	var commitCount atomic.Int64
	c.Submit(&client.Submission{Request: newCheckout("key"), ExcludedEndpoint: successor.URL, OnReply: func(reply client.Reply) {
		if reply.StatusCode == http.StatusCreated && reply.FirstEndpoint == old.URL {
			commitCount.Add(1)
		}
	}})
	if _, err := c.GetSKU(t.Context(), "tent"); err != nil {
		t.Fatal(err)
	}
	waitForCount(t, &commitCount, 1)
}

func TestCallLeavesStalledFollowerWhileLeaderAnswers(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL, follower.URL}, AttemptTimeout: time.Hour, RetryTimeout: time.Hour})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	follower.isStalled.Store(true)
	var isCommitted atomic.Bool
	c.Submit(&client.Submission{Request: newCheckout("key"), ExcludedEndpoint: leader.URL, OnReply: func(reply client.Reply) {
		isCommitted.Store(reply.StatusCode == http.StatusCreated && reply.FirstEndpoint == follower.URL)
	}})
	for start := time.Now(); !isCommitted.Load(); time.Sleep(10 * time.Millisecond) {
		if getServingNode(t, c) == "" || time.Since(start) > time.Minute {
			t.Fatal("the checkout stays at the stalled follower")
		}
	}
}

func TestCallsUseFollowerWhileLeaderLacksConnections(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	leader := cluster.nodes[0]
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL}, AttemptTimeout: time.Hour, DisableHTTP2: true, MaxConnections: 4})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	leader.isStalled.Store(true)
	var commitCount atomic.Int64
	for range 100 {
		c.Submit(&client.Submission{Request: newCheckout("key"), OnReply: func(reply client.Reply) {
			if reply.StatusCode == http.StatusCreated {
				commitCount.Add(1)
			}
		}})
	}
	waitForCount(t, &commitCount, 40)
	leader.resume()
	waitForCount(t, &commitCount, 100)
}

func TestCallsMoveToNewLeaderOnlyAfterItIsConnected(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	old, successor := cluster.nodes[0], cluster.nodes[1]
	cluster.setRoutes(cluster.nodes, old)
	c := newClient(t, client.Config{Endpoints: []string{old.URL}, AttemptTimeout: time.Hour})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	successor.isPaused.Store(true)
	cluster.setRoutes(cluster.nodes, successor)
	if _, err := c.GetRouting(t.Context()); err != nil {
		t.Fatal(err)
	}
	if actual := c.Submit(&client.Submission{Request: newCheckout("key"), OnReply: func(client.Reply) {}}); actual != old.URL {
		t.Errorf("the checkout went to %s, expected the connected member %s", actual, old.URL)
	}
	successor.resume()
	waitForServingNode(t, c, successor)
}

func TestBatchesStayAtLeaderThatLacksConnections(t *testing.T) {
	const checkoutCount = 5000
	cluster := startFakeCluster(t, 2)
	leader := cluster.nodes[0]
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL}, AttemptTimeout: time.Hour, DisableHTTP2: true, MaxConnections: 4, BatchSize: 50})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	leader.isStalled.Store(true)
	var replyCount, followerCount atomic.Int64
	for range checkoutCount {
		c.Submit(&client.Submission{Request: newCheckout("key"), OnReply: func(reply client.Reply) {
			if !strings.Contains(string(reply.Body), leader.name) {
				followerCount.Add(1)
			}
			replyCount.Add(1)
		}})
	}
	leader.resume()
	waitForCount(t, &replyCount, checkoutCount)
	if count := followerCount.Load(); count > 0 {
		t.Errorf("the leader did not answer %d of %d checkouts", count, checkoutCount)
	}
}

func TestClientFollowsGroupToReplacedMachines(t *testing.T) {
	cluster := startFakeCluster(t, 11)
	gateway, old, replacements := cluster.nodes[0], cluster.nodes[1:6], cluster.nodes[6:]
	cluster.setRoutes(old, old[0])
	c := newClient(t, client.Config{Endpoints: []string{gateway.URL}})
	waitForServingNode(t, c, old[0])
	cluster.setRoutes(replacements, replacements[1])
	for _, n := range old {
		_ = n.Config.Close()
	}
	waitForServingNode(t, c, replacements[1])
}

func TestClientWorksThroughHTTP1Proxy(t *testing.T) {
	for _, usesTLS := range []bool{false, true} {
		t.Run(fmt.Sprint("TLS ", usesTLS), func(t *testing.T) {
			t.Parallel()
			cluster := startFakeCluster(t, 2)
			// The routes name only a node that the client cannot reach.
			cluster.setRoutes(cluster.nodes[1:], cluster.nodes[1])
			cluster.nodes[1].isPaused.Store(true)
			backend := &url.URL{Scheme: "http", Host: cluster.nodes[0].Listener.Addr().String()}
			routes := http.NewServeMux()
			routes.Handle("/", httputil.NewSingleHostReverseProxy(backend))
			proxy := httptest.NewUnstartedServer(routes)
			defer proxy.Close()
			config := client.Config{AttemptTimeout: time.Minute, RetryTimeout: time.Nanosecond}
			if usesTLS {
				proxy.StartTLS()
				config.TLS = getTLSConfig(proxy)
			} else {
				proxy.Start()
			}
			config.Endpoints = []string{proxy.URL}
			c := newClient(t, config)
			if _, err := c.GetRouting(t.Context()); err != nil {
				t.Fatal(err)
			}
			for range 20 {
				if actual := getServingNode(t, c); actual != cluster.nodes[0].name {
					t.Fatalf("got the answer of %q, expected that of the proxy's backend", actual)
				}
			}
		})
	}
}

func TestCallsToBusyLeaderGoThroughWorkingFollower(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	leader, follower := cluster.nodes[0], cluster.nodes[1]
	setBusy := func(isBusy bool) {
		routing := *cluster.routing.Load()
		routing.IsBusy = isBusy
		cluster.routing.Store(&routing)
	}
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL}})
	for _, expected := range []*fakeNode{leader, follower, leader, follower} {
		setBusy(expected == follower)
		waitForServingNode(t, c, expected)
	}
	follower.isStalled.Store(true)
	waitForServingNode(t, c, leader)
}

func TestCallsToBusyLeaderSkipAvoidedFollowers(t *testing.T) {
	cluster := startFakeCluster(t, 3)
	leader := cluster.nodes[0]
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL}})
	for _, expected := range []int{1, 2, 0} {
		routing := *cluster.routing.Load()
		routing.IsBusy, routing.Groups = true, slices.Clone(routing.Groups)
		for i, route := range routing.Groups {
			routing.Groups[i].AvoidedAPIAddresses = slices.Delete(slices.Clone(route.APIAddresses), expected, expected+1)
		}
		cluster.routing.Store(&routing)
		waitForServingNode(t, c, cluster.nodes[expected])
	}
}

func TestTimeoutDoesNotMoveCallsFromLeaderThatSheds(t *testing.T) {
	cluster := startFakeCluster(t, 2)
	leader := cluster.nodes[0]
	cluster.setRoutes(cluster.nodes, leader)
	c := newClient(t, client.Config{Endpoints: []string{leader.URL}, RetryTimeout: time.Nanosecond})
	if err := c.Connect(t.Context()); err != nil {
		t.Fatal(err)
	}
	leader.isOverloaded.Store(true)
	var hasTimedOut atomic.Bool
	c.Submit(&client.Submission{Request: newCheckout(unansweredKey), OnReply: func(client.Reply) { hasTimedOut.Store(true) }})
	for isLast := false; !isLast; {
		isLast = hasTimedOut.Load()
		if _, err := c.Checkout(t.Context(), newCheckout("key")); !errors.Is(err, client.Overloaded) {
			t.Fatalf("a checkout has the error %v, expected the leader's 429", err)
		}
	}
}
