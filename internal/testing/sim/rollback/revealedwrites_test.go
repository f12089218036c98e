package rollback

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var rollbackSeedCount = flag.Uint64("rollback-seed-count", 200, "the number of seeds of TestRandomRollbacksKeepRevealedWrites")

// TestRandomRollbacksKeepRevealedWrites follows a copy by as little as one write, under faults, and ends all processes at any
// moment, such as that of the first answer. Whatever any answer has revealed must then be readable, or be refused.
func TestRandomRollbacksKeepRevealedWrites(t *testing.T) {
	counters := sim.RunSeedsWith(t, runRollbackOfObservedWrites, *sim.FirstSeed, *rollbackSeedCount, "-rollback-seed-count")
	for _, name := range []string{"revealed writes refused", "revealed writes kept", "unrevealed writes absent"} {
		if counters[name] == 0 && *rollbackSeedCount >= 100 {
			t.Errorf("the seeds never reached %q", name)
		}
	}
}

// observedWrite has its own key and SKU, so the answers show which writes have taken effect.
type observedWrite struct {
	write *sim.ClientRequest
	// probes create the requests that can reveal it. The first is a read, and is exact.
	probes     []func() *sim.ClientRequest
	showsWrite func(*sim.ClientRequest) bool
	sent       []*sim.ClientRequest
	// isShared means that a payment group votes for it.
	isShared bool
}

func (w *observedWrite) isRevealed() bool {
	return w.write.Answer != nil || slices.ContainsFunc(w.sent, func(r *sim.ClientRequest) bool { return r.Answer != nil && w.showsWrite(r) })
}

func hasOutcome(r *sim.ClientRequest) bool { return r.Answer.Response.Code != schema.NotFound }

func drawObservedWrite(t *timeline, name []byte) *observedWrite {
	customer := sim.DrawElement(t.Random, t.customers...)
	newKeyed := func(operation schema.Operation, owner []byte, amount int64) func() *sim.ClientRequest {
		return func() *sim.ClientRequest {
			return t.NewOwnedRequest(layout.Order, schema.Request{Operation: operation, Owner: owner, Key: name, Amount: amount})
		}
	}
	newCheckout := func(quantity int64) *sim.ClientRequest {
		r := newKeyed(schema.Checkout, customer, 0)()
		r.Cart.Lines = []schema.Line{{SKU: name, Quantity: quantity, UnitPrice: sim.UnitPrice}}
		return r
	}
	newRowRead := func() *sim.ClientRequest {
		return t.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: name})
	}
	observeKey := func(write *sim.ClientRequest, isShared bool) *observedWrite {
		return &observedWrite{write: write, probes: []func() *sim.ClientRequest{newKeyed(schema.GetOutcome, customer, 0)}, showsWrite: hasOutcome, isShared: isShared}
	}
	row := schema.Row{Name: name, Quantity: sim.InitialStock, Price: sim.UnitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
	kind := sim.DrawElement(t.Random, "cancellation", "inventory decline", "payment decline", "checkout", "deposit", "adjustment", "patch", "creation")
	if kind == "creation" {
		return &observedWrite{write: t.NewSKUCreation(row), probes: []func() *sim.ClientRequest{newRowRead}, showsWrite: hasOutcome}
	}
	t.requireAnswer(t.NewSKUCreation(row))
	switch kind {
	case "cancellation":
		return observeKey(newKeyed(schema.Cancel, customer, 0)(), false)
	case "inventory decline":
		return observeKey(newCheckout(sim.InitialStock+1), false)
	case "payment decline":
		return observeKey(newKeyed(schema.Withdrawal, customer, 2*sim.InitialBalance)(), false)
	case "checkout":
		return observeKey(newCheckout(1), true)
	case "deposit":
		return observeKey(newKeyed(schema.Deposit, customer, 1)(), true)
	case "adjustment":
		probes := []func() *sim.ClientRequest{newRowRead, newKeyed(schema.GetAdjustment, name, 0)}
		return &observedWrite{write: newKeyed(schema.Adjustment, name, -1)(), probes: probes, showsWrite: func(r *sim.ClientRequest) bool {
			return r.Operation == schema.GetRow && sim.DecodeRowState(r.Answer.Response).Quantity < sim.InitialStock || r.Operation != schema.GetRow && hasOutcome(r)
		}}
	}
	// A checkout that exceeds the stock changes nothing, and its decline depends on the price.
	newDecline := func() *sim.ClientRequest {
		r := newCheckout(sim.InitialStock + 1)
		r.Key = fmt.Append(nil, "probe-", len(t.History.Requests))
		return r
	}
	patch := t.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: name, Patch: schema.Patch{HasPrice: true, Price: sim.UnitPrice + 1}})
	return &observedWrite{write: patch, probes: []func() *sim.ClientRequest{newRowRead, newDecline}, showsWrite: func(r *sim.ClientRequest) bool {
		if r.Operation == schema.Checkout {
			return sim.MustDecode(schema.DecodeRecord(r.Answer.Response.Body)).Code == schema.PriceChanged
		}
		return sim.DecodeRowState(r.Answer.Response).Price != sim.UnitPrice
	}}
}

// awaitLaterOrderEntries excludes the fault model's remainder: copies with an order group's last entry before a prepare.
func awaitLaterOrderEntries(t *timeline) {
	for _, group := range t.Layout.ListGroups(layout.Order) {
		var lastIndex uint64
		for _, n := range t.ListMembers(group.ID) {
			lastIndex = max(lastIndex, n.Process.Logs[group.ID].LastIndex)
		}
		t.RunUntil("a heartbeat", func() bool {
			return !slices.ContainsFunc(t.ListMembers(group.ID), func(n *sim.Node) bool { return n.GetStatus(group.ID).AppliedIndex <= lastIndex })
		})
	}
}

// withholdEvidence starts one fault that keeps some groups from learning of the writes.
func withholdEvidence(t *timeline) {
	group := sim.DrawElement(t.Random, t.Layout.Groups...).ID
	switch t.Random.IntN(6) {
	case 0:
		t.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, group) && !sim.HasItem(m, commit.PrepareItem) }
	case 1:
		t.Network.Intercept = isWitnessRequest
	case 2:
		t.SplitNetwork(t.ListMembers(group), t.ListOtherNodes(append(t.ListMembers(group), t.Client)), sim.Forever)
	case 3:
		t.RestartNodes(false, t.GetLeader(group))
	case 4:
		t.RestartNodes(t.DrawChance(50), t.ListMembers(group)...)
	}
}

func runRollbackOfObservedWrites(seed uint64) sim.Result {
	t := newTimeline(seed)
	return t.RunProtected(func() {
		t.createRows()
		var writes []*observedWrite
		for i := range sim.DrawElement(t.Random, 1, 1, 1, 3) {
			writes = append(writes, drawObservedWrite(t, fmt.Append(nil, "subject-", i)))
		}
		t.RunUntil("a healthy cluster", t.isHealthy)
		t.RunFor(t.DrawDuration(time.Second))
		victims, old := t.ListMembers(sim.DrawElement(t.Random, t.Layout.Groups...).ID), map[*sim.Node]sim.DiskImage{}
		if t.DrawChance(30) {
			victims = t.ListOtherNodes(append(t.ListMembers(t.Layout.ListGroups(layout.Payment)[0].ID), t.Client))
		}
		for _, n := range victims {
			old[n] = n.Disk.Clone()
		}
		if slices.ContainsFunc(writes, func(w *observedWrite) bool { return w.isShared }) {
			awaitLaterOrderEntries(t)
		}
		sendUnderFaults(t, writes)
		for _, n := range t.Nodes {
			n.StopProcess(true)
		}
		for _, n := range victims {
			swapDisk(n, old[n], true)
		}
		t.RunFor(time.Second) // Packets in flight are lost.
		t.HealFaults()
		requireRevealedWrites(t, writes)
	})
}

func sendUnderFaults(t *timeline, writes []*observedWrite) {
	stepTime, endsAtReveal := t.GetCommitTime()/8, t.DrawChance(70)
	if t.DrawChance(30) {
		withholdEvidence(t)
	}
	for _, w := range writes {
		t.Send(w.write)
	}
	for step := range sim.DrawElement(t.Random, 4, 40, 400) {
		if t.RunFor(t.DrawDuration(stepTime)); endsAtReveal && slices.ContainsFunc(writes, (*observedWrite).isRevealed) {
			return
		}
		if step < 30 && t.DrawChance(5) {
			withholdEvidence(t)
		}
		if w := sim.DrawElement(t.Random, writes...); t.DrawChance(30) {
			w.sent = append(w.sent, t.Send(sim.DrawElement(t.Random, w.probes...)()))
		}
	}
}

func requireRevealedWrites(t *timeline, writes []*observedWrite) {
	t.RunFor(4 * time.Second)
	for _, w := range writes {
		read := w.probes[0]()
		switch isRevealed, isAnswered := w.isRevealed(), t.tryRequest(read); {
		case isRevealed && !isAnswered:
			t.Counters["revealed writes refused"]++
		case isRevealed && !w.showsWrite(read):
			sim.Failf("lost write: %v was revealed before it was witnessed", w.write)
		case isRevealed:
			t.Counters["revealed writes kept"]++
		case isAnswered && !w.showsWrite(read):
			t.Counters["unrevealed writes absent"]++
		}
	}
}
