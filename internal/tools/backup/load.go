package backup

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// These limits decide the numbers of the batches, by which an interrupted restore continues. Changing one needs another
// Manifest.ComputeContentID.
const (
	maxBatchBytes = 1 << 20
	// maxFeedBatchItemCount bounds the events of one log entry, all of which a page of the feed decodes.
	maxFeedBatchItemCount = 1 << 14
)

const queuedBatchCount = 4

// importBatch is one log command of a restore, with the share of its group's source items that was read up to it.
type importBatch struct {
	section   schema.Section
	items     []byte
	itemCount int
	fraction  float64
}

func (r *restoreRun) loadGroups(ctx context.Context) error {
	return runConcurrently(ctx, r.listAllGroups(), r.loadGroup)
}

// loadGroup sends the batches that group does not have, while the next ones are read.
func (r *restoreRun) loadGroup(ctx context.Context, group *layout.Group) error {
	groupState, err := r.maintain(ctx, group, schema.Maintenance{Action: schema.GetState})
	if err != nil {
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	batches := make(chan importBatch, queuedBatchCount)
	tasks.Go(func() error {
		defer close(batches)
		return r.readBatches(ctx, group, batches)
	})
	tasks.Go(func() error {
		var pending []*pendingBatch
		// finishBatches waits until at most limit batches are pending.
		finishBatches := func(limit int) (err error) {
			for ; len(pending) > limit && err == nil; pending = pending[1:] {
				if groupState, err = r.finishBatch(ctx, group, pending[0], groupState); err == nil {
					r.progress.update(group.ID, pending[0].itemCount, pending[0].fraction)
				}
			}
			return err
		}
		number := uint64(0)
		for batch := range batches {
			if err := finishBatches(r.throttle.getWindowSize() - 1); err != nil {
				return err
			}
			next := &pendingBatch{importBatch: batch, number: number, done: make(chan struct{})}
			if pending, number = append(pending, next), number+1; next.number >= groupState.ImportCount {
				tasks.Go(func() error {
					defer close(next.done)
					r.sendBatch(ctx, group, next)
					return nil
				})
			} else {
				close(next.done)
			}
		}
		if err := finishBatches(0); err != nil {
			return err
		}
		r.progress.update(group.ID, 0, 1)
		r.batchCounts[group.ID] = number
		return nil
	})
	return tasks.Wait()
}

// readBatches sends the items in the slots of group. The same point and group always give the same batches.
func (r *restoreRun) readBatches(ctx context.Context, group *layout.Group, batches chan<- importBatch) error {
	parts := slices.DeleteFunc(slices.Clone(r.manifest.Parts), func(p *backupfile.Part) bool {
		return p.Kind != group.Kind || p.EndSlot <= group.FirstSlot || group.EndSlot <= p.FirstSlot
	})
	var readCount, totalCount int64
	for _, p := range parts {
		totalCount += p.CountItems()
	}
	for _, p := range parts {
		spec, batch := p.GetTable().GetSpec(), importBatch{section: p.Section}
		sendBatch := func() error {
			batch.fraction = float64(readCount) / float64(max(totalCount, readCount))
			select {
			case batches <- batch:
				batch = importBatch{section: p.Section, items: make([]byte, 0, cap(batch.items))}
				return nil
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
		isSplit := p.FirstSlot < group.FirstSlot || group.EndSlot < p.EndSlot
		err := r.directory.VisitItems(p, func(item []byte) error {
			readCount++
			if isSplit {
				if location, err := spec.Locate(item); err != nil || location.Slot < group.FirstSlot || group.EndSlot <= location.Slot {
					return err
				}
			}
			batch.items, batch.itemCount = codec.AppendBytes(batch.items, item), batch.itemCount+1
			if len(batch.items) >= maxBatchBytes || spec.Scope == state.FeedScope && batch.itemCount == maxFeedBatchItemCount {
				return sendBatch()
			}
			return nil
		})
		if err == nil && batch.itemCount > 0 {
			err = sendBatch()
		}
		if err != nil {
			return err
		}
	}
	return nil
}
