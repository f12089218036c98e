package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"sync/atomic"
	"syscall"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	maxChunkBytes = 8 << 20
	// meanChunkRowCount is the distance between chunk boundaries of rows. They depend only on the names, so a new row
	// changes one chunk.
	meanChunkRowCount = 1 << 14
	// maxBarrierCount bounds the restarts after a barrier was lost to a node's restart or to another backup.
	maxBarrierCount = 10
)

// backupRun is one call of Backup.
type backupRun struct {
	*Cluster
	directory *directory
	progress  *Progress
	// previous is the directory's backup, or empty.
	manifest, previous *manifest
	copiedBytes        atomic.Int64
	// epoch is that of the current barrier. By group ID, initialStates precede it, and an order group's states follow it.
	epoch                 uint64
	initialStates, states []schema.GroupState
}

// Backup replaces the backup in the directory at path, if any, by a current one that reuses its files.
func (c *Cluster) Backup(ctx context.Context, path string, progress *Progress) (*Summary, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	d, err := openDirectory(path, syscall.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer d.close()
	b := &backupRun{Cluster: c, directory: d, progress: progress}
	for _, step := range []func(context.Context) error{b.planParts, b.copyMutableParts, b.checkRows, b.checkHistories, b.copyAppendOnlyParts, b.checkNoLaterRestore} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	b.manifest.Losses = encodeLosses(b.listLosses(b.states))
	if slices.EqualFunc(b.manifest.Parts, b.previous.Parts, (*part).hasSameChunks) {
		b.manifest.ID = b.previous.ID // An interrupted restore of the previous backup can continue with this one.
	}
	summary := b.manifest.summarize()
	summary.CopiedBytes = b.copiedBytes.Load()
	return summary, d.commitManifest(b.manifest)
}

// planParts starts each append-only part from that of the previous backup.
func (b *backupRun) planParts(context.Context) error {
	b.manifest = &manifest{ID: 1 + rand.Uint64N(math.MaxUint64), ClusterID: fmt.Sprint(b.config.ClusterID)}
	previous, err := b.directory.readManifest()
	switch {
	case errors.Is(err, fs.ErrNotExist):
		previous = &manifest{}
	case err != nil:
		return fmt.Errorf("%w; use another directory", err)
	case previous.ClusterID != b.manifest.ClusterID:
		return fmt.Errorf("the directory has a backup of cluster_id %s, not %s; use another directory", previous.ClusterID, b.manifest.ClusterID)
	}
	b.previous = previous
	for _, key := range b.listPartKeys() {
		p := &part{partKey: key}
		if old := previous.findPart(key); old != nil && key.isAppendOnly() {
			p.Chunks, p.LastItem = slices.Clone(old.Chunks), old.LastItem
		}
		b.manifest.Parts = append(b.manifest.Parts, p)
		if key.isAppendOnly() {
			b.progress.update(key, 0, 0)
		}
	}
	return nil
}

func (c *Cluster) listPartKeys() (keys []partKey) {
	for _, group := range c.listAllGroups() {
		for _, section := range schema.ListSections(group.Kind) {
			coordinators := []layout.GroupID{group.ID}
			if section == schema.ChargeSection {
				coordinators = c.layout.ListPeers(group.ID)
			}
			for _, coordinator := range coordinators {
				keys = append(keys, partKey{group.ID, group.Kind, group.FirstSlot, group.EndSlot, section, coordinator})
			}
		}
	}
	return keys
}

func (b *backupRun) listParts(isAppendOnly bool) []*part {
	return slices.DeleteFunc(slices.Clone(b.manifest.Parts), func(p *part) bool { return p.isAppendOnly() != isAppendOnly })
}

// copyMutableParts comes first, because the participants keep old rows in memory until it ends.
func (b *backupRun) copyMutableParts(ctx context.Context) (err error) {
	for range maxBarrierCount {
		if err := b.startBarrier(ctx); err != nil {
			return err
		}
		err = runConcurrently(ctx, b.listParts(false), b.copyMutablePart)
		if !hasStatusCode(err, func(statusCode int) bool { return statusCode == http.StatusGone }) {
			return err
		}
	}
	return fmt.Errorf("the backup's point was lost %d times, to restarting nodes, another backup, or too many changed accounts", maxBarrierCount)
}

// checkNoLaterRestore refuses a backup that overlaps a restore, which inserts items before those that were already copied.
func (b *backupRun) checkNoLaterRestore(ctx context.Context) error {
	states, err := b.getStates(ctx)
	if err == nil && !slices.EqualFunc(states, b.initialStates, func(s, initial schema.GroupState) bool { return s.BackupID == initial.BackupID }) {
		return errors.New("a restore has started during the backup; run backup again when it has finished")
	}
	return err
}

func (b *backupRun) copyMutablePart(ctx context.Context, p *part) error {
	p.Chunks = nil
	writer := chunkWriter{run: b, part: p}
	err := b.exportPages(ctx, p, schema.Maintenance{}, func(items [][]byte) error {
		for _, item := range items {
			if err := writer.add(item, hashIdentity(p.Section, item)%meanChunkRowCount == 0); err != nil {
				return err
			}
		}
		b.progress.addItems(len(items))
		return nil
	})
	if err != nil {
		return err
	}
	if p.Section == schema.RowSection {
		_, err = b.maintain(ctx, &b.layout.Groups[p.Group], schema.Maintenance{Action: schema.FinishBackup, Number: b.epoch})
	}
	return errors.Join(err, writer.flush())
}

func (b *backupRun) copyAppendOnlyParts(ctx context.Context) error {
	return runConcurrently(ctx, b.listParts(true), b.extendPart)
}

// extendPart appends the items after p.LastItem, or copies all of them again if one of the part's files is damaged or outdated.
func (b *backupRun) extendPart(ctx context.Context, p *part) error {
	coordinator := &b.states[p.Coordinator]
	from, err := b.findContinuation(ctx, p)
	if err != nil {
		return err
	}
	var itemCount int64
	var replaced []chunk
	for _, c := range p.Chunks {
		if _, err := b.directory.readChunkFile(c); err != nil || b.previous.version < formatVersion {
			replaced, p.Chunks, from, itemCount = p.Chunks, nil, schema.AttemptID{}, 0
			break
		}
		itemCount += c.ItemCount
	}
	var order feedOrder
	if p.Section == schema.RecordSection && len(p.Chunks) == 0 {
		if order, err = b.readFeedOrder(ctx, p, coordinator.Barrier.Boundary); err != nil {
			return err
		}
	}
	writer := chunkWriter{run: b, part: p}
	write := func(item []byte) error { return writer.add(item, false) }
	err = b.exportPages(ctx, p, schema.Maintenance{From: from, To: coordinator.Barrier.Boundary}, func(items [][]byte) error {
		for _, item := range items {
			p.LastItem = item
			if err := order.addRecord(item, write); err != nil {
				return err
			}
		}
		itemCount += int64(len(items))
		b.progress.update(p.partKey, len(items), float64(itemCount)/float64(max(int64(coordinator.CommitCount), itemCount)+1))
		return nil
	})
	if err != nil {
		return err
	}
	if len(order.byKey) > 0 {
		return fmt.Errorf("the feed of group %s has events without records", b.layout.Groups[p.Group].Name)
	}
	b.progress.update(p.partKey, 0, 1)
	if err := writer.flush(); err != nil {
		return err
	}
	// Other chunk boundaries would give other batches, with which an interrupted restore cannot continue.
	if replaced != nil && b.directory.haveSameItems(replaced, p.Chunks) {
		p.Chunks = replaced
	}
	return nil
}

// findContinuation returns the attempt after p.LastItem. A group that lacks that item was rolled back, and the previous
// backup may be the last copy of what it lost.
func (b *backupRun) findContinuation(ctx context.Context, p *part) (next schema.AttemptID, err error) {
	if p.LastItem == nil {
		return next, nil
	}
	last, err := p.Section.LocateItem(p.LastItem)
	if err != nil {
		return next, err
	}
	next = schema.AttemptID{Term: last.Attempt.Term, Sequence: last.Attempt.Sequence + 1}
	isFound := false
	if next.Compare(b.states[p.Coordinator].Barrier.Boundary) <= 0 {
		err = b.exportPages(ctx, p, schema.Maintenance{From: last.Attempt, To: next}, func(items [][]byte) error {
			isFound = isFound || slices.ContainsFunc(items, func(item []byte) bool { return bytes.Equal(item, p.LastItem) })
			return nil
		})
	}
	if err == nil && !isFound {
		err = b.newLostWritesError(p)
	}
	return next, err
}

// exportPages passes visit each page of a part. Only From and To of action need to be set.
func (b *backupRun) exportPages(ctx context.Context, p *part, action schema.Maintenance, visit func(items [][]byte) error) error {
	action.Section, action.Coordinator, action.Number = p.Section, p.Coordinator, b.epoch
	return b.exportItems(ctx, &b.layout.Groups[p.Group], action, visit)
}

// chunkWriter appends chunks to a part.
type chunkWriter struct {
	run       *backupRun
	part      *part
	items     []byte
	itemCount int64
}

func (w *chunkWriter) add(item []byte, isBoundary bool) error {
	if err := w.part.checkItem(item); err != nil {
		return err
	}
	w.items, w.itemCount = codec.AppendBytes(w.items, item), w.itemCount+1
	if isBoundary || len(w.items) >= maxChunkBytes {
		return w.flush()
	}
	return nil
}

func (w *chunkWriter) flush() error {
	if w.itemCount == 0 {
		return nil
	}
	c, isNew, err := w.run.directory.writeChunk(w.items, w.itemCount)
	if isNew {
		w.run.copiedBytes.Add(c.Size)
	}
	w.part.Chunks, w.items, w.itemCount = append(w.part.Chunks, c), w.items[:0], 0
	return err
}
