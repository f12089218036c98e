package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// importBatchBytes decides the numbers of the batches, by which an interrupted restore continues. Changing it needs a
// new formatVersion.
const importBatchBytes = 1 << 20

// restoreRun is one call of Restore.
type restoreRun struct {
	*Cluster
	directory *directory
	progress  *Progress
	manifest  *manifest
	// states has, by group ID, the state at the end of reserveGroups, and then of startGroups.
	states []schema.GroupState
	// batchCounts has, by group ID, the number of batches that the backup has for the group.
	batchCounts []uint64
	throttle    batchThrottle
}

// Restore loads the backup in the directory at path into an empty cluster, or continues to. The cluster serves nothing
// until all of it is loaded.
func (c *Cluster) Restore(ctx context.Context, path string, progress *Progress) (*Summary, error) {
	d, err := openDirectory(path, syscall.LOCK_SH)
	if err != nil {
		return nil, err
	}
	defer d.close()
	m, err := d.readManifest()
	if err != nil {
		return nil, err
	}
	r := &restoreRun{Cluster: c, directory: d, progress: progress, manifest: m, batchCounts: make([]uint64, len(c.layout.Groups))}
	if err := r.runSteps(ctx); err != nil {
		return nil, err
	}
	return m.summarize(), nil
}

func (r *restoreRun) runSteps(ctx context.Context) error {
	for _, step := range []func(context.Context) error{r.verifyChunks, r.reserveGroups, r.startGroups, r.loadGroups, r.finishGroups} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *restoreRun) verifyChunks(ctx context.Context) error {
	return runConcurrently(ctx, r.manifest.Parts, func(ctx context.Context, p *part) error {
		for _, c := range p.Chunks {
			if err := cmp.Or(context.Cause(ctx), r.directory.visitItems(c, p.checkItem)); err != nil {
				return err
			}
		}
		return nil
	})
}

// reserveGroups leaves each group that has not started this restore empty, idle and in the mode Reserved.
func (r *restoreRun) reserveGroups(ctx context.Context) error {
	initial, err := r.getStates(ctx)
	if err != nil {
		return err
	}
	isStarted := false
	for id, state := range initial {
		if state.Mode == schema.Restoring && state.BackupID != r.manifest.ID {
			return newRestoringError(&r.layout.Groups[id])
		}
		isStarted = isStarted || state.Mode == schema.Restoring
	}
	groups := slices.DeleteFunc(r.listAllGroups(), func(group *layout.Group) bool { return isStarted && initial[group.ID].BackupID == r.manifest.ID })
	// This first check spares a cluster that was named by mistake any interruption.
	r.states = slices.Clone(initial)
	if len(groups) > 0 && r.checkEmpty(groups) == nil {
		if err := r.setModes(ctx, groups, r.states, schema.ReserveRestore, schema.Reserved); err != nil {
			return err
		}
		if err := r.waitUntilAllIdle(ctx); err != nil {
			return err
		}
		if r.states, err = r.getStates(ctx); err != nil {
			return err
		}
		for _, group := range groups {
			if r.states[group.ID].Mode == schema.Restoring { // That run needs the other groups to stay reserved.
				return newModeConflictError(group)
			}
		}
	}
	if err = r.checkEmpty(groups); err == nil || isStarted {
		return err
	}
	groups = slices.DeleteFunc(groups, func(group *layout.Group) bool { return r.states[group.ID].Mode != schema.Reserved })
	if cancelErr := r.setModes(ctx, groups, r.states, schema.CancelRestore, schema.ReadOnly); cancelErr != nil {
		return errors.Join(err, cancelErr)
	}
	// A restore leaves no group reserved, so such a group was rolled back. Its new writes would be lost when its latest disks return.
	isRestored := slices.ContainsFunc(initial, func(state schema.GroupState) bool { return state.BackupID != 0 })
	for _, group := range groups {
		if isRestored && initial[group.ID].Mode == schema.Reserved {
			return fmt.Errorf("%w. Its writes are stopped; run resume-writes to continue without those rows", newLostRestoreError(group))
		}
	}
	groups = slices.DeleteFunc(groups, func(group *layout.Group) bool { return initial[group.ID].Mode == schema.ReadOnly })
	return errors.Join(err, r.setModes(ctx, groups, r.states, schema.ResumeWrites, schema.Serving))
}

// hasAdoptedBackupID reports whether trust-disk has continued a group without this restore, after a peer had finished it.
func (r *restoreRun) hasAdoptedBackupID(state schema.GroupState) bool {
	return state.BackupID == r.manifest.ID && state.RestoredTerm == 0 && r.manifest.MaxTerm > 0
}

func newLostRestoreError(group *layout.Group) error {
	return fmt.Errorf("group %s was rolled back and lacks the restored rows; "+
		"to get them back, start its members from their latest disks, or restore into a new cluster", group.Name)
}

func (r *restoreRun) checkEmpty(groups []*layout.Group) error {
	for _, group := range groups {
		switch state := r.states[group.ID]; {
		case state.BackupID == r.manifest.ID: // A run that was interrupted at its very end must not lead to erasing the cluster.
			return errors.New("the restore of this backup has already finished, and the cluster may have later writes")
		case !state.IsEmpty:
			return fmt.Errorf("group %s has data; restore needs a new, empty cluster", group.Name)
		}
	}
	return nil
}

func (r *restoreRun) startGroups(ctx context.Context) error {
	return runConcurrently(ctx, r.selectStartedGroups(r.listAllGroups()), func(ctx context.Context, group *layout.Group) error {
		action := schema.Maintenance{Action: schema.StartRestore, BackupID: r.manifest.ID, Number: r.manifest.MaxTerm, ModeVersion: r.states[group.ID].ModeVersion}
		state, err := r.maintain(ctx, group, action)
		if err == nil && state.BackupID != r.manifest.ID {
			return fmt.Errorf("group %s did not start the restore: another restore is running, or was interrupted", group.Name)
		}
		r.states[group.ID] = state
		r.progress.update(group.ID, 0, 0)
		return err
	})
}

// selectStartedGroups omits the groups that are in service after an accepted loss of this restore, and so refuse its batches.
func (r *restoreRun) selectStartedGroups(groups []*layout.Group) []*layout.Group {
	return slices.DeleteFunc(groups, func(group *layout.Group) bool { return r.hasAdoptedBackupID(r.states[group.ID]) })
}

func (r *restoreRun) loadGroups(ctx context.Context) error {
	// An order group that is still restoring records no such loss, so its refunds would restock the lost sales.
	if slices.ContainsFunc(r.listGroups(layout.Order), func(group *layout.Group) bool { return r.states[group.ID].Mode == schema.Restoring }) {
		for _, group := range r.listGroups(layout.Inventory, layout.Payment) {
			if r.hasAdoptedBackupID(r.states[group.ID]) {
				return newLostRestoreError(group)
			}
		}
	}
	return runConcurrently(ctx, r.selectStartedGroups(r.listAllGroups()), r.loadGroup)
}

// importBatch is one log command of a restore, with the share of its group's chunks that was read before it.
type importBatch struct {
	section   schema.Section
	items     []byte
	itemCount int
	fraction  float64
}

// loadGroup sends the batches that group does not have, while the next ones are read.
func (r *restoreRun) loadGroup(ctx context.Context, group *layout.Group) error {
	state, err := r.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan importBatch, maxChunkBytes/importBatchBytes)
	tasks.Go(func() error {
		defer close(batches)
		return r.readBatches(ctx, group, batches)
	})
	tasks.Go(func() (err error) {
		number := uint64(0)
		for batch := range batches {
			if number == state.ImportCount {
				action := schema.Maintenance{Action: schema.ImportItems, BackupID: r.manifest.ID, Number: number, Section: batch.section, Items: batch.items}
				state, err = r.sendBatch(ctx, group, action)
			}
			number++
			if err != nil {
				return err
			} else if state.ImportCount < number {
				return newMissingBatchError(group, state, number)
			}
			r.progress.update(group.ID, batch.itemCount, batch.fraction)
		}
		r.progress.update(group.ID, 0, 1)
		r.batchCounts[group.ID] = number
		return nil
	})
	return tasks.Wait()
}

// readBatches sends the items in the slots of group. The same backup and group always give the same batches.
func (r *restoreRun) readBatches(ctx context.Context, group *layout.Group, batches chan<- importBatch) (err error) {
	sources := manifest{Parts: slices.DeleteFunc(slices.Clone(r.manifest.Parts), func(p *part) bool {
		return p.Kind != group.Kind || p.EndSlot <= group.FirstSlot || group.EndSlot <= p.FirstSlot
	})}
	chunkCount, readCount := len(sources.listChunks()), 0
	var items []byte
	for _, p := range sources.Parts {
		for _, c := range p.Chunks {
			items, err = r.directory.readItems(c, items)
			if err != nil {
				return err
			}
			empty := importBatch{section: p.Section, fraction: float64(readCount) / float64(chunkCount)}
			if err := splitChunk(ctx, group, items, empty, batches); err != nil {
				return err
			}
			readCount++
		}
	}
	return nil
}

func splitChunk(ctx context.Context, group *layout.Group, items []byte, empty importBatch, batches chan<- importBatch) error {
	batch := empty
	for reader := codec.NewReader(items); reader.HasMore(); {
		item := reader.ReadBytes()
		id, err := batch.section.LocateItem(item)
		if err != nil {
			return fmt.Errorf("the backup is damaged: item %x: %w", item, err)
		}
		if group.FirstSlot <= id.Slot && id.Slot < group.EndSlot {
			batch.items, batch.itemCount = codec.AppendBytes(batch.items, item), batch.itemCount+1
		}
		if batch.itemCount == 0 || len(batch.items) < importBatchBytes && reader.HasMore() {
			continue
		}
		select {
		case batches <- batch:
			batch = empty
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// finishGroups lets the participants serve first, so that no checkout finds one that is still restoring.
func (r *restoreRun) finishGroups(ctx context.Context) error {
	for _, step := range []struct {
		action schema.Action
		groups []*layout.Group
	}{
		{schema.GetState, r.listAllGroups()}, // No group serves unless all still have their batches.
		{schema.FinishRestore, r.listGroups(layout.Inventory, layout.Payment)},
		{schema.FinishRestore, r.listGroups(layout.Order)},
	} {
		err := runConcurrently(ctx, r.selectStartedGroups(step.groups), func(ctx context.Context, group *layout.Group) error {
			expected := r.batchCounts[group.ID]
			action := schema.Maintenance{Action: step.action, BackupID: r.manifest.ID, Number: expected, Items: r.manifest.selectLosses(group)}
			state, err := r.maintain(ctx, group, action)
			isRefused := step.action == schema.FinishRestore && state.Mode.IsInRestore()
			if err == nil && (state.BackupID != r.manifest.ID || state.ImportCount != expected || isRefused) {
				return newMissingBatchError(group, state, expected)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	if id := slices.IndexFunc(r.states, r.hasAdoptedBackupID); id >= 0 {
		return fmt.Errorf("the restore has finished where it could, but %w", newLostRestoreError(&r.layout.Groups[id]))
	}
	return nil
}

func newMissingBatchError(group *layout.Group, state schema.GroupState, expected uint64) error {
	return fmt.Errorf("group %s has lost a part of the restore, and has %d of %d batches; run restore again", group.Name, state.ImportCount, expected)
}
