package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const format1Path = testStorePath + "/db-1"

// createFormat1Checkpoints returns a store that was never reopened, with one sstable of rowCount accounts per checkpoint.
func createFormat1Checkpoints(t *testing.T, checkpointCount uint64, rowCount int) *vfs.MemFS {
	disk, comparer, random := vfs.NewCrashableMem(), *pebble.DefaultComparer, newKeyGenerator().Rand
	comparer.Name = "checkoutdb.v1"
	db, err := pebble.Open(format1Path, &pebble.Options{
		FS: disk, Comparer: &comparer, DisableWAL: true, DisableAutomaticCompactions: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises,
	})
	requireNoError(t, err)
	encodePair := func(a, b uint64) []byte {
		return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, a), b)
	}
	for index := uint64(1); index <= checkpointCount; index++ {
		for range rowCount {
			requireNoError(t, db.Set(fmt.Appendf([]byte{byte(state.Rows)}, "%016x", random.Uint64()), encodePair(random.Uint64(), random.Uint64()), pebble.NoSync))
		}
		requireNoError(t, errors.Join(db.Set([]byte{0, 0, 0, 0, 0}, encodePair(index, 1), pebble.NoSync), db.Flush()))
	}
	requireNoError(t, errors.Join(db.Close(), replaceFile(disk, "/data/"+identityFileName, []byte(format1Identity))))
	return cloneDisk(disk)
}

func TestFormat1StoreWithDamagedManifestLosesNoFile(t *testing.T) {
	const checkpointCount = 3
	original := createFormat1Checkpoints(t, checkpointCount, 1)
	names, err := original.List(format1Path)
	requireNoError(t, err)
	path := filepath.Join(format1Path, names[slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, "MANIFEST-") })])
	intact, err := readFile(original, path)
	requireNoError(t, err)
	// A manifest that ends after a record with a checkpoint equals that of a crash before the next record.
	const recordHeaderSize = 7
	var recordEnds []int
	for end := 0; end < len(intact); recordEnds = append(recordEnds, end) {
		end += recordHeaderSize + int(binary.LittleEndian.Uint16(intact[end+4:]))
	}
	for offset := range intact {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1 << (offset % 8)
		manifests := [][]byte{flipped}
		if !slices.Contains(recordEnds[len(recordEnds)-checkpointCount:], offset) {
			manifests = append(manifests, intact[:offset])
		}
		for _, contents := range manifests {
			disk := cloneDisk(original)
			directory := openTestDirectory(t, disk, Options{})
			requireNoError(t, errors.Join(replaceFile(disk, path, contents), directory.MigrateStore(t.Context(), "group", copyRows, func(int) {})))
			store, err := directory.OpenStore("group", func() {})
			requireNoError(t, err)
			if kept, _ := disk.List(format1Path); store.GetCheckpoint().Index != checkpointCount && (len(kept) < len(names) || store.GetDamage() == nil) {
				t.Fatalf("offset %d of %d bytes: checkpoint %d, damage %v, old files %v", offset, len(contents), store.GetCheckpoint().Index, store.GetDamage(), kept)
			}
			requireNoError(t, directory.Close())
		}
	}
}

// limitedFS reports a constant amount of free space.
type limitedFS struct {
	vfs.FS
	freeSize   int64
	queryCount *atomic.Int64
}

func (f limitedFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	f.queryCount.Add(1)
	return vfs.DiskUsage{AvailBytes: uint64(f.freeSize)}, nil
}

func TestMigrationDoesNotMergeInSpaceThatItNeeds(t *testing.T) {
	disk := createFormat1Checkpoints(t, 1, 3000)
	names, err := disk.List(format1Path)
	requireNoError(t, err)
	var createdCount atomic.Int64
	limited := limitedFS{queryCount: new(atomic.Int64), FS: injectErrors(disk, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, fileSuffix) {
			createdCount.Add(1)
		}
		return nil
	})}
	for _, name := range names {
		info, err := disk.Stat(filepath.Join(format1Path, name))
		requireNoError(t, err)
		limited.freeSize += info.Size()
	}
	requireNoError(t, openTestDirectory(t, limited, Options{}).MigrateStore(t.Context(), "group", copyRows, func(int) {}))
	names, err = disk.List(testStorePath)
	requireNoError(t, err)
	if keptCount := int64(len(names) - len(manifestNames)); createdCount.Load() != keptCount || limited.queryCount.Load() == 0 {
		t.Fatalf("%d files were created and %d kept, for %d due merges; expected due merges and no temporary file", createdCount.Load(), keptCount, limited.queryCount.Load())
	}
}
