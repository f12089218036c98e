package core

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// maxUnchangedCommitCount reports, one a second, span several heartbeat entries of an idle group.
const maxUnchangedCommitCount = 3

// healthMonitor summarizes a node's replicas once for each report.
type healthMonitor map[layout.GroupID]commitProgress

// commitProgress shows a follower that waits for a snapshot, which its own state does not.
type commitProgress struct {
	index          uint64
	unchangedCount int
}

func (m healthMonitor) summarizeHealth(replicas []*replication.Replica) metadata.Health {
	health := metadata.Health{IsVerified: true, HasLeaders: true}
	for _, replica := range replicas {
		if replica.IsStandby() {
			continue
		}
		status := replica.GetStatus(time.Time{})
		progress := commitProgress{index: status.CommitIndex}
		if previous := m[replica.Group.ID]; previous.index == progress.index {
			progress.unchangedCount = previous.unchangedCount + 1
		}
		m[replica.Group.ID] = progress
		health.IsVerified = health.IsVerified && status.State != "" && status.VoteObstacle == ""
		health.HasLeaders = health.HasLeaders && status.Leader != "" && progress.unchangedCount < maxUnchangedCommitCount
		health.HasProblem = health.HasProblem || !replica.IsHistoryConfirmed() || slices.ContainsFunc(status.Problems, func(problem control.Problem) bool {
			return problem.Kind == control.RolledBackProblem
		})
	}
	return health
}
