package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A node that cannot write its log keeps the disk epochs of other members beside its mark. They are lost only together
// with the mark, and the recovery that follows learns them again.

type savedEpochs struct {
	Lineage lineageID
	Epochs  [layout.ReplicaCount]uint64
}

func formatEpochsFileName(group layout.GroupID) string { return fmt.Sprint("disk-epochs-", group) }

// SaveDiskEpochs makes epochs a lower bound of the group's DiskEpochs at each later Open that proves the log.
// It may run concurrently with Append.
func (l *Log) SaveDiskEpochs(group layout.GroupID, epochs [layout.ReplicaCount]uint64) error {
	if l.options.RunFiles == nil {
		return nil
	}
	data, err := binary.Append(nil, byteOrder, savedEpochs{l.lineage, epochs})
	if err != nil {
		return err
	}
	return saveRunFile(l.options.RunFiles, formatEpochsFileName(group), data)
}

func (r *recovery) mergeSavedEpochs() error {
	for i := range r.groups {
		var saved savedEpochs
		data, err := r.options.RunFiles.ReadFile(formatEpochsFileName(r.groups[i].Group), binary.Size(saved))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		// A short file is from a call of SaveDiskEpochs that did not succeed.
		if _, err := binary.Decode(data, byteOrder, &saved); err != nil || saved.Lineage != r.lineage {
			continue
		}
		stored := &r.groups[i].HardState.DiskEpochs
		for member, epoch := range saved.Epochs {
			stored[member] = max(stored[member], epoch)
		}
	}
	return nil
}
