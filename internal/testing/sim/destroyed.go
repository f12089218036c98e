package sim

import (
	"math/rand/v2"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

// expectedWait is the panic value that ends a run at progressTimeout if one of destroyedGroups is still destroyed.
type expectedWait struct{}

// recordDestroyedGroups must directly follow a damage, so that a copy that a replica deletes later excuses no wait.
func (n *node) recordDestroyedGroups() {
	for _, group := range n.hosted {
		if n.isDestroyed(group) {
			n.destroyedGroups = append(n.destroyedGroups, group)
		}
	}
}

// isDestroyed reports whether over maxDamagedCount replicas are unusable, and a committed entry is in no checkpoint and no log.
func (s *simulation) isDestroyed(group *layout.Group) bool {
	var unusableCount int
	var maxCheckpointIndex uint64
	isStored := map[[2]uint64]bool{}
	for _, member := range group.Members {
		n := s.nodes[member]
		log, checkpointIndex := n.readStoredLog(group.ID), n.disk.stores[slices.Index(n.hosted, group)].GetCheckpoint().Index
		if n.disk.isDamaged[group.ID] || checkpointIndex < log.BaseIndex {
			unusableCount++
		}
		maxCheckpointIndex = max(maxCheckpointIndex, checkpointIndex)
		for _, entry := range log.Entries {
			isStored[[2]uint64{entry.Term, entry.Index}] = true
		}
	}
	return unusableCount > maxDamagedCount && slices.ContainsFunc(s.groups[group.ID].committed, func(entry raftlog.Entry) bool {
		return entry.Index > maxCheckpointIndex && !isStored[[2]uint64{entry.Term, entry.Index}]
	})
}

// readStoredLog opens a copy of the log. It changes neither the disk nor the run's random sequence.
func (n *node) readStoredLog(group layout.GroupID) raftlog.GroupLog {
	options := wal.Options{
		Files: n.disk.logFiles.Clone(), RunFiles: n.disk.runFiles.Clone(), SegmentSize: n.segmentBytes, Random: randomReader{rand.New(rand.NewPCG(1, 1))},
	}
	for _, hosted := range n.hosted {
		options.Groups = append(options.Groups, hosted.ID)
	}
	_, storedLogs, err := wal.Open(options)
	if err != nil {
		failf("cannot open a copy of the log of node %d: %v", n.id, err)
	}
	return storedLogs[group]
}
