package reshard

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Machine is the state machine of a Resharder's group.
type Machine interface {
	// These methods run in Apply, so they must have the same effect on every replica.

	// ObserveFreeze follows the start of the phase Frozen.
	ObserveFreeze(now time.Time)
	// AdoptLayout follows each change of Resharder.GetLayout, which may have changed the phase too.
	AdoptLayout(now time.Time)
	// ImportItems takes a series of length-prefixed items. isRepeated means that the store can have some of them.
	ImportItems(table state.Table, items []byte, isRepeated bool)
	// Inherit takes the Inheritance.State of each source, before the AdoptLayout that activates a target.
	Inherit(encoded []byte)

	// PrepareChange is called on a leader until it allows the proposal of a freeze, or of a layout from another group's step.
	PrepareChange(now time.Time) (isPrepared bool)

	// These methods run on the leader of a source.

	// IsConfirmed reports whether the group's disks are known not to be old copies.
	IsConfirmed() bool
	// CanHandOver is false while the group has state that no target can inherit, such as that of an unfinished restore.
	CanHandOver() bool
	// CountTransactions increases by about one with each transaction. It may jump in either direction.
	CountTransactions() uint64
	// Drain reports whether no transaction can change a frozen group's tables any more. It is called until that is so.
	Drain(now time.Time) (isDrained bool)
	// NewExport returns the read of the page at cursor, which starts at once. It adds the page's items to page.
	NewExport(cursor []byte, page PageBuilder) commit.ReadFunc
	// GetInheritance follows a successful Drain.
	GetInheritance() Inheritance
}

// Options configures a Resharder.
type Options struct {
	// Layout is the node's. message.LayoutChanged replaces it.
	Layout  *layout.Layout
	Group   *layout.Group
	Outbox  message.Outbox
	Random  *rand.Rand
	Machine Machine
	Reads   *commit.ReadServer
	Gate    *reconcile.Gate
	// History points to the group's, which is set after New.
	History *replication.History
}

// Resharder is one replica's part in the steps of a resize. Its Machine passes on the calls of replication.StateMachine.
type Resharder struct {
	Options
	replicatedState
	// layout is replicated, and decides the group's peers. nodeLayout can be older or newer, so Apply must not read it.
	layout, nodeLayout *layout.Layout
	// pageItemLimit is that of a LimitPages, or 0.
	pageItemLimit int
	// deadNodeTimeout is 0 until the first message.SettingsChanged.
	deadNodeTimeout time.Duration
	leader          *leader // nil on a follower
	summary         atomic.Pointer[Summary]
}

// LimitPages is the event by which a simulation divides a few rows into many pages.
type LimitPages struct{ ItemCount int }

// leader is the state of one term.
type leader struct {
	*Resharder
	proposer *replication.Proposer
	// proposedStepCount is that of the last layout that this leader has proposed.
	proposedStepCount uint32
	// isRetiring means that the group has successors in that layout.
	isRetiring bool
	// step is the next one of layout, if the node knows it and this group is in it, or the one that has retired this group.
	step layout.Step
	// publishAt is when the node is next told of layout, if it lacks that.
	publishAt time.Time
	routes    routes
	source    source
	driver    driver
	pulls     []*pull
	// reportedCutover is what a target has last told the driver.
	reportedCutover layout.Cutover
}

// New returns the Resharder of an empty store.
func New(options Options) *Resharder {
	r := &Resharder{Options: options, nodeLayout: options.Layout}
	r.ResetState()
	return r
}

// GetPhase returns the applied phase.
func (r *Resharder) GetPhase() Phase { return r.phase }

// IsRetiring reports whether this replica leads, and has proposed the group's retirement. Later proposals would follow that in the log.
func (r *Resharder) IsRetiring() bool { return r.leader != nil && r.leader.isRetiring }

// GetCutoverID returns that of the freeze of a source which is frozen or retired, and otherwise 0.
func (r *Resharder) GetCutoverID() uint64 { return r.cutoverID }

// HasAllRows is false in a target that has not logged its activation.
func (r *Resharder) HasAllRows() bool { return r.Group.Step == 0 || r.firstOwnIndex > 0 }

// GetLayout returns the last layout that the group has logged, or else the initial one.
func (r *Resharder) GetLayout() *layout.Layout { return r.layout }

// GetFirstOwnIndex returns a log index above those of the imported events, and at most that of the group's first own one.
func (r *Resharder) GetFirstOwnIndex() uint64 { return r.firstOwnIndex }

// HasSuccessors reports whether the group is retired with all its rows, and this node knows the groups that have replaced it.
func (r *Resharder) HasSuccessors() bool {
	return r.phase == Retired && r.nodeLayout.Groups[r.Group.ID].State >= layout.RetiredGroup
}

// IsStandby is that of replication.ReconciliationState. A replica that merely lags behind its group's activation is not.
func (r *Resharder) IsStandby() bool {
	known := r.nodeLayout.Groups[r.Group.ID].State
	return known == layout.DeletedGroup || known != layout.ActiveGroup && (r.phase == Importing || r.phase == Retired)
}

// CountImportedItems returns a target's progress, and 0 once it is active.
func (r *Resharder) CountImportedItems() (count uint64) {
	for i := range r.imports {
		count += r.imports[i].itemCount
	}
	return count
}

// ListProblems returns those of a group whose phase has no peers.
func (r *Resharder) ListProblems() []control.Problem {
	if r.phase != Lost {
		return nil
	}
	return []control.Problem{{Kind: control.RolledBackProblem, Group: r.Group.Name,
		Detail: r.Group.Name + " was rolled back: it lacks a cutover of a resize in which it took part. " + control.DataLossRemedies}}
}

// StartLeading is that of replication.StateMachine.
func (r *Resharder) StartLeading(proposer *replication.Proposer) {
	r.leader = &leader{Resharder: r, proposer: proposer}
	r.leader.selectStep()
}

// StopLeading is that of replication.StateMachine.
func (r *Resharder) StopLeading() { r.leader = nil }

// selectStep follows each change of either layout.
func (l *leader) selectStep() {
	var step layout.Step
	switch {
	case l.phase == Retired:
		step = l.layout.FindStep(l.layout.ListSuccessors(l.Group.ID)[0].Step)
	case l.phase == Committed:
		step = l.mustDecodeLayout(l.committedLayout).FindStep(l.layout.StepCount + 1)
	case l.nodeLayout.StepCount == l.layout.StepCount:
		step = l.nodeLayout.FindStep(l.layout.StepCount + 1)
	}
	if findGroup(step.Sources, l.Group.ID) == nil && findGroup(step.Targets, l.Group.ID) == nil {
		step = layout.Step{}
	}
	if step.Number != l.step.Number {
		l.driver, l.publishAt = driver{}, time.Time{}
	}
	l.step = step
}

func findGroup(groups []*layout.Group, id layout.GroupID) *layout.Group {
	for _, group := range groups {
		if group.ID == id {
			return group
		}
	}
	return nil
}

func (l *leader) isDriver() bool {
	return len(l.step.Sources) > 0 && l.step.Sources[0].ID == l.Group.ID
}

// Receive takes any message, and ignores those that are not for it.
func (r *Resharder) Receive(now time.Time, m message.Message) {
	switch event := m.Event.(type) {
	case nil:
		switch messageType, reader := m.Open(); {
		case r.leader == nil:
		case messageType == message.Reshard:
			r.leader.receivePayload(now, m.From, &reader)
		case messageType == message.CreationQuery:
			r.leader.answerCreationQuery(m.From, &reader)
		}
	case message.LayoutChanged:
		r.publishSummary()
		if r.nodeLayout = event.Layout; r.leader != nil {
			r.leader.selectStep()
		}
	case message.SettingsChanged:
		r.deadNodeTimeout = event.Settings.DeadNodeTimeout
	case LimitPages:
		r.pageItemLimit = event.ItemCount
	}
}

// Flush is that of message.Actor.
func (r *Resharder) Flush(now time.Time) (wakeAt time.Time) {
	l := r.leader
	if l == nil || r.phase == Lost {
		return wakeAt
	}
	if r.phase != Retired && r.nodeLayout.StepCount > max(r.layout.StepCount, l.proposedStepCount) && r.Machine.PrepareChange(now) {
		l.proposeLayout(r.nodeLayout)
	}
	switch {
	case r.phase == Committed:
		if l.Machine.IsConfirmed() && l.Gate.GetRequiredIndex() == 0 {
			l.proposeLayout(l.mustDecodeLayout(l.committedLayout))
		}
	case r.phase == Serving && r.layout.StepCount > r.nodeLayout.StepCount:
		wakeAt = l.publishLayout(now)
	case l.step.Number == 0:
	case r.phase == Importing:
		wakeAt = l.flushTarget(now)
	case l.isDriver():
		wakeAt = l.flushDriver(now)
	default:
		wakeAt = l.flushFollowingSource(now)
	}
	if r.phase == Frozen {
		r.Machine.Drain(now)
	}
	return wakeAt
}
