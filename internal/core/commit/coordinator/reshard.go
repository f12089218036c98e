package coordinator

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/failpoint"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/orders"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A freeze and a change of participants each end the term. The next one opens its streams as after a failover, which
// resolves every attempt, so a cutover needs no protocol of its own between a coordinator and its participants.

// reshardMachine implements reshard.Machine.
type reshardMachine struct{ *Coordinator }

// drainRoundCount batches follow the opening of each stream. The first has the decisions, and the reply to the second a
// position of the participant that covers them.
const drainRoundCount = 2

// drain is a frozen leader's progress.
type drain struct {
	roundCount int
	awaited    []awaitedBatch
}

// termEnd is a leader's wait for its decided creations. They have no key, so the end of its term would leave them with an
// unknown outcome. No other creation is decided before expiresAt.
type termEnd struct{ startedAt, expiresAt time.Time }

// HasUnkeyedWrites implements replication.UnkeyedWriter.
func (c *Coordinator) HasUnkeyedWrites(now time.Time) bool {
	return c.leader != nil && slices.ContainsFunc(c.leader.creations, func(t *transaction) bool {
		return t.GetState() == scheduler.Decided || !now.Before(c.leader.termEnd.expiresAt)
	})
}

// GetResharder is for an offline export and the simulator's checks.
func (c *Coordinator) GetResharder() *reshard.Resharder { return c.resharder }

// CountImportedItems implements replication.Importer.
func (c *Coordinator) CountImportedItems() uint64 { return c.resharder.CountImportedItems() }

// startTerm does nothing on a follower, and in a group that has no peers.
func (c *Coordinator) startTerm(now time.Time) {
	if c.proposer != nil && c.resharder.GetPhase().HasPeers() {
		c.leader = newLeader(now, c)
	}
}

func (c *Coordinator) setLayout(next *layout.Layout) {
	c.layout = next
	c.tracker.AddGroups(next)
}

func (c reshardMachine) ObserveFreeze(time.Time) {
	if c.leader != nil {
		c.leader.advanceTerm(c.leader.term + 1)
	}
}

func (c reshardMachine) AdoptLayout(now time.Time) {
	previous := c.layout
	c.setLayout(c.resharder.GetLayout())
	switch own := &c.layout.Groups[c.group.ID]; {
	case !c.resharder.GetPhase().HasPeers():
		if c.leader != nil {
			c.endTerm()
		}
	case own.Step > previous.StepCount:
		if failpoint.Active != failpoint.OmitTermOffset {
			c.termOffset = own.Cutover.TermOffset
		}
		c.startTerm(now)
	case c.leader != nil && !slices.Equal(previous.ListPeers(own.ID), c.layout.ListPeers(own.ID)):
		c.leader.advanceTerm(c.leader.term + 1)
	}
}

// ImportItems gets no item twice, because the cursor of NewExport is valid at every leader.
func (c reshardMachine) ImportItems(table state.Table, items []byte, _ bool) {
	action := schema.Maintenance{Action: schema.ImportItems, Section: table.GetSpec().Section}
	for reader := codec.NewReader(items); reader.HasMore(); {
		c.importItem(&action, reader.ReadBytes())
	}
}

func (c reshardMachine) IsConfirmed() bool {
	return c.leader != nil && c.leader.reconciliation.GetRefusal() == schema.OK
}

func (c reshardMachine) CanHandOver() bool {
	return c.areSalesVerified && !c.state.NeedsSalvage && c.maintainer.CanHandOver()
}

func (c reshardMachine) PrepareChange(now time.Time) (isPrepared bool) {
	l := c.leader
	if l == nil {
		return true
	}
	if now.After(l.termEnd.expiresAt) {
		l.termEnd.startedAt = now
	}
	l.termEnd.expiresAt = now.Add(replication.MaxHandoverDelay)
	return now.Sub(l.termEnd.startedAt) >= replication.MaxHandoverDelay || !c.HasUnkeyedWrites(now)
}

func (c reshardMachine) CountTransactions() uint64 { return c.leader.attempts.GetNextSequence() }

func (c reshardMachine) Drain(now time.Time) (isDrained bool) {
	l := c.leader
	if l == nil {
		return false
	}
	d := &l.drain
	d.awaited = slices.DeleteFunc(d.awaited, awaitedBatch.isAnswered)
	switch {
	case len(d.awaited) > 0:
	case d.roundCount == drainRoundCount:
		return true
	// The commit of an attempt without a payment branch waits for its witness.
	case d.roundCount > 0 || l.gate.GetRequiredIndex() == 0 && !slices.ContainsFunc(l.streams, func(s *outgoingStream) bool { return !s.IsOpen() }):
		d.roundCount++
		for _, s := range l.streams {
			d.awaited = append(d.awaited, awaitedBatch{s, s.GetNextNumber()})
			s.SendBatch(now)
		}
	}
	return false
}

// NewExport reads the records below the first undecided attempt, and then the events in the order of the log. Its cursor is
// the next key of each table.
func (c reshardMachine) NewExport(cursor []byte, page reshard.PageBuilder) commit.ReadFunc {
	keys := codec.NewReader(cursor)
	firstRecord, firstEvent := keys.ReadBytes(), keys.ReadBytes()
	endRecord := schema.AttemptID{Term: c.leader.term, Sequence: c.leader.attempts.GetFirstSequence()}.AppendKey(nil)
	endEvent := binary.BigEndian.AppendUint64(nil, c.state.History.GetPosition().Index+1)
	return func(reader state.Reader) schema.Response {
		b, nextEvent, isComplete := page.Clone(), firstEvent, false
		nextRecord := b.ScanTable(reader, state.Outcomes, firstRecord, endRecord, nil)
		if nextRecord == nil {
			nextRecord = endRecord
			nextEvent = c.table.NewView(reader).VisitFeed(firstEvent, b.IsFull, func(item []byte) { b.AddItem(state.Events, item) })
			if isComplete = nextEvent == nil; isComplete {
				nextEvent = endEvent
			}
		}
		return b.Finish(codec.AppendBytes(codec.AppendBytes(nil, nextRecord), nextEvent), isComplete)
	}
}

// firstServiceTimeTag takes the place of a group's ID in an inheritance.
const firstServiceTimeTag = math.MaxUint64

func (c reshardMachine) GetInheritance() reshard.Inheritance {
	encoded := codec.AppendInt(codec.AppendInt(c.maintainer.Append(nil), c.loggedTime), c.holdsActiveFrom)
	for _, s := range c.leader.streams {
		encoded = s.positions.latest.Append(codec.AppendUint(encoded, uint64(s.group)))
	}
	if c.serviceTime.First != 0 { // Only a command of version.Second sets it.
		encoded = codec.AppendInt(codec.AppendUint(encoded, firstServiceTimeTag), c.serviceTime.First)
	}
	return reshard.Inheritance{Term: c.leader.term, State: encoded}
}

func (c reshardMachine) Inherit(encoded []byte) {
	reader := codec.NewReader(encoded)
	// The barrier stays behind, because its boundary is an attempt of the source.
	c.maintainer.Inherit(schema.ReadMaintenanceState(&reader))
	c.loggedTime = max(c.loggedTime, reader.ReadInt())
	holdsActiveFrom := reader.ReadInt()
	if isFirstSource := !c.areSalesVerified; isFirstSource || holdsActiveFrom < c.holdsActiveFrom {
		c.holdsActiveFrom = holdsActiveFrom
	}
	for c.areSalesVerified = true; reader.HasMore(); {
		if group := reader.ReadUint(); group != firstServiceTimeTag {
			c.state.History.RaisePeerPosition(layout.GroupID(group), replication.ReadHistoryPoint(&reader))
		} else if first := reader.ReadInt(); c.serviceTime.First == 0 || first < c.serviceTime.First {
			c.serviceTime.First = first // Two histories that repeat one resize must agree on it.
		}
	}
}

// refuseRequest answers on a replica that does not serve. Each replica of a retired group has the whole feed, which is final.
func (c *Coordinator) refuseRequest(received *rpc.Request) {
	request := new(schema.Request)
	if !c.resharder.HasSuccessors() || schema.PeekOperation(received.Body) != schema.ListEvents || request.Decode(received.Body) != nil {
		c.responder.RespondCode(received.Caller, c.getRefusal())
		return
	}
	c.resharder.Outbox.Post(message.TopologyPort, message.RetiredFeedRead{})
	c.resolveFeedPosition(request)
	c.reads.Serve(received.Caller, request.Limit, func(reader state.Reader) schema.Response {
		response := c.table.NewView(reader).Read(request)
		if page, err := schema.DecodePage(response.Body); response.Code == schema.OK && err == nil && !page.HasMore {
			page.Cursor = schema.FeedEnd
			response.Body = page.Encode()
		}
		return response
	})
}

// resolveFeedPosition replaces the cursor schema.FeedAfterImport, which only the group can locate.
func (c *Coordinator) resolveFeedPosition(request *schema.Request) {
	if request.Operation == schema.ListEvents && slices.Equal(request.Cursor, schema.FeedAfterImport) {
		request.Cursor = orders.EncodeFeedStart(c.resharder.GetFirstOwnIndex())
	}
}
