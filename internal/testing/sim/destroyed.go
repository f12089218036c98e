package sim

import (
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// expectedWait is the panic value that ends a run at ProgressTimeout if one of destroyedGroups is still destroyed.
type expectedWait struct{}

// recordDestroyedGroups must directly follow a damage, so that a copy that a replica deletes later excuses no wait.
func (n *Node) recordDestroyedGroups() {
	for _, group := range n.listOwnGroups() {
		if n.isDestroyed(group) {
			n.destroyedGroups = append(n.destroyedGroups, group)
		}
	}
}

// isDestroyed reports whether over maxDamagedCount replicas are unusable, and a committed entry is in no checkpoint and no log.
func (s *Simulation) isDestroyed(group *layout.Group) bool {
	var unusableCount int
	var maxCheckpointIndex uint64
	isStored := map[[2]uint64]bool{}
	for _, member := range group.Members {
		n := s.Nodes[member]
		log, checkpointIndex := n.ReadStoredLog(group.ID), n.Disk.getStore(group.ID).GetCheckpoint().Index
		if n.Disk.IsDamaged[group.ID] || checkpointIndex < log.BaseIndex {
			unusableCount++
		}
		maxCheckpointIndex = max(maxCheckpointIndex, checkpointIndex)
		for _, entry := range log.Entries {
			isStored[[2]uint64{entry.Term, entry.Index}] = true
		}
	}
	return unusableCount > maxDamagedCount && slices.ContainsFunc(s.Groups[group.ID].Committed, func(entry raftlog.Entry) bool {
		return entry.Index > maxCheckpointIndex && !isStored[[2]uint64{entry.Term, entry.Index}]
	})
}

// ReadStoredLog opens a copy of the log. It changes neither the disk nor the run's random sequence.
func (n *Node) ReadStoredLog(group layout.GroupID) raftlog.GroupLog {
	options := wal.Options{
		Files: n.Disk.LogFiles.Clone(), Marks: n.Disk.Marks.Clone(), SegmentSize: n.SegmentBytes, Random: RandomReader{rand.New(rand.NewPCG(1, 1))},
	}
	for _, hosted := range n.listOwnGroups() {
		options.Groups = append(options.Groups, hosted.ID)
	}
	_, storedLogs, err := wal.Open(options)
	if err != nil {
		Failf("cannot open a copy of the log of node %d: %v", n.ID, err)
	}
	return storedLogs[group]
}
