package dump

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

// overlay is the state.Store on which a log is replayed: a checkpoint, with the later writes in memory.
type overlay struct {
	// MemoryStore stays empty. It supplies the methods that have no effect on rows.
	*state.MemoryStore
	checkpoint *store.OfflineStore
	written    [state.TableCount]map[string][]byte
	// sortedKeys has the keys of written, or is nil after a Put.
	sortedKeys [state.TableCount][]string
	// lostRows are the accounts or SKUs whose stored value is unreadable, and whose changes are therefore dropped.
	lostRows map[string]bool
	// hasWrite is set by each Put, and newRecords is extended by each one to state.Outcomes.
	hasWrite   bool
	newRecords [][]byte
	onDamage   func(state.Table, error)
	// err is the first failure of a scan that is not damage.
	err error
}

var (
	_ state.Store         = (*overlay)(nil)
	_ state.LaterRowStore = (*overlay)(nil)
)

func newOverlay(checkpoint *store.OfflineStore, onDamage func(state.Table, error)) *overlay {
	o := &overlay{MemoryStore: state.NewMemoryStore(), checkpoint: checkpoint, lostRows: map[string]bool{}, onDamage: onDamage}
	for table := range o.written {
		o.written[table] = map[string][]byte{}
	}
	return o
}

func (o *overlay) GetCheckpoint() state.Checkpoint { return o.checkpoint.GetCheckpoint() }

func (o *overlay) Put(table state.Table, key, value []byte) {
	o.hasWrite = true
	if table.GetSpec().Scope != state.DerivedScope && (table != state.Rows || !o.lostRows[string(key)]) {
		o.written[table][string(key)], o.sortedKeys[table] = bytes.Clone(value), nil
	}
	if table == state.Outcomes {
		o.newRecords = append(o.newRecords, o.written[table][string(key)])
	}
}

func (o *overlay) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	if value, isFound = o.written[table][string(key)]; isFound {
		return value, true
	}
	value, isFound, err := o.checkpoint.Get(table, key)
	if err != nil {
		o.onDamage(table, err)
		if table == state.Rows {
			o.lostRows[string(key)] = true
		}
	}
	return value, isFound
}

// Scan skips what is damaged.
func (o *overlay) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	written := o.written[table]
	if o.sortedKeys[table] == nil {
		o.sortedKeys[table] = slices.Sorted(maps.Keys(written))
	}
	first, _ := slices.BinarySearch(o.sortedKeys[table], string(start))
	keys, isActive := o.sortedKeys[table][first:], true
	err := o.checkpoint.ScanIntact(table, start, func(key, value []byte) bool {
		for ; isActive && len(keys) > 0 && keys[0] < string(key); keys = keys[1:] {
			isActive = visit([]byte(keys[0]), written[keys[0]])
		}
		if isActive && (len(keys) == 0 || keys[0] != string(key)) {
			isActive = visit(key, value)
		}
		return isActive
	}, func(err error) { o.onDamage(table, err) })
	o.err = cmp.Or(o.err, err)
	for ; isActive && len(keys) > 0; keys = keys[1:] {
		isActive = visit([]byte(keys[0]), written[keys[0]])
	}
}

func (o *overlay) PutRow(key []byte, _ *state.RowHint, value []byte) { o.Put(state.Rows, key, value) }

func (o *overlay) GetRow(key []byte, _ *state.RowHint) ([]byte, bool) { return o.Get(state.Rows, key) }

func (*overlay) CacheRow([]byte, *state.RowHint, []byte) {}

// To a participant, a lost row is like one of state.LaterRowStore: its value means nothing, and the store ignores its writes.

func (o *overlay) GetRowOrLater(table state.Table, key []byte, _ *state.RowHint, _ bool) (value []byte, isFound, isLost bool) {
	value, isFound = o.Get(table, key)
	return value, isFound, false
}

// DeferChange is never called, because GetRowOrLater never returns isLost.
func (*overlay) DeferChange(state.Table, []byte, []byte) {}

func (o *overlay) IsLaterRow(key []byte) bool { return o.lostRows[string(key)] }

func (*overlay) GetLaterRowIndex() uint64 { return 0 }
