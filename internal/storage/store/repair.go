package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/memtable"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// A repair rewrites a damaged file from its intact blocks and from other replicas' rows for the keys of the others.
//
// Replicas have different files, so a peer's rows are as of another log index. Any index from the file's lastIndex to
// this replica's applied index gives exactly this replica's state: a row that was not written in between has the same
// value, and one that was is hidden by a newer file or buffer. The result is saved with the first checkpoint that
// covers that index, since a replay from an earlier one would read rows from its future.

// patchCapacity bounds the memory for received rows.
const patchCapacity = 16 << 20

// maxFailedRepairCount allows for the first attempts, which fail until the other members have saved a checkpoint.
const maxFailedRepairCount = 6

var _ state.RepairReporter = (*Store)(nil)

// RepairSource opens a stream to another replica's ServeRepair.
type RepairSource func() (io.ReadWriteCloser, error)

// IsWaitingForRepair reports whether damage keeps the replica from applying its next entry.
func (s *Store) IsWaitingForRepair() bool { return s.hasBlockedLoads.Load() || s.isReadBlocked.Load() }

// IsRepairFailing implements state.RepairReporter.
func (t *tree) IsRepairFailing() bool {
	return t.hasUnsavedChanges.Load() || t.failedRepairCount.Load() >= maxFailedRepairCount && t.GetDamage() != nil
}

// Repair repairs as much of the known damage as sources allow. The store must have all writes up to appliedIndex.
// Calls must not overlap.
func (t *tree) Repair(sources []RepairSource, appliedIndex uint64) (err error) {
	defer func() {
		if err == nil {
			t.failedRepairCount.Store(0)
		} else if t.failedRepairCount.Add(1) == maxFailedRepairCount {
			t.mutex.Lock()
			t.signalChange()
			t.mutex.Unlock()
			t.onProgress()
		}
	}()
	if err := createDirectory(t.directory.fileSystem, t.path); err != nil {
		return err
	}
	t.visitFiles(func(f *file) {
		if f.GetDamage() != nil {
			err = cmp.Or(err, t.repairFile(f, sources, appliedIndex))
		}
	})
	if t.manifestDamage.Load() != nil {
		err = cmp.Or(err, t.repairManifests())
	}
	return err
}

func (t *tree) repairManifests() error {
	t.commitMutex.Lock()
	defer t.commitMutex.Unlock()
	switch {
	case t.ctx.Err() != nil:
		return errClosed
	case t.manifestSequence == 0:
		return errors.New("the store has no valid manifest, so it needs a snapshot")
	}
	return t.writeManifests(&t.durable.contents)
}

// fileRepair collects the received rows in patches, which are temporary files.
type fileRepair struct {
	tree       *tree
	request    repairRequest
	span       logSpan
	arena      *memtable.Arena
	rows       *memtable.Table
	bufferSize int
	patches    []*file
	// reader has the store's files as of the repair's start.
	reader          reader
	hasIsolatedRows bool
}

func (t *tree) repairFile(damaged *file, sources []RepairSource, appliedIndex uint64) error {
	v, err := t.acquireVersion(&t.current)
	if err != nil {
		return err
	}
	defer v.release()
	arena := memtable.NewArena(patchCapacity)
	defer arena.Free()
	r := &fileRepair{
		tree: t, span: damaged.logSpan, arena: arena, rows: arena.NewTable(damaged.table.GetKind()),
		request: repairRequest{table: damaged.table, baseIndex: damaged.baseIndex, minIndex: damaged.lastIndex, maxIndex: appliedIndex},
		reader:  reader{version: v, onWork: ignoreWork},
	}
	defer func() { releaseFiles(r.patches) }()
	salvage := damaged.Salvage()
	resolved, err := r.applyDeferredChanges(damaged, sources)
	if err != nil {
		return err
	}
	if fetched, err := r.fetchLostRanges(damaged, subtractRanges(salvage.LostRanges, resolved), sources); err != nil {
		return errors.Join(err, r.commitPartialRepair(damaged, append(fetched, subtractRanges(resolved, v.repairedRanges[damaged])...)))
	}
	if err := r.writePatch(); err != nil {
		return err
	}
	inputs := listTables(r.patches)
	if salvage.Intact != nil {
		inputs = append(inputs, salvage.Intact)
	}
	if len(inputs) == 0 && damaged.deferredRows != nil { // No change had an effect.
		return t.commitChange(func(c *contents) bool { return c.replaceFiles([]*file{damaged}) })
	}
	repaired, err := t.mergeFiles(damaged.table, r.span, inputs, nil)
	if err != nil {
		return err
	}
	defer repaired.release()
	return t.commitChange(func(c *contents) bool { return c.replaceFiles([]*file{damaged}, repaired) })
}

// fetchRange asks each source for the keys that the previous ones did not supply, so sources may be damaged too.
// With an error, it returns the damage at which they stopped, if they have reported any.
func (r *fileRepair) fetchRange(sources []RepairSource) (*sourceDamageError, error) {
	var errs []error
	for i := 0; len(errs) < len(sources); i++ {
		first := r.request.keys.First
		err := r.tree.sendRequest(r.request, sources[i%len(sources)], r.addRows)
		if err == nil {
			return nil, nil
		}
		if !bytes.Equal(first, r.request.keys.First) {
			errs = nil
		}
		errs = append(errs, err)
	}
	keys := r.request.keys
	return findCommonDamage(errs, &r.request), fmt.Errorf("no replica supplied the keys %x to %x of table %d: %q", keys.First, keys.Last, r.request.table, errs)
}

// sourceRefusalError is a source's answer that it has no rows as of the requested indexes.
type sourceRefusalError string

func (e sourceRefusalError) Error() string { return string(e) }

// sendRequest passes each rowsFrame of the reply to addRows, if the source has this replica's history.
func (t *tree) sendRequest(request repairRequest, source RepairSource, addRows func(*codec.Reader) error) error {
	request.needsHistory = t.getHistory != nil && t.getHistory().CanRequestPoints()
	stream, err := source()
	if err != nil {
		return err
	}
	defer func() { _ = stream.Close() }() // The last frame has settled the result.
	if err := writeFrame(stream, request.encode()); err != nil {
		return err
	}
	for isFirst := true; ; isFirst = false {
		frame, err := readFrame(stream)
		if err == nil && isFirst {
			err = t.checkHistory(&request, frame)
		}
		if err != nil {
			return err
		}
		reader := codec.NewReader(frame)
		switch reader.ReadUint8() {
		case historyFrame:
		case rowsFrame:
			if err := addRows(&reader); err != nil {
				return err
			}
		case endFrame:
			return nil
		case damageFrame:
			return &sourceDamageError{lastKey: reader.ReadBytes(), lastIndex: reader.ReadUint(), message: string(reader.PeekRest())}
		default:
			return sourceRefusalError(reader.PeekRest())
		}
	}
}

// addRows advances the request's first key past the rows that it receives.
func (r *fileRepair) addRows(reader *codec.Reader) error {
	keys := &r.request.keys
	r.span.newestIndex = max(r.span.newestIndex, reader.ReadUint())
	for reader.HasMore() {
		key, value := reader.ReadBytes(), reader.ReadBytes()
		if reader.Err() != nil || bytes.Compare(key, keys.First) < 0 || bytes.Compare(key, keys.Last) > 0 {
			return fmt.Errorf("received the key %x, expected one from %x to %x", key, keys.First, keys.Last)
		}
		if r.request.baseIndex == r.span.baseIndex || r.checkIsolatedRow(key) {
			r.bufferSize += r.rows.Put(key, value)
		}
		keys.First = append(key, 0)
	}
	return r.writePatchIfFull()
}

func (r *fileRepair) writePatchIfFull() error {
	if r.bufferSize >= patchCapacity-streamBufferSize {
		return r.writePatch()
	}
	return nil
}

func (r *fileRepair) writePatch() error {
	if r.rows.CountRows() == 0 {
		return nil
	}
	var sorter memtable.Sorter
	defer sorter.Free()
	patch, err := r.tree.writeRows(r.request.table, r.span, r.rows.SortDictionary(), nil, func(writer *sstable.Writer) error {
		return sorter.WriteView(&r.rows.View, writer, nil)
	})
	if err != nil {
		return err
	}
	r.patches, r.bufferSize = append(r.patches, patch), 0
	r.arena.Reset(patchCapacity)
	return nil
}
