package reshard

import (
	"reflect"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A ChangeLog embeds its store, so a method that it does not override would write past it, and targets would miss that write.
func TestChangeLogOverridesEveryWriteOfStore(t *testing.T) {
	harmless := []string{
		"CacheRow", "Get", "GetCheckpoint", "GetRow", "HasManyRows", "InstallSnapshot", "IsLoading", "IsSaving", "LoadRows", "MayContainHash", "MayMissRows",
		"NeedsCheckpoint", "Poll", "PrefetchHash", "PrefetchRows", "Preload", "SaveCheckpoint", "Scan", "ScanHash", "StartRead",
	}
	writes := map[string]func(*ChangeLog) (hasWritten bool){
		"Put":      func(c *ChangeLog) bool { c.Put(state.Rows, []byte("key"), nil); return true },
		"PutRow":   func(c *ChangeLog) bool { c.PutRow([]byte("key"), nil, nil); return true },
		"DebitRow": func(c *ChangeLog) bool { return c.DebitRow([]byte("key"), nil, 1) },
	}
	for method := range reflect.TypeFor[state.Store]().Methods() {
		changes := NewChangeLog(debitingStore{state.NewMemoryStore()}, layout.Payment, 1, nil)
		switch write := writes[method.Name]; {
		case write == nil && !slices.Contains(harmless, method.Name):
			t.Errorf("state.Store has the new method %s; override it in ChangeLog if it changes a row, and list it here", method.Name)
		case write != nil && write(changes) && len(changes.changes) == 0:
			t.Errorf("%s has written without a change in the log", method.Name)
		}
	}
}

type debitingStore struct{ state.Store }

func (debitingStore) DebitRow([]byte, *state.RowHint, int64) bool { return true }
