package storage

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"heathmoor.example/checkoutdb/internal/state"
)

// plainStore writes through Pebble's batches and memtable, and looks an idempotency key up with Get.
type plainStore struct {
	state.Store
	db    *pebble.DB
	batch *pebble.Batch
	key   []byte
}

func (s *plainStore) Put(table state.Table, key, value []byte) {
	s.key = append(append(s.key[:0], byte(table)), key...)
	if table == state.KeyIndex { // Get needs the exact key, so the attempt key becomes the value.
		s.key, value = s.key[:1+state.HashSize], key[state.HashSize:]
	}
	_ = s.batch.Set(s.key, value, nil)
	if s.batch.Count() == 600 {
		if err := s.db.Apply(s.batch, pebble.NoSync); err != nil {
			panic(err)
		}
		s.batch.Reset()
	}
}

func (s *plainStore) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	s.key = append(append(s.key[:0], byte(table)), start[:state.HashSize]...)
	if value, closer, err := s.db.Get(s.key); err == nil {
		visit(value)
		_ = closer.Close()
	}
}

func BenchmarkPlainOrder(b *testing.B) {
	for _, role := range []string{"Replica", "Leader"} {
		b.Run(role, func(b *testing.B) {
			options := openBenchmarkStore(b, b.TempDir()).database.newPebbleOptions()
			options.MemTableSize, options.FlushSplitBytes = 48<<20, 8<<20
			db, err := pebble.Open(b.TempDir(), options)
			requireNoError(b, err)
			w := newCheckoutWorkload(&plainStore{db: db, batch: db.NewBatch()})
			start := getCPUTime(b)
			for number := range b.N {
				if role == "Leader" && w.countKeys(state.KeyIndex, 1<<40+uint64(number)) != 0 {
					b.Fatalf("key %d exists before its checkout", number)
				}
				w.applyOrder(number)
			}
			requireNoError(b, db.Flush())
			for db.Metrics().Compact.NumInProgress > 0 {
				time.Sleep(10 * time.Millisecond)
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N), "cpu-ns/op")
			total := db.Metrics().Total()
			b.ReportMetric(float64(total.TableBytesFlushed+total.TableBytesCompacted)/float64(b.N), "written-B/op")
			requireNoError(b, db.Close())
		})
	}
}
