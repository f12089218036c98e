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
	r := &restoreRun{Cluster: c, directory: d, progress: progress, manifest: m}
	for _, step := range []func(context.Context) error{r.verifyChunks, r.checkCluster, r.startGroups, r.loadGroups, r.finishGroups} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	return m.summarize(), nil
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

// checkCluster leaves the cluster with stopped writes and no data, unless this backup's restore has already started.
func (r *restoreRun) checkCluster(ctx context.Context) error {
	states, err := r.getStates(ctx)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(states, func(s schema.GroupState) bool { return s.Mode == schema.Restoring && s.BackupID == r.manifest.ID }) {
		return nil
	}
	// This first check spares a cluster that was named by mistake any interruption.
	if err := r.checkEmpty(states); err != nil {
		return err
	}
	serving := slices.DeleteFunc(r.listAllGroups(), func(group *layout.Group) bool { return states[group.ID].Mode != schema.Serving })
	if err := r.StopWrites(ctx); err != nil {
		return err
	}
	states, err = r.getStates(ctx)
	if err != nil {
		return err
	}
	if err := r.checkEmpty(states); err != nil {
		return errors.Join(err, r.setModes(ctx, serving, schema.ResumeWrites, schema.Serving))
	}
	return nil
}

func (r *restoreRun) checkEmpty(states []schema.GroupState) error {
	for id, state := range states {
		switch group := &r.layout.Groups[id]; {
		case state.Mode == schema.Restoring:
			return newRestoringError(group)
		case state.BackupID == r.manifest.ID: // A run that was interrupted at its very end must not lead to erasing the cluster.
			return errors.New("the restore of this backup has already finished, and the cluster may have later writes")
		case !state.IsEmpty:
			return fmt.Errorf("group %s has data; restore needs a new, empty cluster", group.Name)
		}
	}
	return nil
}

func (r *restoreRun) startGroups(ctx context.Context) error {
	return runConcurrently(ctx, r.listAllGroups(), func(ctx context.Context, group *layout.Group) error {
		state, err := r.maintain(ctx, group, schema.Maintenance{Action: schema.StartRestore, BackupID: r.manifest.ID, Number: r.manifest.MaxTerm})
		if err == nil && state.BackupID != r.manifest.ID {
			return fmt.Errorf("group %s did not start the restore: its writes were resumed, or another restore is running", group.Name)
		}
		r.progress.update(group.ID, 0, 0)
		return err
	})
}

func (r *restoreRun) loadGroups(ctx context.Context) error {
	return runConcurrently(ctx, r.listAllGroups(), r.loadGroup)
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
				state, err = r.maintain(ctx, group, action)
			}
			number++
			if err != nil {
				return err
			} else if state.ImportCount < number {
				return fmt.Errorf("group %s has %d batches of the backup, expected %d", group.Name, state.ImportCount, number)
			}
			r.progress.update(group.ID, batch.itemCount, batch.fraction)
		}
		r.progress.update(group.ID, 0, 1)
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
	finishGroup := func(ctx context.Context, group *layout.Group) error {
		state, err := r.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
		if err == nil {
			_, err = r.maintain(ctx, group, schema.Maintenance{Action: schema.FinishRestore, BackupID: r.manifest.ID, Number: state.ImportCount})
		}
		return err
	}
	if err := runConcurrently(ctx, r.listGroups(layout.Inventory, layout.Payment), finishGroup); err != nil {
		return err
	}
	return runConcurrently(ctx, r.listGroups(layout.Order), finishGroup)
}
