package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/storage/wal"
)

const bootstrapPollInterval = 10 * time.Millisecond

// StartBootstrap acts as the bootstrap command: it creates the groups on the nodes' present disks, and on no others.
func (s *Simulation) StartBootstrap() {
	recordedLogs := map[*Node]*wal.MemoryFileSystem{}
	for _, n := range s.Nodes {
		recordedLogs[n] = n.Disk.LogFiles
	}
	s.pollBootstrap(recordedLogs)
}

func (s *Simulation) pollBootstrap(recordedLogs map[*Node]*wal.MemoryFileSystem) {
	isFinished := true
	for _, n := range s.Nodes {
		for _, group := range n.Hosted {
			if group.Kind != layout.Metadata && group.Step == 0 && n.Disk.LogFiles == recordedLogs[n] && (n.Process == nil || n.GetStatus(group.ID).IsEmpty) {
				isFinished = false
				n.PostEvent(message.ReplicationPort, replication.CreateGroup{Group: group.ID})
			}
		}
	}
	if !isFinished {
		s.Schedule(bootstrapPollInterval, func() { s.pollBootstrap(recordedLogs) })
	}
}
