package replication

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
)

// A write without an idempotency key has an unknown outcome if its leader steps down before the answer. So a transfer first
// waits for those writes.

// MaxHandoverDelay bounds that wait. A leader starts no such write for this long after a TransferPending.
const MaxHandoverDelay = 200 * time.Millisecond

// TransferPending is the event that a leader is about to transfer its group.
type TransferPending struct{}

// UnkeyedWriter is a StateMachine with such writes.
type UnkeyedWriter interface {
	HasUnkeyedWrites(now time.Time) bool
}

func (r *Replica) publishUnkeyedWrites(now time.Time) {
	if writer, isWriter := r.machine.(UnkeyedWriter); isWriter {
		r.hasUnkeyedWrites.Store(r.proposer != nil && writer.HasUnkeyedWrites(now))
	}
}

// prepareTransfer is called at each tick until it reports that the transfer may start.
func (g *raftGroup) prepareTransfer() (isPrepared bool) {
	g.postToReplica(TransferPending{})
	t := &g.transfer
	isImpaired := !g.host.isDraining && g.getCondition(g.self) >= liveness.Degraded
	if g.replica.hasUnkeyedWrites.Load() && !isImpaired && t.handoverTicks < int(MaxHandoverDelay/TickInterval) {
		t.handoverTicks++
		return false
	}
	t.handoverTicks = 0
	return true
}
