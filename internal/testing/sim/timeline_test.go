package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// timeline is a run whose groups can have several histories. It observes only what one sequential client and an operator see.
type timeline struct {
	*scenario
	// customers has one customer of each order group.
	customers [][]byte
	// writes has, by group, the acknowledged checkouts and cancellations of the group's present history.
	writes [][]*request
	// unanswered has the writes with an unknown outcome.
	unanswered []*request
}

func newTimeline(seed uint64) *timeline {
	random := rand.New(rand.NewPCG(seed, 1))
	c := drawConfig(random)
	c.groupCounts, c.gatewayNodeCount, c.gatewayTimeout = [3]int{1 + random.IntN(2), 1, 1}, 1, clientTimeout
	t := &timeline{scenario: &scenario{simulation: newSimulation(random, c, getTraceWriter())}}
	t.client, t.writes, t.hasSeveralHistories = t.nodes[len(t.nodes)-1], make([][]*request, len(t.groups)), true
	for i := 0; len(t.customers) < c.groupCounts[layout.Order]; i++ {
		if name := fmt.Append(nil, "customer-", i); int(t.layout.FindGroup(layout.Order, layout.HashSlot(name))) == len(t.customers) {
			t.customers = append(t.customers, name)
		}
	}
	return t
}

// tryRequest sends r once, and reports whether it has an answer.
func (t *timeline) tryRequest(r *request) bool {
	t.send(r)
	for deadline := t.now + clientTimeout + 50*time.Millisecond; r.answer == nil && t.now < deadline; {
		t.runFor(time.Millisecond)
	}
	return r.answer != nil
}

func (t *timeline) requireAnswer(r *request) {
	t.runUntil("an answer to "+r.String(), func() bool { return t.tryRequest(r) })
}

func (t *timeline) createRows() {
	t.requireAnswer(t.newSKUCreation(schema.Row{Name: skuName, Quantity: initialStock, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	for _, name := range t.customers {
		body := schema.Request{Operation: schema.CreateAccounts, Rows: []schema.Row{{Name: name, Quantity: initialBalance}}}
		t.requireAnswer(t.newRequest(layout.Order, layout.HashSlot(name), body))
	}
}

func (t *timeline) newWrite(operation schema.Operation, customer []byte) *request {
	body := schema.Request{Operation: operation, Owner: customer, Key: fmt.Append(nil, "key-", len(t.history.requests))}
	if operation == schema.Checkout {
		body.Cart.Lines = []schema.Line{{SKU: skuName, Quantity: 1, UnitPrice: unitPrice}}
	}
	return t.newOwnedRequest(layout.Order, body)
}

func (t *timeline) recordWrite(r *request) {
	expected := map[schema.Operation]schema.Code{schema.Checkout: schema.OK, schema.Cancel: schema.Cancelled}[r.Operation]
	requireEqual("the outcome of "+r.String(), mustDecode(schema.DecodeRecord(r.answer.response.Body)).Code, expected)
	for _, group := range t.layout.Groups {
		if group.ID == r.group || group.Kind != layout.Order && r.Operation == schema.Checkout {
			t.writes[group.ID] = append(slices.Clip(t.writes[group.ID]), r)
		}
	}
}

// executeWrites includes a checkout in every group.
func (t *timeline) executeWrites() {
	for range drawElement(t.random, 1, 1, 2, 8) {
		for _, customer := range t.customers {
			for _, operation := range []schema.Operation{schema.Checkout, schema.Cancel}[:1+t.random.IntN(2)] {
				r := t.newWrite(operation, customer)
				t.requireAnswer(r)
				t.recordWrite(r)
			}
		}
	}
}

// probeCluster sends a few requests, each of which must get a right answer or none.
func (t *timeline) probeCluster() {
	customer := drawElement(t.random, t.customers...)
	write := t.newWrite(drawElement(t.random, schema.Checkout, schema.Cancel), customer)
	reads, checks := t.listReads(1)
	for _, r := range reads {
		t.send(r)
	}
	if t.tryRequest(write) {
		t.counters["writes acknowledged during disk faults"]++
		t.runFor(t.getCommitTime())
	}
	t.unanswered = append(t.unanswered, write)
	for i, r := range reads {
		if r.answer != nil {
			checks[i]()
		} else {
			t.counters["reads refused during disk faults"]++
		}
	}
	if write.answer != nil {
		t.resolveWrite(write)
	}
}

func (t *timeline) resolveWrite(r *request) {
	t.unanswered = slices.DeleteFunc(t.unanswered, func(other *request) bool { return other == r })
	t.recordWrite(r)
}

// listReads returns reads of every row and of each order group's last keyCount keys, and the checks of their answers.
func (t *timeline) listReads(keyCount int) (reads []*request, checks []func()) {
	addRowRead := func(kind layout.Kind, name []byte, initial, unit int64) {
		r := t.newOwnedRequest(kind, schema.Request{Operation: schema.GetRow, Owner: name})
		sumDebits := func(writes []*request) (sum int64) {
			for _, write := range writes {
				if write.Operation == schema.Checkout && (kind == layout.Inventory || slices.Equal(write.Owner, name)) {
					sum += unit
				}
			}
			return sum
		}
		reads, checks = append(reads, r), append(checks, func() {
			requireEqual("the code of "+r.String(), r.answer.response.Code, schema.OK)
			highest, actual := initial-sumDebits(t.writes[r.group]), decodeRowState(r.answer.response).Quantity
			if lowest := highest - sumDebits(t.unanswered); actual < lowest || actual > highest {
				failf("wrong answer: %v returned %d, expected %d to %d", r, actual, lowest, highest)
			}
		})
	}
	addRowRead(layout.Inventory, skuName, initialStock, 1)
	for group, customer := range t.customers {
		addRowRead(layout.Payment, customer, initialBalance, unitPrice)
		for _, write := range t.writes[group][max(len(t.writes[group])-keyCount, 0):] {
			r := t.newOwnedRequest(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: customer, Key: write.Key})
			reads, checks = append(reads, r), append(checks, func() {
				requireEqual("the code of "+r.String(), r.answer.response.Code, schema.OK)
				requireEqual("the answer to "+r.String(), string(r.answer.response.Body), string(write.answer.response.Body))
			})
		}
	}
	return reads, checks
}

// requireAllWrites waits until the cluster is healthy, and reads every acknowledged write.
func (t *timeline) requireAllWrites() {
	t.runUntil("a healthy cluster", t.isHealthy)
	for _, r := range slices.Clone(t.unanswered) {
		t.requireAnswer(r)
		t.resolveWrite(r)
	}
	reads, checks := t.listReads(len(t.history.requests))
	for i, r := range reads {
		t.requireAnswer(r)
		checks[i]()
	}
	t.runUntil("a healthy cluster", t.isHealthy)
}

// isServing reports whether group has a confirmed leader without a problem.
func (t *timeline) isServing(group *layout.Group) bool {
	return slices.ContainsFunc(group.Members[:], func(member layout.NodeID) bool {
		status := t.nodes[member].getStatus(group.ID)
		return status.State == "leader" && status.Problems == nil && t.nodes[member].process.logs[group.ID].isConfirmed
	})
}

// isHealthy reports whether every group has one leader, five replicas with equal rows, no problem and nothing in doubt.
func (t *timeline) isHealthy() bool {
	for _, group := range t.layout.Groups {
		first, leaderCount := t.nodes[group.Members[0]], 0
		for _, member := range group.Members {
			n, status := t.nodes[member], t.nodes[member].getStatus(group.ID)
			if status.State == "leader" && n.process.logs[group.ID].isConfirmed {
				leaderCount++
			} else if status.State != "follower" {
				return false
			}
			isCurrent := status.Leader != "" && status.Problems == nil && status.InDoubt == 0 && status.AppliedIndex == status.CommitIndex
			if !isCurrent || status.AppliedIndex != first.getStatus(group.ID).AppliedIndex || n.process.stores[group.ID].hash != first.process.stores[group.ID].hash {
				return false
			}
		}
		if leaderCount != 1 {
			return false
		}
	}
	return true
}
