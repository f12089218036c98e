package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
)

// A write without an idempotency key has an unknown outcome if its leader steps down before the answer. So a transfer first
// waits for those writes.

// MaxHandoverDelay bounds that wait. A leader starts no such write for this long after a TransferPending.
const MaxHandoverDelay = 200 * time.Millisecond

// MaxDrainDelay replaces that bound while a leader has such writes. They can need the witness of other groups,
// which change their leaders first when a whole zone stops or returns. The leader serves all other requests meanwhile.
const MaxDrainDelay = 2 * time.Second

// TransferPending is the event that a leader is about to transfer its group.
type TransferPending struct{ tick int }

// UnkeyedWriter is a StateMachine with such writes.
type UnkeyedWriter interface {
	HasUnkeyedWrites(now time.Time) bool
}

// maxPreparedTicks is for how long the replica's answer to a TransferPending holds, with a margin.
const maxPreparedTicks = int(MaxHandoverDelay / TickInterval / 2)

// publishUnkeyedWrites also answers the last TransferPending. Before the replica has received one, it could start a write at any moment.
func (r *Replica) publishUnkeyedWrites(now time.Time) {
	writer, isWriter := r.machine.(UnkeyedWriter)
	hasWrites := isWriter && r.proposer != nil && writer.HasUnkeyedWrites(now)
	if r.hasUnkeyedWrites.Store(hasWrites); r.pendingTransfer != nil && !hasWrites {
		r.preparedUntilTick.Store(int64(r.pendingTransfer.tick + maxPreparedTicks))
		r.pendingTransfer = nil
	}
}

// HasUnkeyedWrites is as of the replica's last step. Any goroutine may call it.
func (r *Replica) HasUnkeyedWrites() bool { return r.hasUnkeyedWrites.Load() }

// AdmitUnkeyedWrite reports whether such a write may start ahead of any TransferPending. It and prepareTransfer each store
// their flag before they load the other, so either the write is refused or the transfer waits.
func (p *Proposer) AdmitUnkeyedWrite() bool {
	p.replica.hasUnkeyedWrites.Store(true)
	return !p.replica.isTransferPosted.Load()
}

func (g *raftGroup) announceTransfer() {
	g.transfer.announcementTick = g.host.tickCount
	g.replica.isTransferPosted.Store(true)
	g.postToReplica(TransferPending{g.host.tickCount})
}

// prolongHandover is called at each tick of a running transfer, which on slow links outlasts MaxHandoverDelay.
func (g *raftGroup) prolongHandover() {
	if g.host.tickCount-g.transfer.announcementTick >= maxPreparedTicks {
		g.announceTransfer()
	}
}

// prepareTransfer is called at each tick until it reports that the transfer may start.
func (g *raftGroup) prepareTransfer() (isPrepared bool) {
	g.announceTransfer()
	t := &g.transfer
	if g.set.Clock.TickCount-t.lastHandoverTick >= int(MaxHandoverDelay/TickInterval) { // The replica has accepted writes again.
		t.handoverTicks = 0
	}
	t.lastHandoverTick = g.set.Clock.TickCount
	isImpaired := !g.host.isDraining && g.getCondition(g.self) >= liveness.Degraded
	mayWrite, maxDelay := g.replica.HasUnkeyedWrites(), MaxHandoverDelay
	if mayWrite {
		maxDelay = MaxDrainDelay
	}
	if g.host.isDraining { // A leader that moves for its load would wait behind its replica's queue, which grows meanwhile.
		mayWrite = int64(g.host.tickCount) >= g.replica.preparedUntilTick.Load()
	}
	if mayWrite && !isImpaired && t.handoverTicks < int(maxDelay/TickInterval) {
		t.handoverTicks++
		return false
	}
	t.handoverTicks = 0
	return true
}
