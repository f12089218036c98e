package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	clusterversion "heathmoor.example/checkoutdb/internal/model/version"
)

var testIdentity = Identity{ClusterID: "cluster", NodeName: "node"}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openTestDirectory(t testing.TB, fileSystem vfs.FS, options Options) *Directory {
	t.Helper()
	options.Directory, options.Identity = "/data", testIdentity
	if options.VersionGate == nil && !usesInitialVersion(t) {
		options.VersionGate = new(clusterversion.Gate)
		options.VersionGate.Activate(clusterversion.Supported.Max)
	}
	requireNoError(t, fileSystem.MkdirAll(options.Directory, 0o700))
	directory, err := openLockedDirectory(options, fileSystem, io.NopCloser(nil))
	requireNoError(t, err)
	directory.budget.rowCacheSize, directory.budget.lastRoundSize, directory.budget.bufferSize = 8<<10, 32<<10, 1<<10
	t.Cleanup(func() { requireNoError(t, directory.Close()) })
	return directory
}

func openTestStore(t testing.TB, fileSystem vfs.FS, options Options) *Store {
	t.Helper()
	store, err := openTestDirectory(t, fileSystem, options).OpenStore("group", func() {})
	requireNoError(t, err)
	return store
}

func pollUntil(store *Store, isDone func() bool) {
	delay := 50 * time.Microsecond
	for store.Poll(); !isDone(); store.Poll() {
		time.Sleep(delay)
		delay = min(2*delay, 20*time.Millisecond)
	}
}

func waitForSave(store *Store) { pollUntil(store, func() bool { return !store.IsSaving() }) }

func waitForMerges(store *Store) {
	for table := range store.writeRates {
		store.writeRates[table].Store(1e9)
	}
	waitForSave(store)
	pollUntil(store, func() bool {
		store.commitMutex.Lock()
		defer store.commitMutex.Unlock()
		return !slices.ContainsFunc(store.current.listFiles(), func(f *file) bool { return f.isMerging })
	})
	store.Poll()
}

func startCheckpoint(store *Store, checkpoint state.Checkpoint) {
	waitForSave(store)
	store.SaveCheckpoint(checkpoint)
}

func installSnapshot(store *Store, snapshot state.Snapshot) {
	waitForSave(store)
	store.InstallSnapshot(snapshot)
	waitForSave(store)
}

func isIndexTable(table state.Table) bool { return table.GetKind() == state.IndexKind }

func transferSnapshot(t testing.TB, source, destination *Store) state.Snapshot {
	t.Helper()
	var stream bytes.Buffer
	requireNoError(t, source.WriteSnapshot(t.Context(), &stream))
	snapshot, err := destination.ReadSnapshot(&stream)
	requireNoError(t, err)
	return snapshot
}

// keyGenerator produces keys with each table's access pattern, and some that violate it.
type keyGenerator struct {
	*rand.Rand
	sequence uint32
	rowCount int
	hints    map[hintOwner]*state.RowHint
}

type hintOwner struct {
	store state.Store
	key   string
}

// getHint keeps hints through evictions, checkpoints and snapshots.
func (g *keyGenerator) getHint(store state.Store, key []byte) *state.RowHint {
	if g.hints == nil {
		g.hints = map[hintOwner]*state.RowHint{}
	}
	owner := hintOwner{store, string(key)}
	if g.hints[owner] == nil {
		g.hints[owner] = new(state.NewRowHint(key))
	}
	return g.hints[owner]
}

// formatRowKey gives some keys the maximum size, and some no common prefix with the others.
func formatRowKey(number int) []byte {
	switch number % 16 {
	case 0:
		return fmt.Appendf(nil, "%0255d", number)
	case 1:
		return fmt.Append(nil, number)
	}
	return fmt.Appendf(nil, "customer-%d", number)
}

func (g *keyGenerator) generateKey(table state.Table) []byte {
	g.sequence++
	sequence := binary.BigEndian.AppendUint32(make([]byte, 6), g.sequence+100-g.Uint32N(100))
	if g.IntN(20) == 0 {
		binary.BigEndian.PutUint32(sequence[6:], g.Uint32N(g.sequence))
	}
	switch {
	case isIndexTable(table):
		hash := uint64(g.IntN(1+g.IntN(2)*500)) * 0x9e3779b97f4a7c15
		return append(binary.BigEndian.AppendUint64(nil, hash), sequence...)
	case g.IntN(50) == 0:
		return bytes.Repeat([]byte{byte(-g.IntN(2))}, g.IntN(12))
	case table == state.Rows:
		return formatRowKey(g.IntN(g.rowCount))
	case table == state.Charges:
		return append([]byte{0, byte(g.IntN(3) * 255)}, sequence...)
	}
	return sequence
}

func (g *keyGenerator) generateTable() state.Table {
	return state.Table(1 + g.IntN(int(state.TableCount)-1))
}

func (g *keyGenerator) putRows(count int, stores ...state.Store) {
	for range count {
		table := g.generateTable()
		key := g.generateKey(table)
		var value []byte
		if table == state.Rows {
			value = binary.BigEndian.AppendUint32(nil, g.Uint32())
		} else if !isIndexTable(table) {
			value = binary.AppendUvarint(nil, g.Uint64N(1<<16))
		}
		for _, store := range stores {
			if table == state.Rows && g.sequence%2 == 0 {
				store.PutRow(key, g.getHint(store, key), value)
			} else {
				store.Put(table, key, value)
			}
		}
	}
}

func listRows(store state.Reader, table state.Table, start []byte, limit int) (rows []string) {
	visit := func(key, value []byte) bool {
		rows = append(rows, fmt.Sprintf("%x=%x", key, value))
		return len(rows) != limit
	}
	if isIndexTable(table) && start != nil {
		store.ScanHash(table, start, func(key []byte) bool { return visit(key, nil) })
	} else {
		store.Scan(table, start, visit)
	}
	return rows
}

func requireEqualStores(t *testing.T, actual, expected state.Store) {
	t.Helper()
	a, e := actual.GetCheckpoint(), expected.GetCheckpoint()
	if a.Index != e.Index || a.Term != e.Term || !bytes.Equal(a.Metadata, e.Metadata) {
		t.Fatalf("checkpoint %d/%d with %d bytes, expected %d/%d with %d", a.Index, a.Term, len(a.Metadata), e.Index, e.Term, len(e.Metadata))
	}
	for table := state.Outcomes; table < state.TableCount; table++ {
		if a, e := listRows(actual, table, nil, -1), listRows(expected, table, nil, -1); !slices.Equal(a, e) {
			t.Fatalf("table %d has %d rows that differ from the expected %d", table, len(a), len(e))
		}
	}
}

func (g *keyGenerator) compareRead(t *testing.T, actual, expected state.Store) {
	t.Helper()
	table, limit := g.generateTable(), 1+g.IntN(40)
	key := g.generateKey(table)
	if isIndexTable(table) && g.IntN(2) == 0 {
		key = key[:state.HashSize]
	}
	if table == state.Rows {
		if g.IntN(2) == 0 {
			actual.LoadRows([][]byte{key, g.generateKey(table), key})
		}
		actual.PrefetchRows([]state.RowHint{*g.getHint(actual, key)}, []state.RowHint{*g.getHint(actual, key)})
	}
	if !isIndexTable(table) {
		a, isFound := actual.Get(table, key)
		if table == state.Rows && g.IntN(2) == 0 {
			a, isFound = actual.GetRow(key, g.getHint(actual, key))
		}
		if e, isExpected := expected.Get(table, key); isFound != isExpected || !bytes.Equal(a, e) {
			t.Fatalf("Get(%d, %x) = %x, %t; expected %x, %t", table, key, a, isFound, e, isExpected)
		}
	}
	if a, e := listRows(actual, table, key, limit), listRows(expected, table, key, limit); !slices.Equal(a, e) {
		t.Fatalf("scan of table %d from %x = %v, expected %v", table, key, a, e)
	}
}

func TestStoreMatchesMemoryStore(t *testing.T) {
	for seed, rowCount := range []int{50, 200, 5000, 5000} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := &keyGenerator{Rand: rand.New(rand.NewPCG(uint64(seed), 0)), rowCount: rowCount}
			fileSystem, model := vfs.NewMem(), state.NewMemoryStore()
			options := Options{VersionGate: new(clusterversion.Gate)}
			store := openTestStore(t, fileSystem, options)
			for step := range uint64(5000) {
				if step == 2500 {
					options.VersionGate.Activate(clusterversion.Second)
				}
				switch action := g.IntN(1000); {
				case action < 300:
					g.putRows(1<<g.IntN(7), store, model)
				case action < 330:
					checkpoint := state.Checkpoint{Index: step, Term: 7, Metadata: bytes.Repeat([]byte{byte(step)}, g.IntN(3)*50_000)}
					startCheckpoint(store, checkpoint)
					model.SaveCheckpoint(checkpoint)
					model.CompleteCheckpoint()
				case action < 331:
					waitForSave(store)
					requireNoError(t, store.directory.Close())
					store = openTestStore(t, fileSystem, options)
					model.Crash()
					requireEqualStores(t, store, model)
				case action < 332:
					waitForSave(store)
					fileSystem = vfs.NewMem()
					destination := openTestStore(t, fileSystem, options)
					g.putRows(100, destination)
					startCheckpoint(destination, state.Checkpoint{Index: 1})
					g.putRows(100, destination)
					installSnapshot(destination, transferSnapshot(t, store, destination))
					store = destination
					model.InstallSnapshot(model.CreateSnapshot())
					requireEqualStores(t, store, model)
				case action < 340:
					table := g.generateTable()
					expected := listRows(model, table, nil, -1)
					var actual []string
					store.StartRead(func(r state.Reader) { actual = listRows(r, table, nil, -1) }, func(isComplete bool) {
						if !isComplete || !slices.Equal(actual, expected) {
							t.Fatalf("StartRead listed %d rows of table %d that differ from the expected %d", len(actual), table, len(expected))
						}
					})
				case action < 400:
					store.Poll()
				default:
					g.compareRead(t, store, model)
				}
			}
			waitForSave(store)
			requireEqualStores(t, store, model)
		})
	}
}
