package store

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// A failed write of the second copy leaves the same files as a kill before it.
func TestInterruptedFirstManifestsAreNoDamage(t *testing.T) {
	for restartCount := range 3 {
		disk := vfs.NewMem()
		fullDisk := injectErrors(disk, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, manifestNames[1]) {
				return syscall.ENOSPC
			}
			return nil
		})
		for i := range 1 + restartCount {
			store := openTestStore(t, fullDisk, Options{})
			if err := store.GetDamage(); err != nil {
				t.Errorf("start %d on the full disk has the damage %v", i, err)
			}
			if err := store.initializeManifests(); err == nil {
				t.Errorf("start %d can write sstables without the second manifest", i)
			}
			requireNoError(t, store.directory.Close())
		}
		store, model := openTestStore(t, disk, Options{}), state.NewMemoryStore()
		if err := store.GetDamage(); err != nil {
			t.Errorf("the start after %d restarts has the damage %v", restartCount, err)
		}
		saveRows(newKeyGenerator(), 1, store, model)
		waitForSave(store)
		requireNoError(t, store.directory.Close())
		store = openTestStore(t, disk, Options{})
		requireNoError(t, store.GetDamage())
		requireEqualStores(t, store, model)
	}
}
