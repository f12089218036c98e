package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// When a zone returns, every leader has two followers to catch up at once, which would fill the hosts' networks and
// delay its heartbeats (journal/experiments/performance/scaling.md). Raft sends as fast as acknowledgements arrive, so a leader delays those of
// a follower that is far behind. That is safe because the network may delay them too.
const (
	// minPacedLagBytes is how far behind the commit index a follower must be.
	minPacedLagBytes = 4 << 20
	// maxAcknowledgedBytes exceeds what one acknowledgement of a continuing catch-up can cover.
	maxAcknowledgedBytes = 4 * maxInflightBytes
	// Each tick allows catchUpBytesPerTick plus five quarters of what was committed since the last one.
	catchUpBytesPerTick = 64 << 10
	// minStalledTicks without a commit end the pacing. An overloaded leader has shorter pauses, which a burst would lengthen.
	minStalledTicks = 6
)

// catchUp is the state for one follower.
type catchUp struct {
	delayed       []*pb.Message
	releasedIndex uint64
	creditBytes   int
}

// burstLimits bound what a leader sends to a follower without pacing: an append for each heartbeat until the first
// acknowledgement is released, the first window, and the last part of the lag.
type burstLimits struct {
	appendBytes, inflightBytes uint64
	lagBytes                   int
}

// getBurstLimits returns lower limits for a scaled-out cluster, where a checkout waits for the bursts of several leaders.
// They still allow a window per tick, or 20 MiB/s (journal/experiments/replication/zone-return.md).
func (g *raftGroup) getBurstLimits() burstLimits {
	if g.host.Layout.IsScaledOut() {
		return burstLimits{appendBytes: 64 << 10, inflightBytes: 512 << 10, lagBytes: 512 << 10}
	}
	return burstLimits{appendBytes: maxAppendBytes, inflightBytes: maxInflightBytes, lagBytes: minPacedLagBytes}
}

// delayAcknowledgement reports whether tickCatchUp will step m instead of the caller.
func (g *raftGroup) delayAcknowledgement(m *pb.Message) bool {
	if m.GetType() != pb.MsgAppResp || m.GetReject() {
		return false
	}
	c := &g.peers[m.GetFrom()-1].catchUp
	if m.GetIndex() >= g.deliveredIndex || g.log.countBytes(m.GetIndex(), g.deliveredIndex) < g.getBurstLimits().lagBytes {
		return false
	}
	if len(c.delayed) == 0 && (c.releasedIndex > m.GetIndex() || g.log.countBytes(c.releasedIndex, m.GetIndex()) > maxAcknowledgedBytes) {
		c.releasedIndex = m.GetIndex() // This is the start of another catch-up.
	}
	c.delayed = append(c.delayed, m)
	return true
}

// tickCatchUp releases everything while nothing commits, because the quorum may then need the follower.
func (g *raftGroup) tickCatchUp() {
	committedBytes := g.log.countBytes(min(g.lastTickDeliveredIndex, g.deliveredIndex), g.deliveredIndex)
	g.lastTickDeliveredIndex = g.deliveredIndex
	if committedBytes > 0 {
		g.commitTick = g.host.tickCount
	}
	isStalled := g.host.tickCount-g.commitTick >= minStalledTicks
	for i := range g.peers {
		c := &g.peers[i].catchUp
		c.creditBytes = min(c.creditBytes, 0) + catchUpBytesPerTick + committedBytes*5/4
		for len(c.delayed) > 0 && (c.creditBytes > 0 || isStalled) {
			m := c.delayed[0]
			c.delayed[0], c.delayed = nil, c.delayed[1:]
			if m.GetIndex() > c.releasedIndex {
				if !isStalled {
					c.creditBytes -= g.log.countBytes(c.releasedIndex, m.GetIndex())
				}
				c.releasedIndex = m.GetIndex()
			}
			g.receiveRaftMessage(m, 0)
		}
	}
}
