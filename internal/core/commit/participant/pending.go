package participant

import (
	"heathmoor.example/checkoutdb/internal/base/objectpool"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// pendingPrepares has the prepares without a decision. It is replicated, apart from the reads that wait for them.
type pendingPrepares struct {
	sources map[layout.GroupID]*source
	// all covers every pending prepare.
	all escrow.WaitList
	// serial numbers the prepares.
	serial           uint64
	waitingReadCount int

	pool objectpool.Pool[pendingPrepare]
}

// source is the stream from one order group.
type source struct {
	term, position uint64
	digest         reconcile.CommitDigest
	barrier        schema.Barrier
	losses         []schema.AcceptedLoss // see commit.Opening
	pending        pendingTable
	// serviceTime is that of the commit.ServiceTimeItem since the last commit.HistoryItem, if any.
	serviceTime reconcile.ServiceTime
	// lastUnrecordedTransfer is at least every attempt that has changed a row's Supplied without a row in state.Transfers,
	// as those of earlier releases did. It depends on the checkpoint at the upgrade, so replicas can differ in it.
	lastUnrecordedTransfer schema.AttemptID
	// lastRecordedTransfer is the highest attempt in state.Transfers. Salvage needs it if that table is damaged.
	lastRecordedTransfer schema.AttemptID
}

// pendingPrepare is a prepare without a decision, whatever its vote was.
type pendingPrepare struct {
	id     schema.AttemptID
	serial uint64
	// next belongs to pendingTable.
	next    *pendingPrepare
	encoded []byte
	// reservation is nil on a follower, and if this leader refused the prepare.
	reservation *escrow.Reservation
	// queued is its last wait at this leader, or nil.
	queued    *queuedPrepare
	poolIndex uint32
}

func (p *pendingPrepares) addPending(s *source, id schema.AttemptID, encoded []byte) *pendingPrepare {
	p.serial++
	p.all.AdjustCount(+1)
	pending, poolIndex := p.pool.Take()
	pending.id, pending.serial, pending.encoded, pending.poolIndex = id, p.serial, encoded, poolIndex
	s.pending.add(pending)
	return pending
}

// takePending removes and returns a prepare, or returns nil if it is already resolved. finishPending must follow.
func (s *source) takePending(id schema.AttemptID) *pendingPrepare {
	pending := s.pending.find(id)
	if pending != nil {
		s.pending.remove(pending)
	}
	return pending
}

// finishPending follows the effects of a decision. It runs the waiters in complete, and those of all rows.
func (p *pendingPrepares) finishPending(pending *pendingPrepare, complete escrow.CompletedWaits) {
	p.all.AdjustCount(-1)
	complete = p.all.Notify(pending.serial, nil, complete)
	p.pool.Release(pending.poolIndex)
	*pending = pendingPrepare{}
	complete.Run()
}

func (p *pendingPrepares) getSource(group layout.GroupID) *source {
	s := p.sources[group]
	if s == nil {
		s = &source{}
		p.sources[group] = s
	}
	return s
}

// peekSource is getSource for use outside Apply: it adds nothing to the replicated state.
func (p *pendingPrepares) peekSource(group layout.GroupID) *source {
	if s := p.sources[group]; s != nil {
		return s
	}
	return &source{}
}
