package rollback

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// timeline is a run whose groups can have several histories. It observes only what one sequential client and an operator see.
type timeline struct {
	*sim.Scenario
	// customers has one customer of each order group.
	customers [][]byte
	// writes has, by group, the acknowledged checkouts and cancellations of the group's present history.
	writes [][]*sim.ClientRequest
	// unanswered has the writes with an unknown outcome.
	unanswered []*sim.ClientRequest
}

func newTimeline(seed uint64) *timeline {
	random := rand.New(rand.NewPCG(seed, 1))
	c := sim.DrawConfig(random)
	c.GroupCounts, c.GatewayNodeCount, c.GatewayTimeout = [3]int{1 + random.IntN(2), 1, 1}, 1, sim.ClientTimeout
	t := &timeline{Scenario: &sim.Scenario{Simulation: sim.NewSimulation(random, c, sim.GetTraceWriter())}}
	t.Client, t.writes, t.HasSeveralHistories = t.Nodes[len(t.Nodes)-1], make([][]*sim.ClientRequest, len(t.Groups)), true
	for i := 0; len(t.customers) < c.GroupCounts[layout.Order]; i++ {
		if name := fmt.Append(nil, "customer-", i); int(t.Layout.FindGroup(layout.Order, layout.HashSlot(name))) == len(t.customers) {
			t.customers = append(t.customers, name)
		}
	}
	return t
}

// tryRequest sends r once, and reports whether it has an answer.
func (t *timeline) tryRequest(r *sim.ClientRequest) bool {
	t.Send(r)
	for deadline := t.Now + sim.ClientTimeout + 50*time.Millisecond; r.Answer == nil && t.Now < deadline; {
		t.RunFor(time.Millisecond)
	}
	return r.Answer != nil
}

func (t *timeline) requireAnswer(r *sim.ClientRequest) {
	t.RunUntil("an answer to "+r.String(), func() bool { return t.tryRequest(r) })
}

func (t *timeline) createRows() {
	t.requireAnswer(t.NewSKUCreation(schema.Row{Name: sim.SKUName, Quantity: sim.InitialStock, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	for _, name := range t.customers {
		body := schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: name, Quantity: sim.InitialBalance}}}
		t.requireAnswer(t.NewRequest(layout.Order, layout.HashSlot(name), body))
	}
}

func (t *timeline) newWrite(operation schema.Operation, customer []byte) *sim.ClientRequest {
	body := schema.Request{Operation: operation, Owner: customer, Key: fmt.Append(nil, "key-", len(t.History.Requests))}
	if operation == schema.Checkout {
		body.Cart.Lines = []schema.Line{{SKU: sim.SKUName, Quantity: 1, UnitPrice: sim.UnitPrice}}
	}
	return t.NewOwnedRequest(layout.Order, body)
}

func (t *timeline) recordWrite(r *sim.ClientRequest) {
	expected := map[schema.Operation]schema.Code{schema.Checkout: schema.OK, schema.Cancel: schema.Cancelled}[r.Operation]
	sim.RequireEqual("the outcome of "+r.String(), sim.MustDecode(schema.DecodeRecord(r.Answer.Response.Body)).Code, expected)
	for _, group := range t.Layout.Groups {
		if group.ID == r.Group || group.Kind != layout.Order && r.Operation == schema.Checkout {
			t.writes[group.ID] = append(slices.Clip(t.writes[group.ID]), r)
		}
	}
}

// executeWrites includes a checkout in every group.
func (t *timeline) executeWrites() {
	for range sim.DrawElement(t.Random, 1, 1, 2, 8) {
		for _, customer := range t.customers {
			for _, operation := range []schema.Operation{schema.Checkout, schema.Cancel}[:1+t.Random.IntN(2)] {
				r := t.newWrite(operation, customer)
				t.requireAnswer(r)
				t.recordWrite(r)
			}
		}
	}
}

// probeCluster sends a few requests, each of which must get a right answer or none.
func (t *timeline) probeCluster() {
	customer := sim.DrawElement(t.Random, t.customers...)
	write := t.newWrite(sim.DrawElement(t.Random, schema.Checkout, schema.Cancel), customer)
	reads, checks := t.listReads(1)
	for _, r := range reads {
		t.Send(r)
	}
	if t.tryRequest(write) {
		t.Counters["writes acknowledged during disk faults"]++
		t.RunFor(t.GetCommitTime())
	}
	t.unanswered = append(t.unanswered, write)
	for i, r := range reads {
		if r.Answer != nil {
			checks[i]()
		} else {
			t.Counters["reads refused during disk faults"]++
		}
	}
	if write.Answer != nil {
		t.resolveWrite(write)
	}
}

func (t *timeline) resolveWrite(r *sim.ClientRequest) {
	t.unanswered = slices.DeleteFunc(t.unanswered, func(other *sim.ClientRequest) bool { return other == r })
	t.recordWrite(r)
}

// listReads returns reads of every row and of each order group's last keyCount keys, and the checks of their answers.
func (t *timeline) listReads(keyCount int) (reads []*sim.ClientRequest, checks []func()) {
	addRowRead := func(kind layout.Kind, name []byte, initial, unit int64) {
		r := t.NewOwnedRequest(kind, schema.Request{Operation: schema.GetRow, Owner: name})
		sumDebits := func(writes []*sim.ClientRequest) (sum int64) {
			for _, write := range writes {
				if write.Operation == schema.Checkout && (kind == layout.Inventory || slices.Equal(write.Owner, name)) {
					sum += unit
				}
			}
			return sum
		}
		reads, checks = append(reads, r), append(checks, func() {
			sim.RequireEqual("the code of "+r.String(), r.Answer.Response.Code, schema.OK)
			highest, actual := initial-sumDebits(t.writes[r.Group]), sim.DecodeRowState(r.Answer.Response).Quantity
			if lowest := highest - sumDebits(t.unanswered); actual < lowest || actual > highest {
				sim.Failf("wrong answer: %v returned %d, expected %d to %d", r, actual, lowest, highest)
			}
		})
	}
	addRowRead(layout.Inventory, sim.SKUName, sim.InitialStock, 1)
	for group, customer := range t.customers {
		addRowRead(layout.Payment, customer, sim.InitialBalance, sim.UnitPrice)
		for _, write := range t.writes[group][max(len(t.writes[group])-keyCount, 0):] {
			r := t.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: customer, Key: write.Key})
			reads, checks = append(reads, r), append(checks, func() {
				sim.RequireEqual("the code of "+r.String(), r.Answer.Response.Code, schema.OK)
				sim.RequireEqual("the answer to "+r.String(), string(r.Answer.Response.Body), string(write.Answer.Response.Body))
			})
		}
	}
	return reads, checks
}

// requireAllWrites waits until the cluster is healthy, and reads every acknowledged write.
func (t *timeline) requireAllWrites() {
	t.RunUntil("a healthy cluster", t.isHealthy)
	for _, r := range slices.Clone(t.unanswered) {
		t.requireAnswer(r)
		t.resolveWrite(r)
	}
	reads, checks := t.listReads(len(t.History.Requests))
	for i, r := range reads {
		t.requireAnswer(r)
		checks[i]()
	}
	t.RunUntil("a healthy cluster", t.isHealthy)
}

// isServing reports whether group has a confirmed leader without a problem.
func (t *timeline) isServing(group *layout.Group) bool {
	return slices.ContainsFunc(group.Members[:], func(member layout.NodeID) bool {
		status := t.Nodes[member].GetStatus(group.ID)
		return status.State == "leader" && status.Problems == nil && t.Nodes[member].Process.Logs[group.ID].IsConfirmed
	})
}

// isHealthy reports whether every group has one leader, five replicas with equal rows, no problem and nothing in doubt.
func (t *timeline) isHealthy() bool {
	for _, group := range t.Layout.Groups {
		first, leaderCount := t.Nodes[group.Members[0]], 0
		for _, member := range group.Members {
			n, status := t.Nodes[member], t.Nodes[member].GetStatus(group.ID)
			if status.State == "leader" && n.Process.Logs[group.ID].IsConfirmed {
				leaderCount++
			} else if status.State != "follower" {
				return false
			}
			isCurrent := status.Leader != "" && status.Problems == nil && status.InDoubt == 0 && status.AppliedIndex == status.CommitIndex
			if !isCurrent || status.AppliedIndex != first.GetStatus(group.ID).AppliedIndex || n.Process.Stores[group.ID].Hash != first.Process.Stores[group.ID].Hash {
				return false
			}
		}
		if leaderCount != 1 {
			return false
		}
	}
	return true
}
