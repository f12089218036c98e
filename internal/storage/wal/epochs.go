package wal

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// SaveDiskEpochs makes epochs a lower bound of the group's DiskEpochs at each later Open that proves the log.
// It may run concurrently with Append.
func (l *Log) SaveDiskEpochs(group layout.GroupID, epochs [layout.ReplicaCount]raftlog.DiskEpoch) error {
	return l.options.Marks.SaveDiskEpochs(l.incarnation, group, epochs)
}

func (r *recovery) mergeSavedEpochs() error {
	for i := range r.groups {
		saved, err := r.options.Marks.LoadDiskEpochs(r.incarnation, r.groups[i].Group)
		if err != nil {
			return err
		}
		stored := &r.groups[i].State.DiskEpochs
		for member, epoch := range saved {
			if stored[member].IsBefore(epoch) {
				stored[member] = epoch
			}
		}
	}
	return nil
}
