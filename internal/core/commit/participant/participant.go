// Package participant is the state machine of payment and inventory groups: rows with a quantity, on which
// transactions hold reservations instead of locks.
//
// The leader votes when it applies a prepare, so the prepare is durable on a quorum, and every later leader reserves it.
// Only a decision from the coordinator's group releases a reservation; no timer does.
//
// A batch passes through streams.go (ordering and replies) and chunk.go (decoding and prefetching), then each item through
// prepare.go or decision.go; on a follower through follower.go, until takeover.go.
// pending.go has the undecided prepares, and rows.go loads and stores the rows; prefetch.go reads them ahead.
// The package escrow has the reservations and votes, and inventory and payment have the rules of each kind of row.
package participant

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/inventory"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/payment"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Participant implements replication.StateMachine.
type Participant struct {
	layout     *layout.Layout
	group      *layout.Group
	store      state.Store
	index      *index.Writer
	outbox     message.Outbox
	responder  *rpc.Responder
	duplicates rpc.DuplicateFilter
	random     *rand.Rand
	reads      *commit.ReadServer
	maintainer *commit.Maintainer
	saved      savedRows
	prepares   pendingPrepares
	chunk      chunk
	state      reconcile.State
	gate       reconcile.Gate
	resharder  *reshard.Resharder
	leader     *leadership // nil on a follower
	// isStockVerified is set by command.StockVerified, until a restore.
	isStockVerified bool
	// lastInvalidEpoch is that of the last backup that had started when the group's peers changed.
	lastInvalidEpoch uint64
	// book is empty on a follower.
	book   escrow.Book
	rules  escrow.Rules
	traits escrow.Traits
	// payments is the rules of a payment group. In an inventory group it finds no charge and no authorization.
	payments *payment.Rules
	// fallibleStore and laterRowStore are store or nil.
	fallibleStore state.FallibleReader
	laterRowStore state.LaterRowStore
	// now is the time of the last input.
	now, readSweepAt time.Time
	// buffer is scratch space for keys and values, votes for the reply to the batch being applied, and replyBody for encodeVotes.
	buffer, votes, replyBody []byte
	// rowNames and prefetched are scratch space for the rows to load.
	rowNames   [][]byte
	prefetched commit.Prepare
	// refundCount increases whenever a charge may have become refunded.
	refundCount uint64
}

// leadership is the state of one term as leader.
type leadership struct {
	server           *rpc.Server
	proposer         *replication.Proposer
	unconfirmedReads *commit.ReadQueue
	streams          map[layout.GroupID]*streamView
	reconciliation   *reconcile.Reconciliation
	// comparisonRequestAt is when requestComparisons starts the round comparisonRound.
	comparisonRequestAt time.Time
	comparisonRound     int
	witnessRequests     witnessRequests
	// writers has the callers of the proposed CreateSKUs and PatchSKU commands, oldest first.
	writers []rpc.Caller
	// The answers to applied ones wait for patchReadCount reads, and for the witness of catalogIndex.
	patchReadCount int
	catalogIndex   uint64
	// refusesWritersUntil follows a replication.TransferPending.
	refusesWritersUntil time.Time
	// loggedRows is the scratch space of proposeBatch.
	loggedRows []byte
	// queues has the values of queuesBySKU, in a deterministic order.
	queues            []*prepareQueue
	queuesBySKU       map[string]*prepareQueue
	decisionLatencies decisionLatencies
	// refusalsProposedAt is the time of the last search for refused prepares.
	refusalsProposedAt time.Time
	// stockVerification is nil until the first message.StockQuery.
	stockVerification *stockVerification
	// deferredBatches wait for the next layout.
	deferredBatches []message.Message
}

// New returns the state machine of a payment or inventory group.
func New(l *layout.Layout, group *layout.Group, store state.Store, outbox message.Outbox, random *rand.Rand) *Participant {
	responder := rpc.NewResponder(outbox)
	reads := commit.NewReadServer(store, responder)
	fallibleStore, _ := store.(state.FallibleReader)
	laterRowStore, _ := store.(state.LaterRowStore)
	p := &Participant{
		fallibleStore: fallibleStore, laterRowStore: laterRowStore,
		layout: l, group: group, store: store, index: index.NewWriter(store.Put, l.HashSeed),
		outbox: outbox, responder: responder, reads: reads, maintainer: commit.NewMaintainer(group, reads), random: random,
		gate: reconcile.Gate{Responder: responder},
	}
	p.payments = payment.NewRules(l, store, &p.book)
	p.resharder = reshard.New(reshard.Options{
		Layout: l, Group: group, Outbox: outbox, Random: random, Machine: reshardMachine{p}, Reads: reads, Gate: &p.gate, History: &p.state.History,
	})
	p.maintainer.Resharder = p.resharder
	p.setLayout(p.resharder.GetLayout())
	p.rules = p.payments
	if group.Kind == layout.Inventory {
		p.rules = new(inventory.Rules)
	}
	p.traits = p.rules.GetTraits()
	return p
}

// StartLeading implements replication.StateMachine.
func (p *Participant) StartLeading(_ time.Time, proposer *replication.Proposer) {
	p.leader = &leadership{
		server:   rpc.NewServer(p.group, p.responder, func(_ time.Time, request rpc.Request) { p.receiveRequest(request.Caller, request.Body) }),
		proposer: proposer, streams: map[layout.GroupID]*streamView{}, queuesBySKU: map[string]*prepareQueue{}, decisionLatencies: decisionLatencies{},
		unconfirmedReads: commit.NewReadQueue(proposer, p.responder, p.serveRead),
		reconciliation:   reconcile.NewReconciliation(p.layout, p.group, &p.state.Confirmation),
	}
	p.book.SetVersionBase(p.random.Uint64())
	p.reservePending()
	p.resharder.StartLeading(proposer)
}

// StopLeading implements replication.StateMachine.
func (p *Participant) StopLeading() {
	p.leader.server.Close()
	p.abandonWrites()
	p.leader = nil
	p.resharder.StopLeading()
	p.stopChangeLog()
	p.payments.StopLeading()
	p.dropReservations()
	p.reads.EndTerm()
	p.gate.StopLeading()
}

// Receive implements message.Actor.
func (p *Participant) Receive(now time.Time, m message.Message) {
	p.now = now
	if confirmation, isConfirmation := m.Event.(replication.Confirmation); isConfirmation {
		p.state.Confirmation = confirmation
	}
	if _, isPending := m.Event.(replication.TransferPending); isPending && p.leader != nil {
		p.leader.refusesWritersUntil = now.Add(replication.MaxHandoverDelay)
	}
	p.resharder.Receive(now, m)
	switch messageType, reader := m.Open(); messageType {
	case message.StreamComparison:
		p.receiveComparison(&reader)
	case message.PaymentDigestQuery:
		p.receiveDigestQuery(m.From, &reader)
	case message.StockQuery:
		p.receiveStockQuery(m.From, &reader)
	case message.PartialSalesQuery:
		p.receivePartialQuery(m.From, &reader)
	case message.StreamBatch:
		p.receiveBatch(m, &reader)
	case message.Requests:
		if !p.duplicates.Admit(now, m) {
			return
		}
		if p.leader != nil {
			p.leader.server.Receive(now, m.From.Node, &reader)
			return
		}
		for request := range rpc.ReadRequests(m.From.Node, &reader) {
			p.responder.RespondCode(request.Caller, schema.NotLeader)
		}
	}
}

// Apply implements replication.StateMachine. A command starts with its type.
func (p *Participant) Apply(now time.Time, encoded []byte) {
	p.now = now
	var err error
	switch reader := codec.NewReader(encoded); reader.ReadUint8() {
	case command.StreamBatch:
		err = p.applyBatch(&reader)
	case command.BatchWithRows:
		err = p.applyBatchWithRows(&reader)
	case command.Maintenance:
		p.applyMaintenance(reader.PeekRest())
	case command.Reshard:
		p.resharder.Apply(now, reader.PeekRest())
	case command.RollbackReport:
	case command.ParticipantReconciled:
		p.state.ReconciledTerm = reader.ReadUint()
	case command.StockVerified:
		p.isStockVerified = true
	case command.Refusals:
		err = p.applyRefusals(&reader)
	case command.CatalogWrite:
		version := schema.Version(reader.ReadUint())
		err = p.applyCatalogWrite(version, reader.PeekRest())
	case command.UnversionedCatalogWrite:
		err = p.applyCatalogWrite(schema.NoVersion, reader.PeekRest())
	default:
		err = errors.New("unknown command type")
	}
	if err != nil {
		panic(fmt.Sprintf("group %s: committed command of type %d: %v", p.group.Name, encoded[0], err))
	}
}

// FinishEntry implements replication.StateMachine.
func (p *Participant) FinishEntry(index uint64) {
	p.gate.FinishEntry(index)
	if p.saved.values != nil && p.laterRowStore != nil && index <= p.laterRowStore.GetLaterRowIndex() {
		p.saved = savedRows{} // It may have a later row's value.
	}
}

// Flush implements message.Actor.
func (p *Participant) Flush(now time.Time) (wakeAt time.Time) {
	p.now = now
	if p.leader != nil {
		wakeAt = message.GetEarlier(p.leader.server.Flush(now), p.advanceQueues(now))
		wakeAt = message.GetEarlier(wakeAt, message.GetEarlier(p.requestWitness(now), p.gate.ExpireResponses(now)))
		wakeAt = message.GetEarlier(wakeAt, p.resharder.Flush(now))
	}
	wakeAt = message.GetEarlier(wakeAt, p.expireReads(now))
	p.responder.Flush(now)
	p.prepares.all.TrackAge(now, p.prepares.serial, &schema.Row{}, false)
	wakeAt = message.GetEarlier(wakeAt, p.proposeRefusals(now))
	p.saved.expire(now, p.leader != nil)
	return message.GetEarlier(wakeAt, p.requestComparisons(now))
}

// CountInDoubt implements replication.StateMachine.
func (p *Participant) CountInDoubt() (int, time.Time) {
	if p.resharder.GetPhase() == reshard.Retired {
		return 0, time.Time{} // Batches can follow the retirement in the log. Their prepares are refused, and get no decision.
	}
	return p.prepares.all.CountReservations(), p.prepares.all.GetHeldSince()
}
