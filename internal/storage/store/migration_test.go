package store

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const format1Identity = `{"format_version":1,"cluster_id":"cluster","node_name":"node"}`

// createFormat1Disk imitates the release. The end-to-end tests migrate files that the release itself wrote.
func createFormat1Disk(t *testing.T) (*vfs.MemFS, *state.MemoryStore) {
	disk, model := vfs.NewCrashableMem(), state.NewMemoryStore()
	newKeyGenerator().putRows(150, model)
	model.SaveCheckpoint(state.Checkpoint{Index: 9, Term: 2, Metadata: []byte("metadata")})
	model.CompleteCheckpoint()
	comparer := *pebble.DefaultComparer
	comparer.Name = "checkoutdb.v1"
	db, err := pebble.Open(testStorePath+"/db-3", &pebble.Options{FS: disk, Comparer: &comparer, DisableWAL: true, FormatMajorVersion: pebble.FormatFlushableIngestExcises})
	requireNoError(t, err)
	for table := state.Outcomes; table < state.TableCount; table++ {
		model.Scan(table, nil, func(key, value []byte) bool {
			requireNoError(t, db.Set(append([]byte{byte(table)}, key...), value, pebble.NoSync))
			return true
		})
	}
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, 9), 2)
	requireNoError(t, errors.Join(
		db.Set([]byte{0, 0, 0, 0, 0}, header, pebble.NoSync), db.Set([]byte{0, 0, 0, 0, 1}, []byte("metadata"), pebble.NoSync), db.Flush(), db.Close(),
		replaceFile(disk, "/data/"+identityFileName, []byte(format1Identity)),
	))
	return cloneDisk(disk), model
}

func cloneDisk(disk *vfs.MemFS) *vfs.MemFS {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 2))})
}

func copyRows(old state.Reader, metadata []byte, put state.PutFunc) ([]byte, error) {
	for table := state.Outcomes; table < state.TableCount; table++ {
		old.Scan(table, nil, func(key, value []byte) bool {
			put(table, key, value)
			return true
		})
	}
	return metadata, nil
}

func requireMigrated(t *testing.T, disk vfs.FS, model state.Store) {
	t.Helper()
	directory := openTestDirectory(t, disk, Options{})
	requireNoError(t, directory.MigrateStore(t.Context(), "group", copyRows, func(int) {}))
	store, err := directory.OpenStore("group", func() {})
	requireNoError(t, err)
	requireEqualStores(t, store, model)
	requireNoUnlistedFiles(t, store)
	requireNoError(t, errors.Join(store.GetDamage(), directory.Close()))
}

func TestMigrationSurvivesPowerLossAtEveryWrite(t *testing.T) {
	disk, model := createFormat1Disk(t)
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	requireMigrated(t, injectErrors(disk, func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}), cloneDisk(disk))
		}
		return nil
	}), model)
	for _, crashed := range crashes {
		requireMigrated(t, crashed, model)
	}
}

func TestMigrationSurvivesFullDiskAtEveryWrite(t *testing.T) {
	original, model := createFormat1Disk(t)
	for writeCount := int32(0); ; writeCount++ {
		var remainingCount atomic.Int32
		remainingCount.Store(writeCount)
		disk := cloneDisk(original)
		directory := openTestDirectory(t, injectErrors(disk, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && remainingCount.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		}), Options{})
		err := directory.MigrateStore(t.Context(), "group", copyRows, func(int) {})
		if err == nil && writeCount > 0 {
			return
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("MigrateStore returned %v after %d writes, expected ENOSPC", err, writeCount)
		}
		requireMigrated(t, disk, model)
	}
}

func TestFailedMigrationChangesNothing(t *testing.T) {
	disk, _ := createFormat1Disk(t)
	directory := openTestDirectory(t, disk, Options{})
	before := disk.String()
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	for ctx, expected := range map[context.Context]error{t.Context(): io.ErrNoProgress, cancelled: context.Canceled} {
		err := directory.MigrateStore(ctx, "group", func(old state.Reader, metadata []byte, put state.PutFunc) ([]byte, error) {
			_, _ = copyRows(old, metadata, put)
			return nil, io.ErrNoProgress
		}, func(int) {})
		identity, _ := readFile(disk, "/data/"+identityFileName)
		if !errors.Is(err, expected) || disk.String() != before || string(identity) != format1Identity {
			t.Fatalf("error %v, identity %s and files\n%s\nexpected %v, version 1 and\n%s", err, identity, disk, expected, before)
		}
	}
}

// No checksum covers the version in an sstable's footer.
func TestDamagedFormat1StoreIsKeptAndNotMigrated(t *testing.T) {
	original, _ := createFormat1Disk(t)
	names, err := original.List(testStorePath + "/db-3")
	requireNoError(t, err)
	name := "db-3/" + names[slices.IndexFunc(names, func(name string) bool { return strings.HasSuffix(name, fileSuffix) })]
	edits := []func(contents []byte){func(contents []byte) { contents[100]++ }, func(contents []byte) { contents[len(contents)-12] = 2 }}
	for bit := range 8 {
		edits = append(edits, func(contents []byte) { contents[len(contents)-12] ^= 1 << bit })
	}
	for i, edit := range edits {
		disk := cloneDisk(original)
		editFile(t, disk, name, edit)
		requireNoError(t, openTestDirectory(t, disk, Options{}).MigrateStore(t.Context(), "group", copyRows, func(int) {}))
		store := openTestStore(t, disk, Options{})
		_, err := disk.Stat(testStorePath + "/" + name)
		if err != nil || store.GetCheckpoint().Index != 0 || store.GetDamage() == nil {
			t.Fatalf("edit %d: checkpoint %d, damage %v, old file: %v; expected 0, an error and the file", i, store.GetCheckpoint().Index, store.GetDamage(), err)
		}
		if damage := store.GetDamage().Error(); !strings.Contains(damage, "db-3 is damaged, so it was not migrated") {
			t.Fatalf("edit %d: the damage %q does not name the old store", i, damage)
		}
	}
}
