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
	OrderGroup layout.GroupID = iota
	InventoryGroup
	PaymentGroup
)

const InitialStock, InitialBalance, UnitPrice = 1000, 10_000, 2

var CustomerName, SKUName = []byte("customer"), []byte("sku")

// Scenario is a scripted run. All checks of a random run apply to it too.
type Scenario struct {
	*Simulation
	// Client is a node without groups.
	Client *Node
	Held   []message.Message
}

// RunScenario runs script on a settled cluster with one account and one SKU, and then heals and checks the cluster.
func RunScenario(t *testing.T, script func(s *Scenario)) {
	t.Helper()
	RunScript(t, func(s *Scenario) {
		script(s)
		s.ClearFaultsAndWaitForRecovery()
		s.CheckGuarantees()
	})
}

// RunScript omits the final checks, for a script with too many concurrent requests for the linearizability search.
func RunScript(t *testing.T, script func(s *Scenario)) {
	t.Helper()
	RunScriptOnSets(t, 2, script)
}

// RunScriptOnSets chooses the number of the order database's replica sets. With two, the cluster is scaled out.
func RunScriptOnSets(t *testing.T, orderSetCount int, script func(s *Scenario)) {
	t.Helper()
	RunScriptOnGroups(t, orderSetCount, [3]int{1, 1, 1}, script)
}

// RunScriptOnGroups also chooses config.GroupCounts. The constants for group IDs hold only for one group of each kind.
func RunScriptOnGroups(t *testing.T, orderSetCount int, groupCounts [3]int, script func(s *Scenario)) {
	t.Helper()
	runScriptWithConfig(t, newScenarioConfig(orderSetCount, groupCounts), script)
}

func newScenarioConfig(orderSetCount int, groupCounts [3]int) Config {
	return Config{
		GroupCounts: groupCounts, orderSetCount: orderSetCount, GatewayNodeCount: 1,
		RetainedLogBytes: 1, SegmentBytes: 512, CheckpointLogBytes: 600, CheckpointInterval: time.Second,
		LinkDelay: time.Millisecond, SyncDelay: time.Millisecond, ActorDelay: 50 * time.Microsecond, GatewayTimeout: gateway.DefaultTimeout,
	}
}

func runScriptWithConfig(t *testing.T, config Config, script func(s *Scenario)) {
	t.Helper()
	for seed := range *scenarioSeedCount {
		s := &Scenario{Simulation: NewSimulation(rand.New(rand.NewPCG(seed, 0)), config, GetTraceWriter())}
		s.Client = s.Nodes[len(s.Nodes)-1]
		result := s.RunProtected(func() {
			s.Execute(s.NewSKUCreation(schema.Row{Name: SKUName, Quantity: InitialStock, Price: UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
			s.Execute(s.NewRequest(layout.Order, layout.HashSlot(CustomerName), schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: CustomerName, Quantity: InitialBalance}}}))
			s.ClearFaultsAndWaitForRecovery()
			script(s)
		})
		if result.Err != nil {
			t.Fatalf("seed %d failed %v\nreplay: go test ./internal/testing/sim/... -run '%s' -trace-steps", seed, result.Err, t.Name())
		}
	}
}

func (s *Scenario) NewCheckout(key string, quantity int64) *ClientRequest {
	cart := schema.Cart{Lines: []schema.Line{{SKU: SKUName, Quantity: quantity, UnitPrice: UnitPrice}}}
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Checkout, Owner: CustomerName, Key: []byte(key), Cart: cart})
}

// NewKeyed returns a request with the amount 1, if its operation has one.
func (s *Scenario) NewKeyed(operation schema.Operation, key string) *ClientRequest {
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: operation, Owner: CustomerName, Key: []byte(key), Amount: 1})
}

// NewRead returns a read of the customer's orders, the SKU or the account.
func (s *Scenario) NewRead(group layout.GroupID) *ClientRequest {
	return s.NewOwnedRequest(s.Layout.Groups[group].Kind, map[layout.GroupID]schema.Request{
		OrderGroup:     {Operation: schema.ListOrders, Owner: CustomerName, Limit: schema.MaxPageSize},
		InventoryGroup: {Operation: schema.GetRow, Owner: SKUName},
		PaymentGroup:   {Operation: schema.GetRow, Owner: CustomerName},
	}[group])
}

// Send submits r once at the client node, whose gateway keeps sending it until its timeout.
func (s *Scenario) Send(r *ClientRequest) *ClientRequest {
	s.SendCall(r, s.Client)
	return r
}

func (s *Scenario) Await(r *ClientRequest) schema.Response {
	s.RunUntil("an answer to "+r.String(), func() bool { return r.Answer != nil })
	return r.Answer.Response
}

func (s *Scenario) Execute(r *ClientRequest) schema.Response { return s.Await(s.Send(r)) }

func (s *Scenario) AwaitOutcome(r *ClientRequest, expected schema.Code) schema.Record {
	record := MustDecode(schema.DecodeRecord(s.Await(r).Body))
	RequireEqual("the outcome of "+r.String(), record.Code, expected)
	return record
}

// RequireSold heals the cluster, and checks the stock and the balance after the sale of a number of units.
func (s *Scenario) RequireSold(quantity int64) {
	s.ClearFaultsAndWaitForRecovery()
	RequireEqual("the stock", DecodeRowState(s.Execute(s.NewRead(InventoryGroup))).Quantity, InitialStock-quantity)
	RequireEqual("the balance", DecodeRowState(s.Execute(s.NewRead(PaymentGroup))).Quantity, InitialBalance-UnitPrice*quantity)
}

func (s *Scenario) CountInDoubt(group layout.GroupID) int {
	return s.GetLeader(group).GetStatus(group).InDoubt
}

// AwaitPrepared waits until both participants have a number of reservations.
func (s *Scenario) AwaitPrepared(count int) {
	s.RunUntil("the reservations", func() bool { return s.CountInDoubt(InventoryGroup) == count && s.CountInDoubt(PaymentGroup) == count })
}

func (s *Scenario) AwaitNewLeader(group layout.GroupID, previous *Node) {
	s.RunUntil("a new leader", func() bool { return s.GetLeader(group) != previous })
}

// HoldMessages keeps the matching messages in s.held, and replaces any earlier filter.
func (s *Scenario) HoldMessages(isMatch func(message.Message) bool) {
	s.Network.Intercept = func(m message.Message) bool {
		if !isMatch(m) {
			return false
		}
		s.Held = append(s.Held, m)
		return true
	}
}

// ReleaseMessages removes the filter and delivers s.held at once, whatever the state of the links.
func (s *Scenario) ReleaseMessages() {
	s.Network.Intercept = nil
	for _, m := range s.Held {
		s.NewPacket(m).Execute()
	}
	s.Held = nil
}

// FreezeLeader stops a leader's Raft host, so that its replica keeps acting as the leader after it is replaced.
func (s *Scenario) FreezeLeader(group layout.GroupID) *Node {
	leader := s.GetLeader(group)
	leader.BlockActors(Forever, message.ReplicationPort)
	s.AwaitNewLeader(group, leader)
	return leader
}

func (s *Scenario) RestartNodes(isReboot bool, nodes ...*Node) {
	for _, n := range nodes {
		n.StopProcess(isReboot)
		n.StartProcess()
	}
}

func IsVote(m message.Message) bool { return ParseVotes(m) != nil }

func HasItem(m message.Message, itemType commit.ItemType) bool {
	_, items := ParseBatch(m)
	for _, item := range items {
		if item.Type == itemType {
			return true
		}
	}
	return false
}

func IsRaftMessage(m message.Message, group layout.GroupID, messageType pb.MessageType) bool {
	header, isRaft := parseRaftHeader(m)
	return isRaft && header.group == group && header.messageType == messageType
}

func RequireEqual[T comparable](subject string, actual, expected T) {
	if actual != expected {
		Failf("wrong answer: %s is %v, expected %v", subject, actual, expected)
	}
}
