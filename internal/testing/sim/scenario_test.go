package sim

import (
	"flag"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

var scenarioSeedCount = flag.Uint64("scenario-seed-count", 3, "the number of seeds, and so of timings, for each scenario")

// A scenario has one group of each kind, each on its own five nodes.
const (
	orderGroup layout.GroupID = iota
	inventoryGroup
	paymentGroup
)

const initialStock, initialBalance, unitPrice = 1000, 10_000, 2

var customerName, skuName = []byte("customer"), []byte("sku")

// scenario is a scripted run. All checks of a random run apply to it too.
type scenario struct {
	*simulation
	// client is a node without groups.
	client *node
	held   []message.Message
}

// runScenario runs script on a settled cluster with one account and one SKU, and then heals and checks the cluster.
func runScenario(t *testing.T, script func(s *scenario)) {
	t.Helper()
	runScript(t, func(s *scenario) {
		script(s)
		s.healAndSettle()
		s.checkGuarantees()
	})
}

// runScript omits the final checks, for a script with too many concurrent requests for the linearizability search.
func runScript(t *testing.T, script func(s *scenario)) {
	t.Helper()
	runScriptOnSets(t, 2, script)
}

// runScriptOnSets chooses the number of the order database's replica sets. With two, the cluster is scaled out.
func runScriptOnSets(t *testing.T, orderSetCount int, script func(s *scenario)) {
	t.Helper()
	runScriptOnGroups(t, orderSetCount, [3]int{1, 1, 1}, script)
}

// runScriptOnGroups also chooses config.groupCounts. The constants for group IDs hold only for one group of each kind.
func runScriptOnGroups(t *testing.T, orderSetCount int, groupCounts [3]int, script func(s *scenario)) {
	t.Helper()
	for seed := range *scenarioSeedCount {
		s := &scenario{simulation: newSimulation(rand.New(rand.NewPCG(seed, 0)), config{
			groupCounts: groupCounts, orderSetCount: orderSetCount, gatewayNodeCount: 1,
			retainedLogBytes: 1, segmentBytes: 512, checkpointLogBytes: 600, checkpointInterval: time.Second,
			linkDelay: time.Millisecond, syncDelay: time.Millisecond, actorDelay: 50 * time.Microsecond, gatewayTimeout: gateway.DefaultTimeout,
		}, getTraceWriter())}
		s.client = s.nodes[len(s.nodes)-1]
		result := s.runProtected(func() {
			s.execute(s.newSKUCreation(schema.Row{Name: skuName, Quantity: initialStock, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
			s.execute(s.newRequest(layout.Order, layout.HashSlot(customerName), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: customerName, Quantity: initialBalance}}}))
			s.healAndSettle()
			script(s)
		})
		if result.Err != nil {
			t.Fatalf("seed %d failed %v\nreplay: go test ./internal/testing/sim -run '%s' -trace-steps", seed, result.Err, t.Name())
		}
	}
}

func (s *scenario) newCheckout(key string, quantity int64) *request {
	cart := schema.Cart{Lines: []schema.Line{{SKU: skuName, Quantity: quantity, UnitPrice: unitPrice}}}
	return s.newOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: customerName, Key: []byte(key), Cart: cart})
}

// newKeyed returns a request with the amount 1, if its operation has one.
func (s *scenario) newKeyed(operation schema.Operation, key string) *request {
	return s.newOwnedRequest(layout.Order, schema.Request{Operation: operation, Owner: customerName, Key: []byte(key), Amount: 1})
}

// newRead returns a read of the customer's orders, the SKU or the account.
func (s *scenario) newRead(group layout.GroupID) *request {
	return s.newOwnedRequest(s.layout.Groups[group].Kind, map[layout.GroupID]schema.Request{
		orderGroup:     {Operation: schema.ListOrders, Owner: customerName, Limit: schema.MaxPageSize},
		inventoryGroup: {Operation: schema.GetRow, Owner: skuName},
		paymentGroup:   {Operation: schema.GetRow, Owner: customerName},
	}[group])
}

// send submits r once at the client node, whose gateway keeps sending it until its timeout.
func (s *scenario) send(r *request) *request {
	s.sendCall(r, s.client)
	return r
}

func (s *scenario) await(r *request) schema.Response {
	s.runUntil("an answer to "+r.String(), func() bool { return r.answer != nil })
	return r.answer.response
}

func (s *scenario) execute(r *request) schema.Response { return s.await(s.send(r)) }

func (s *scenario) awaitOutcome(r *request, expected schema.Code) schema.Record {
	record := mustDecode(schema.DecodeRecord(s.await(r).Body))
	requireEqual("the outcome of "+r.String(), record.Code, expected)
	return record
}

// requireSold heals the cluster, and checks the stock and the balance after the sale of a number of units.
func (s *scenario) requireSold(quantity int64) {
	s.healAndSettle()
	requireEqual("the stock", decodeRowState(s.execute(s.newRead(inventoryGroup))).Quantity, initialStock-quantity)
	requireEqual("the balance", decodeRowState(s.execute(s.newRead(paymentGroup))).Quantity, initialBalance-unitPrice*quantity)
}

func (s *scenario) countInDoubt(group layout.GroupID) int {
	return s.getLeader(group).getStatus(group).InDoubt
}

// awaitPrepared waits until both participants have a number of reservations.
func (s *scenario) awaitPrepared(count int) {
	s.runUntil("the reservations", func() bool { return s.countInDoubt(inventoryGroup) == count && s.countInDoubt(paymentGroup) == count })
}

func (s *scenario) awaitNewLeader(group layout.GroupID, previous *node) {
	s.runUntil("a new leader", func() bool { return s.getLeader(group) != previous })
}

// holdMessages keeps the matching messages in s.held, and replaces any earlier filter.
func (s *scenario) holdMessages(isMatch func(message.Message) bool) {
	s.network.intercept = func(m message.Message) bool {
		if !isMatch(m) {
			return false
		}
		s.held = append(s.held, m)
		return true
	}
}

// releaseMessages removes the filter and delivers s.held at once, whatever the state of the links.
func (s *scenario) releaseMessages() {
	s.network.intercept = nil
	for _, m := range s.held {
		(&packet{s.nodes[m.To.Node], m, s.now}).execute()
	}
	s.held = nil
}

// freezeLeader stops a leader's Raft host, so that its replica keeps acting as the leader after it is replaced.
func (s *scenario) freezeLeader(group layout.GroupID) *node {
	leader := s.getLeader(group)
	leader.blockActors(forever, message.ReplicationPort)
	s.awaitNewLeader(group, leader)
	return leader
}

func (s *scenario) restartNodes(isReboot bool, nodes ...*node) {
	for _, n := range nodes {
		n.stopProcess(isReboot)
		n.startProcess()
	}
}

func isVote(m message.Message) bool { return parseVotes(m) != nil }

func hasItem(m message.Message, itemType commit.ItemType) bool {
	_, items := parseBatch(m)
	for _, item := range items {
		if item.itemType == itemType {
			return true
		}
	}
	return false
}

func isRaftMessage(m message.Message, group layout.GroupID, messageType pb.MessageType) bool {
	header, isRaft := parseRaftHeader(m)
	return isRaft && header.group == group && header.messageType == messageType
}

func requireEqual[T comparable](subject string, actual, expected T) {
	if actual != expected {
		failf("wrong answer: %s is %v, expected %v", subject, actual, expected)
	}
}
