package replication

import (
	"time"

	"go.etcd.io/raft/v3"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// The metadata group shares the log and the failure detector of a replica set, but is not among its groups, so their health
// and confirmation never wait for it. The nodes hold copies of its state, so no operator has to authorize its creation.

// metadataCheckTicks bounds the time for which a stuck metadata group keeps the shared log from releasing its segments.
const metadataCheckTicks = int(30 * time.Second / TickInterval)

func (g *raftGroup) isMetadata() bool { return g.Kind == layout.Metadata }

func (g *raftGroup) tickMetadataGroup() {
	// The other groups exist after a bootstrap, and in the data of a release that had no metadata group.
	if g.isEmpty() && !g.set.groups[0].isEmpty() {
		g.createGroup(nil)
	}
	if g.host.tickCount%metadataCheckTicks != 0 {
		return
	}
	if g.isDamaged() && g.leaderID == raft.None && g.set.groups[0].state == recovery.Verified {
		g.giveUpMetadata()
	}
	if g.log.getLast().Index > g.log.checkpoint.Index {
		g.rewriteLog()
	}
}

// giveUpMetadata accepts the loss of a damaged replica on the member's latest disk. Its recovery still awaits all five reports,
// so it misses no later history. The next leader restores the topology from the nodes' copies, as after a return to old disks.
func (g *raftGroup) giveUpMetadata() {
	if g.state == recovery.Detached {
		g.logger.Warn("discarding the log of the metadata group, which no checkpoint has attached")
		g.discardDetachedLog()
	}
	if stored := &g.log.state; !stored.IsGivenUp {
		stored.IsGivenUp = true
		g.writeReplicaState()
	}
}
