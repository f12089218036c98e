package replication

const (
	// maxUnappliedBytes is the backlog of all a node's groups at which its followers stop accepting entries.
	maxUnappliedBytes = 64 << 20
	// reservedUnappliedBytes is divided among the groups and exempt from that, so a blocked group stops no other.
	reservedUnappliedBytes = 32 << 20
)

func (g *raftGroup) countUnappliedBytes() int {
	return g.log.countBytes(g.replica.GetAppliedIndex(), g.deliveredIndex)
}

func (g *raftGroup) isBacklogFull() bool {
	if g.countUnappliedBytes() <= reservedUnappliedBytes/len(g.set.groups) {
		return false
	}
	totalBytes := 0
	for _, group := range g.host.groups {
		totalBytes += max(group.countUnappliedBytes(), 0)
	}
	return totalBytes > maxUnappliedBytes
}
