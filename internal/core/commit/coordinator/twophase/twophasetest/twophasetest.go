// Package twophasetest gives unit tests a twophase.Manager with open streams, and no log, store or participants.
package twophasetest

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/leaders"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The groups. FirstInventory has the SKU "b", and SecondInventory the SKU "a".
const (
	Order layout.GroupID = iota
	FirstInventory
	SecondInventory
	Payment
)

// Hasher is that of all plans.
const Hasher = index.Hasher(1)

// Fixture is a Manager whose Decider proposes at once, unless OnDecide says otherwise.
type Fixture struct {
	*twophase.Manager
	Now    time.Time
	Outbox message.Outbox
	// Sent has all messages since the last TakeItems.
	Sent []message.Message
	// OnDecide, unless it is nil, precedes each proposal, and returns false to delay it.
	OnDecide func(*twophase.Attempt) bool
	layout   *layout.Layout
}

// NewFixture returns a Fixture whose first attempt has the sequence 1. It has no streams to omittedGroups.
func NewFixture(omittedGroups ...layout.GroupID) *Fixture {
	boundary := layout.HashSlot([]byte("a"))
	f := &Fixture{Now: time.Unix(1e9, 0), layout: layout.New([]layout.Group{
		{ID: Order, Kind: layout.Order, EndSlot: layout.SlotCount},
		{ID: FirstInventory, Kind: layout.Inventory, EndSlot: boundary},
		{ID: SecondInventory, Kind: layout.Inventory, FirstSlot: boundary, EndSlot: layout.SlotCount},
		{ID: Payment, Kind: layout.Payment, EndSlot: layout.SlotCount},
	}, uint64(Hasher))}
	f.Manager, f.Outbox = twophase.NewManager(schema.AttemptID{Term: 1, Sequence: 1}, Hasher, f), message.Outbox{Sender: f}
	tracker := leaders.NewTracker(f.layout, f.Outbox)
	for _, group := range f.layout.ListParticipants(Order) {
		if slices.Contains(omittedGroups, group) {
			continue
		}
		stream := twophase.NewStream(twophase.StreamOptions{Term: 1, Participant: &f.layout.Groups[group], Outbox: f.Outbox, Tracker: tracker})
		stream.MarkOpen()
		f.AddStream(stream)
	}
	return f
}

// Send implements message.Sender.
func (f *Fixture) Send(m message.Message) { f.Sent = append(f.Sent, m) }

// DependsOnPredecessors implements twophase.Decider.
func (f *Fixture) DependsOnPredecessors(a *twophase.Attempt) bool { return a.Code == schema.OK }

// Decide implements twophase.Decider.
func (f *Fixture) Decide(a *twophase.Attempt) {
	if f.OnDecide == nil || f.OnDecide(a) {
		f.AppendProposal(nil, a)
	}
}

// NewCheckout returns a request for one unit of each SKU.
func NewCheckout(customer string, skus ...string) schema.Request {
	request := schema.Request{Operation: schema.Checkout, Owner: []byte(customer), Key: []byte("key")}
	for _, sku := range skus {
		request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: []byte(sku), Quantity: 1, UnitPrice: 1})
	}
	return request
}

// BuildPlan fills the zero value plan for a request without a subject, and returns it.
func (f *Fixture) BuildPlan(plan *operation.Plan, request schema.Request) *operation.Plan {
	plan.Spec, plan.Request, plan.Owner = operation.FindSpec(request.Operation), request.Append(nil), request.Owner
	plan.OwnerHash = Hasher.HashName(request.Owner)
	plan.KeyHash = Hasher.HashKey(plan.OwnerHash, request.Key)
	plan.Build(f.layout, &request, nil)
	return plan
}

// StartAttempt starts an attempt of plan whose first branches have the given stages.
func (f *Fixture) StartAttempt(plan *operation.Plan, stages ...int16) *twophase.Attempt {
	a := new(twophase.Attempt)
	f.Add(f.Now, a, plan, 0)
	f.AddBranches(a)
	for i, number := range stages {
		a.Branches[i].Stage.Number = number
	}
	f.Start(f.Now, a)
	return a
}

// RecordVote returns the branch of group.
func (f *Fixture) RecordVote(a *twophase.Attempt, group layout.GroupID, vote commit.Vote) *twophase.Branch {
	branch := a.FindOpenBranch(f.GetStream(group))
	a.RecordVote(branch, &vote)
	return branch
}

// ConcludeAndAdvance gives a the decision code.
func (f *Fixture) ConcludeAndAdvance(a *twophase.Attempt, code schema.Code) {
	f.Conclude(f.Now, a, code)
	f.Advance(a)
}

// Item is a prepare or a decision.
type Item struct {
	Type     commit.ItemType
	Sequence uint64
}

// TakeItems sends the next batch to group, answers it, and returns its items.
func (f *Fixture) TakeItems(group layout.GroupID) (items []Item) {
	stream := f.GetStream(group)
	stream.SendBatch(f.Now)
	_, reader := f.Sent[len(f.Sent)-1].Open()
	stream.MarkAnswered(f.Now, commit.ReadHeader(&reader).Number)
	for f.Sent = nil; reader.HasMore(); {
		if itemType := commit.ItemType(reader.ReadUint8()); itemType == commit.PrepareItem {
			prepare := codec.NewReader(reader.ReadBytes())
			items = append(items, Item{itemType, prepare.ReadUint()})
		} else {
			items = append(items, Item{itemType, schema.ReadAttemptID(&reader).Sequence})
		}
	}
	return items
}
