package sim

import (
	"bytes"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// observedStore keeps a running hash of a store's rows, and completes its checkpoints after a delay.
// It also overwrites each result when the contract of state.Store ends its validity, as a real store may.
type observedStore struct {
	*state.MemoryStore
	process    *process
	group      layout.GroupID
	Hash       uint64
	saveCount  int
	result     []byte
	isScanning bool
	// isCold makes reads wait for the disk, and hasBadBlocks makes some fail.
	isCold, hasBadBlocks bool
	// IsSaveBlocked keeps checkpoints from completing.
	IsSaveBlocked bool
	// LostRow, unless its Key is nil, is unreadable for StartRead.
	LostRow LostRow
	// ScannedRowCounts covers the scans of StartRead.
	ScannedRowCounts [state.TableCount]int
}

func openObservedStore(p *process, group layout.GroupID, store *state.MemoryStore) *observedStore {
	store.Crash()
	s := &observedStore{MemoryStore: store, process: p, group: group}
	store.ShouldDefer = s.deferRead
	s.computeHash()
	return s
}

func hashRow(table state.Table, key, value []byte) uint64 {
	return xxh3.HashSeed(value, xxh3.HashSeed(key, uint64(table)))
}

func (s *observedStore) computeHash() {
	s.Hash = 0
	for table := state.Outcomes; table < state.TableCount; table++ {
		s.MemoryStore.Scan(table, nil, func(key, value []byte) bool {
			s.Hash += hashRow(table, key, value)
			return true
		})
	}
}

// replaceResult invalidates the previous result and returns a copy of key and value as the new one.
func (s *observedStore) replaceResult(key, value []byte) []byte {
	if s.isScanning {
		Failf("group %d: a visit function called the store", s.group)
	}
	for i := range s.result {
		s.result[i] = 0xff
	}
	s.result = append(append(s.result[:0], key...), value...)
	return s.result[:len(s.result):len(s.result)]
}

func (s *observedStore) Get(table state.Table, key []byte) ([]byte, bool) {
	value, isFound := s.MemoryStore.Get(table, key)
	value = s.replaceResult(nil, value)
	if !isFound {
		return nil, false
	}
	return value, true
}

func (s *observedStore) Put(table state.Table, key, value []byte) {
	if previous, isFound := s.MemoryStore.Get(table, key); isFound {
		s.Hash -= hashRow(table, key, previous)
	}
	s.Hash += hashRow(table, key, value)
	s.MemoryStore.Put(table, key, value)
	s.replaceResult(nil, nil)
}

func requireHint(key []byte, hint *state.RowHint) {
	if hint.Hash != state.NewRowHint(key).Hash {
		Failf("row %q was accessed with the hint of another key", key)
	}
}

func (s *observedStore) GetRow(key []byte, hint *state.RowHint) ([]byte, bool) {
	requireHint(key, hint)
	return s.Get(state.Rows, key)
}

func (s *observedStore) PutRow(key []byte, hint *state.RowHint, value []byte) {
	requireHint(key, hint)
	s.Put(state.Rows, key, value)
}

func (s *observedStore) DebitRow(key []byte, hint *state.RowHint, amount int64) bool {
	value, isFound := s.GetRow(key, hint)
	if value = bytes.Clone(value); !isFound || !state.DebitValue(value, amount) {
		return false
	}
	s.PutRow(key, hint, value)
	return true
}

func (s *observedStore) visitCopy(key, value []byte, visit func(key, value []byte) bool) bool {
	pair := s.replaceResult(key, value)
	s.isScanning = true
	defer func() { s.isScanning = false }()
	return visit(pair[:len(key):len(key)], pair[len(key):])
}

func (s *observedStore) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	s.MemoryStore.Scan(table, start, func(key, value []byte) bool { return s.visitCopy(key, value, visit) })
	s.replaceResult(nil, nil)
}

type countingReader struct {
	state.Reader
	store *observedStore
}

func (r countingReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(table, start, func(key, value []byte) bool {
		r.store.ScannedRowCounts[table]++
		return visit(key, value)
	})
}

func (s *observedStore) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	s.MemoryStore.ScanHash(table, start, func(key []byte) bool {
		return s.visitCopy(key, nil, func(key, _ []byte) bool { return visit(key) })
	})
	s.replaceResult(nil, nil)
}

func (s *observedStore) SaveCheckpoint(checkpoint state.Checkpoint) {
	s.finishSaving()
	s.MemoryStore.SaveCheckpoint(checkpoint)
	s.saveCount++
	s.scheduleCompletion(s.saveCount)
}

func (s *observedStore) scheduleCompletion(saveCount int) {
	p := s.process
	p.Schedule(p.DrawDuration(DrawElement(p.Random, 5*time.Millisecond, 100*time.Millisecond)), func() {
		switch {
		case !p.isRunning() || saveCount != s.saveCount:
		case p.Disk.isFull || s.IsSaveBlocked:
			s.scheduleCompletion(saveCount)
		default:
			s.finishSaving()
		}
	})
}

func (s *observedStore) finishSaving() {
	if s.IsSaving() {
		s.CompleteCheckpoint()
		s.process.PostEvent(message.GetGroupPort(s.group), replication.StoreProgressed{})
	}
}

func (s *observedStore) InstallSnapshot(snapshot state.Snapshot) {
	s.process.Tracef("n%d g%d installs the snapshot at index %d", s.process.ID, s.group, snapshot.GetIndex())
	s.finishSaving()
	s.MemoryStore.InstallSnapshot(snapshot)
	s.computeHash()
	s.process.Counters["installed snapshots"]++
}

// EraseStore empties one store of a stopped node.
func (n *Node) EraseStore(group layout.GroupID) { n.Disk.replaceStore(group, nil) }
