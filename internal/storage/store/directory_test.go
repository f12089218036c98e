package store

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

func TestOpenDirectoryChecksOwnerAndFormat(t *testing.T) {
	path := filepath.Join(t.TempDir(), "data")
	requireOpenError := func(identity Identity, expected error) {
		t.Helper()
		if _, err := OpenDirectory(Options{Directory: path, Identity: identity}); !errors.Is(err, expected) {
			t.Fatalf("error %v, expected %v", err, expected)
		}
	}
	directory, err := OpenDirectory(Options{Directory: path, Identity: testIdentity})
	requireNoError(t, err)
	if info, err := os.Stat(path); err != nil || info.Mode().Perm() != 0o700 {
		t.Fatalf("directory %v, error %v; expected mode 0700", info, err)
	}
	requireOpenError(testIdentity, ErrInUse)
	requireNoError(t, directory.Close())
	requireOpenError(Identity{"other", testIdentity.NodeName}, ErrWrongIdentity)
	requireOpenError(Identity{testIdentity.ClusterID, "other"}, ErrWrongIdentity)
	requireNoError(t, os.WriteFile(filepath.Join(path, identityFileName), []byte(`{"format_version":4}`), 0o600))
	requireOpenError(testIdentity, ErrNewerFormat)
	requireNoError(t, os.Remove(filepath.Join(path, identityFileName)))
	requireOpenError(testIdentity, ErrWrongIdentity)
}

func TestReplacedFileSurvivesPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	directory := openTestDirectory(t, disk, Options{})
	for _, expected := range []string{"first contents", "second"} {
		requireNoError(t, directory.ReplaceFile("file", []byte(expected)))
		file, err := disk.CrashClone(vfs.CrashCloneCfg{}).Open(directory.getPath("file"))
		requireNoError(t, err)
		actual, err := io.ReadAll(file)
		if err = errors.Join(err, file.Close()); err != nil || string(actual) != expected {
			t.Fatalf("the file has %q with error %v, expected %q", actual, err, expected)
		}
	}
}

// TestLargeBuffersOnDisk covers the mapped buffers, direct I/O and the callback on the real file system.
func TestLargeBuffersOnDisk(t *testing.T) {
	const checkoutCount = 60_000
	options := Options{Directory: t.TempDir(), Identity: testIdentity, GroupCount: 50}
	saved := make(chan struct{}, 100)
	for _, isReopened := range []bool{false, true} {
		directory, err := OpenDirectory(options)
		requireNoError(t, err)
		store, err := directory.OpenStore("group", func() { sendSignal(saved) })
		requireNoError(t, err)
		w := newCheckoutWorkload(store)
		for number := 0; number < checkoutCount && !isReopened; number++ {
			w.applyOrder(number)
			store.Put(state.Rows, w.getAccountKey(uint64(number)), []byte{byte(number)})
			if store.NeedsCheckpoint() || number == checkoutCount-1 {
				startCheckpoint(store, state.Checkpoint{Index: uint64(number)})
			}
		}
		if !isReopened {
			<-saved
			waitForSave(store)
		}
		for number := range uint64(checkoutCount) {
			value, _ := store.Get(state.Rows, w.getAccountKey(number))
			if len(value) != 1 || value[0] != byte(number) || w.countKeys(state.KeyIndex, 1<<40+number) != 1 || w.countKeys(state.KeyIndex, number) != 0 {
				t.Fatalf("checkout %d has a wrong row or key (reopened: %t)", number, isReopened)
			}
		}
		requireNoError(t, directory.Close())
	}
}

func TestSmallCheckpointsDoNotAccumulateFiles(t *testing.T) {
	store := openTestStore(t, vfs.NewMem(), Options{})
	for number := range 200 {
		store.Put(state.Outcomes, []byte{byte(number)}, nil)
		startCheckpoint(store, state.Checkpoint{Index: uint64(number)})
	}
	waitForMerges(store)
	rowCount, fileCount := len(listRows(store, state.Outcomes, nil, -1)), len(store.reader.version.listFiles())
	if rowCount != 200 || fileCount > mergeRatio {
		t.Fatalf("%d rows in %d files, expected 200 in at most %d", rowCount, fileCount, mergeRatio)
	}
}

func TestDirectoryThatIsDeletedWhileOpenIsRestored(t *testing.T) {
	disk, model := createSavedStore(t)
	store := openTestStore(t, disk, Options{})
	requireNoError(t, errors.Join(store.directory.ReplaceFile("settings", []byte("values")), disk.RemoveAll("/data")))
	requireNoError(t, errors.Join(store.verifyDirectory(), store.Repair(nil, 1), store.directory.Close()))
	requireEqualStores(t, openTestStore(t, disk, Options{}), model)
	if contents, err := readFile(disk, "/data/settings"); string(contents) != "values" {
		t.Fatalf("the file has %q with error %v, expected \"values\"", contents, err)
	}
}
