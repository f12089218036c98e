package loadsim

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// log implements replication.Log.
type log process

func (*log) Release(layout.GroupID, uint64) {}

func (l *log) Append(records []raftlog.Record) error {
	if len(records) == 0 {
		return nil
	}
	p, size := (*process)(l), 0
	for _, record := range records {
		stored := p.logs[record.Group]
		stored.State = record.State
		if record.IsReset {
			stored.BaseIndex, stored.Entries = record.ResetIndex, nil
		}
		for _, entry := range record.Entries {
			stored.Entries = append(stored.Entries[:entry.Index-stored.BaseIndex-1], entry)
			size += len(entry.Data)
		}
		p.logs[record.Group] = stored
	}
	p.charge(p.costs.Sync + scaleByKiB(p.costs.LogKiB, size))
	p.usage.SyncCount++
	latency := p.addJitter(p.costs.SyncLatency) + time.Duration(float64(size)/(p.costs.DiskMiBPerSecond*(1<<20))*float64(time.Second))
	if p.costs.SlowSyncLatency > 0 && p.random.IntN(slowSyncPeriod) == 0 {
		latency += time.Duration(p.random.ExpFloat64() * float64(p.costs.SlowSyncLatency))
	}
	if p.conditions.IOPS > 0 {
		latency = max(latency, time.Duration(operationsPerSync*float64(time.Second)/p.conditions.IOPS))
	}
	p.syncEnd = p.shared.now + latency
	return nil
}

const slowSyncPeriod = 20

// operationsPerSync counts the write and the flush of the device's cache.
const operationsPerSync = 2

// writeLog runs the log's actor, and holds it and its output until the write is durable.
func (p *process) writeLog() {
	d := p.drivers[message.LogPort]
	if d == nil || len(d.outgoing) > 0 {
		return
	}
	d.runActor()
	if len(d.outgoing) == 0 {
		return
	}
	p.schedule(max(p.syncEnd, p.shared.now), func() {
		for _, m := range d.outgoing {
			p.deliver(m)
		}
		d.outgoing = d.outgoing[:0]
	})
}

const storeChunkBytes = 256 << 10

// store is a state.Store for millions of rows, which charges for each access. It saves no checkpoint, and can scan only
// the events and the keys of one hash.
type store struct {
	*state.MemoryStore
	process *process
	// locations is keyed by a hash of the table and the key. It has no pointers, so the garbage collector skips it.
	locations map[uint64]location
	chunks    [][]byte
	// recentRows is a direct-mapped cache of the hashes of keys.
	recentRows [64]uint64
}

type location struct{ chunk, start, end uint32 }

func newStore(p *process) *store {
	return &store{MemoryStore: state.NewMemoryStore(), process: p, locations: map[uint64]location{}, chunks: make([][]byte, 1)}
}

func (s *store) findValue(hash uint64) ([]byte, bool) {
	l, isFound := s.locations[hash]
	return s.chunks[l.chunk][l.start:l.end:l.end], isFound
}

func (s *store) addValue(hash uint64, value []byte) {
	last := len(s.chunks) - 1
	if len(s.chunks[last])+len(value) > cap(s.chunks[last]) {
		s.chunks = append(s.chunks, make([]byte, 0, storeChunkBytes))
		last++
	}
	start := len(s.chunks[last])
	s.chunks[last] = append(s.chunks[last], value...)
	s.locations[hash] = location{uint32(last), uint32(start), uint32(start + len(value))}
}

// hashIndexKey locates the first key of an index table with the hash of key. Later keys have consecutive locations.
func hashIndexKey(table state.Table, key []byte) uint64 {
	return binary.BigEndian.Uint64(key) + uint64(table)<<56
}

func (s *store) chargeAccess(table state.Table, key []byte) {
	costs := s.process.costs
	cost := costs.StoreAccess
	if table == state.Rows && costs.RecentRowAccess > 0 {
		hash := xxh3.Hash(key)
		slot := &s.recentRows[hash%uint64(len(s.recentRows))]
		if *slot == hash {
			cost = costs.RecentRowAccess
		}
		*slot = hash
	}
	s.process.charge(cost)
}

func (s *store) Get(table state.Table, key []byte) ([]byte, bool) {
	s.chargeAccess(table, key)
	if table == state.Events || table == state.Holds {
		return s.MemoryStore.Get(table, key)
	}
	return s.findValue(xxh3.HashSeed(key, uint64(table)))
}

func (s *store) Put(table state.Table, key, value []byte) {
	s.chargeAccess(table, key)
	switch {
	case table == state.CustomerIndex || table == state.Charges: // The workload never reads them.
	case table == state.Events || table == state.Holds:
		s.MemoryStore.Put(table, key, value)
	case table.GetKind() == state.IndexKind:
		hash := hashIndexKey(table, key)
		for s.locations[hash] != (location{}) {
			hash++
		}
		s.addValue(hash, key)
	default:
		hash := xxh3.HashSeed(key, uint64(table))
		if stored, isFound := s.findValue(hash); isFound && len(stored) == len(value) {
			copy(stored, value)
		} else {
			s.addValue(hash, value)
		}
	}
}

func (s *store) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	for hash := hashIndexKey(table, start); ; hash++ {
		s.process.charge(s.process.costs.StoreAccess)
		if key, isFound := s.findValue(hash); !isFound || bytes.Compare(key, start) >= 0 && !visit(key) {
			return
		}
	}
}

func (s *store) MayContainHash(table state.Table, hash uint64) bool {
	_, isFound := s.locations[hash+uint64(table)<<56]
	return isFound
}

func (s *store) StartRead(read func(state.Reader), done func(isComplete bool)) {
	read(s)
	done(true)
}

func (s *store) GetRow(key []byte, _ *state.RowHint) ([]byte, bool) { return s.Get(state.Rows, key) }
func (s *store) PutRow(key []byte, _ *state.RowHint, value []byte)  { s.Put(state.Rows, key, value) }
func (*store) Preload(func(state.Reader))                           {}
func (*store) MayMissRows() bool                                    { return false }
func (*store) NeedsCheckpoint() bool                                { return false }
