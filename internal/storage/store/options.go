package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

const (
	tableCount = int(state.TableCount)
	// checkpointTable holds the state.Checkpoint. Every Pebble key starts with its table's number.
	checkpointTable state.Table = 0

	pebbleFormat = pebble.FormatFlushableIngestExcises
	// bytesPerSync starts writeback early, so that a log's sync never queues behind a whole sstable.
	bytesPerSync   = 512 << 10
	blockCacheSize = 96 << 20
	maxOpenTables  = 1000
	blockSize      = 4 << 10
	filterPolicy   = bloom.FilterPolicy(10)

	maxRowIndexDivisor = 4
)

// budget is one store's share of the node's memory, in bytes.
type budget struct {
	bufferSize, rowCacheSize, filterSize int
	// rowIndexSize is the part of rowCacheSize that the filters and indexes of the sstables with Rows may take.
	rowIndexSize int
	// lastRoundSize is the size of a snapshot's round that needs no further one.
	lastRoundSize int64
}

func newBudget(groupCount, memoryPercent int) budget {
	groupCount = max(groupCount, 1)
	scaleSize := func(size int) int { return size * memoryPercent / 100 }
	rowCacheSize := scaleSize(1024 << 20 / groupCount)
	return budget{
		bufferSize:    scaleSize(min(112<<20/groupCount, 48<<20)),
		rowCacheSize:  rowCacheSize,
		rowIndexSize:  rowCacheSize / maxRowIndexDivisor,
		filterSize:    scaleSize(160 << 20 / groupCount),
		lastRoundSize: 64 << 20,
	}
}

func isIndexTable(table state.Table) bool {
	return table < state.TableCount && table.GetKind() == state.IndexKind
}

func isSequentialTable(table state.Table) bool {
	return table >= state.Outcomes && table <= state.Charges
}

func getTableBounds(table state.Table) pebble.KeyRange {
	return pebble.KeyRange{Start: []byte{byte(table)}, End: []byte{byte(table) + 1}}
}

// comparer orders keys bytewise. An index key's prefix, which the bloom filters hold, is its table and hash.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "checkoutdb.v1"
	c.ComparePointSuffixes, c.CompareRangeSuffixes = bytes.Compare, bytes.Compare
	c.Split = func(key []byte) int {
		if len(key) > 1+state.HashSize && isIndexTable(state.Table(key[0])) {
			return 1 + state.HashSize
		}
		return len(key)
	}
	c.ImmediateSuccessor = func(destination, prefix []byte) []byte {
		successor := append(append(destination, prefix...), 0)
		if size := len(prefix); c.Split(successor[len(destination):]) == size { // A longer key has the same prefix.
			for prefix[size-1] == 0xff {
				size--
			}
			successor = successor[:len(destination)+size]
			successor[len(successor)-1]++
		}
		return successor
	}
	return &c
}()

// newPebbleOptions configures a database that changes only by ingestion. journal/state-store.md explains the values.
func (d *database) newPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                  &databaseFileSystem{d.directory.fileSystem, d},
		Cache:               d.directory.blockCache,
		FileCache:           d.directory.fileCache,
		Comparer:            comparer,
		FormatMajorVersion:  pebbleFormat,
		Logger:              pebbleLogger{d},
		DisableWAL:          true,
		DisableTableStats:   true, // They only estimate deletions, and there are none.
		MemTableSize:        64 << 10,
		BytesPerSync:        bytesPerSync,
		MaxManifestFileSize: 1 << 20,
		// Pebble compacts L0 at half this number of sublevels, and each checkpoint adds one.
		L0CompactionThreshold: 24,
		L0StopWritesThreshold: 1000,
		LBaseMaxBytes:         256 << 20,
		EventListener: &pebble.EventListener{
			BackgroundError: d.logBackgroundError,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { d.reportCorruption(info.Details) },
		},
	}
	options.Experimental.DisableIngestAsFlushable = func() bool { return true }
	options.Experimental.ReadSamplingMultiplier = -1
	options.Experimental.MultiLevelCompactionHeuristic = pebble.NoMultiLevel{}
	// The default scheduler wakes 10 times a second to notice a changed concurrency limit. This one's is constant.
	options.Experimental.CompactionScheduler = compactionScheduler{pebble.NewConcurrencyLimitSchedulerWithNoPeriodicGrantingForTest(), d}
	for level := range options.Levels {
		options.TargetFileSizes[level] = 8 << 20
		options.Levels[level] = pebble.LevelOptions{
			BlockSize:      blockSize,
			IndexBlockSize: 32 << 10,
			FilterPolicy:   filterPolicy,
			Compression:    func() *sstable.CompressionProfile { return sstable.NoCompression },
		}
	}
	options.EnsureDefaults()
	return options
}

func getWriterOptions(table state.Table) sstwriter.Options {
	if isSequentialTable(table) {
		// Reads are for keys that exist, and these tables are most of the bytes on disk.
		return sstwriter.Options{Comparer: comparer, BlockSize: 2 * blockSize, IsCompressed: true}
	}
	return sstwriter.Options{Comparer: comparer, BlockSize: blockSize, FilterPolicy: filterPolicy}
}

// compactionScheduler starts no compaction during pebble.Open, which would wait seconds for it. The next checkpoint does.
type compactionScheduler struct {
	pebble.CompactionScheduler
	database *database
}

func (s compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	if !s.database.isServing.Load() {
		return false, nil
	}
	return s.CompactionScheduler.TrySchedule()
}

func (s compactionScheduler) UpdateGetAllowedWithoutPermission() {
	if s.database.isServing.Load() {
		s.CompactionScheduler.UpdateGetAllowedWithoutPermission()
	}
}
