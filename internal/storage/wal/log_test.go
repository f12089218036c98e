package wal

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

var testGroups = []layout.GroupID{3, 700}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// logModel is the expected contents. Releasing does not change it.
type logModel map[layout.GroupID]raftlog.GroupLog

func getLastIndex(log raftlog.GroupLog) uint64 { return log.BaseIndex + uint64(len(log.Entries)) }

func (m logModel) withRecords(records []raftlog.Record) logModel {
	m = maps.Clone(m)
	for _, record := range records {
		log := m[record.Group]
		if record.IsReset {
			log = raftlog.GroupLog{BaseIndex: record.ResetIndex}
		}
		if len(record.Entries) > 0 {
			log.BaseIndex = min(log.BaseIndex, record.Entries[0].Index-1)
			log.Entries = slices.Concat(log.Entries[:record.Entries[0].Index-1-log.BaseIndex], record.Entries)
		}
		log.State = record.State
		m[record.Group] = log
	}
	return m
}

// isSuffix reports whether actual equals m, apart from IsVerified, Damage and missing entries at the start.
func (m logModel) isSuffix(actual logModel) bool {
	for _, group := range testGroups {
		a, e := actual[group], m[group]
		a.State.IsVerified, a.State.Damage = e.State.IsVerified, e.State.Damage
		if a.State != e.State || getLastIndex(a) != getLastIndex(e) || len(a.Entries) > len(e.Entries) ||
			len(a.Entries) > 0 && !reflect.DeepEqual(a.Entries, e.Entries[len(e.Entries)-len(a.Entries):]) {
			return false
		}
	}
	return true
}

type harness struct {
	testing.TB
	random      *rand.Rand
	source      *rand.ChaCha8
	files       FileSystem
	marks       *watermark.Store
	segmentSize int
	log         *Log
	model       logModel
	released    map[layout.GroupID]uint64
}

func newHarness(t testing.TB, seed int, files FileSystem) *harness {
	source := rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)})
	h := &harness{
		TB: t, random: rand.New(source), source: source, files: files, marks: watermark.NewMemoryStore(),
		segmentSize: 16 * files.GetBlockSize(), released: map[layout.GroupID]uint64{},
	}
	h.model = h.reopen()
	t.Cleanup(func() { requireNoError(t, h.log.Close()) })
	return h
}

func newMemoryHarness(t testing.TB, seed int) (*harness, *MemoryFileSystem) {
	files := NewMemoryFileSystem()
	return newHarness(t, seed, files), files
}

func (h *harness) getOptions() Options {
	return Options{Files: h.files, Marks: h.marks, Groups: testGroups, SegmentSize: h.segmentSize, Random: h.source}
}

func (h *harness) reopen() logModel {
	h.Helper()
	if h.log != nil {
		requireNoError(h, h.log.Close())
	}
	log, logs, err := Open(h.getOptions())
	requireNoError(h, err)
	h.log = log
	return logs
}

func (h *harness) generateRecords() (records []raftlog.Record) {
	for range 1 + h.random.IntN(3) {
		group := testGroups[h.random.IntN(len(testGroups))]
		record := raftlog.Record{Group: group, State: raftlog.ReplicaState{
			HardState:     raftlog.HardState{Term: h.random.Uint64(), Vote: 2, Commit: 3},
			RecoveryState: raftlog.RecoveryState{IsVerified: true, RecoveryTerm: 4, HasKnownLoss: true},
		}}
		for i, field := range listExtensions(&record.State, new(retiredFields)) {
			*field = uint64(5 + i)
		}
		lastIndex := getLastIndex(h.model.withRecords(records)[group])
		switch h.random.IntN(30) {
		case 0:
			lastIndex = h.random.Uint64N(lastIndex + 50)
			record.IsReset, record.ResetIndex = true, lastIndex
		case 1, 2:
			lastIndex -= h.random.Uint64N(min(lastIndex, 20) + 1)
		}
		for i := range h.random.Uint64N(4) {
			data := bytes.Repeat([]byte{byte(h.random.Int())}, 1+h.random.IntN(100))
			record.Entries = append(record.Entries, raftlog.Entry{Index: lastIndex + 1 + i, Term: h.random.Uint64N(9), Data: data})
		}
		records = append(records, record)
	}
	return records
}

func (h *harness) acceptRecords(records []raftlog.Record) {
	h.model = h.model.withRecords(records)
	for _, record := range records {
		if record.IsReset {
			h.released[record.Group] = 0
		} else if len(record.Entries) > 0 {
			h.released[record.Group] = min(h.released[record.Group], record.Entries[0].Index-1)
		}
	}
}

func (h *harness) appendRecords(count int) {
	h.Helper()
	for range count {
		records := h.generateRecords()
		requireNoError(h, h.log.Append(records))
		h.acceptRecords(records)
	}
}

func (h *harness) releaseEntries() {
	for _, group := range testGroups {
		lastIndex := getLastIndex(h.model[group])
		index := lastIndex - h.random.Uint64N(min(lastIndex, 10)+1)
		h.released[group] = max(h.released[group], index)
		h.log.Release(group, index)
	}
}

func (h *harness) isComplete(actual logModel) bool {
	return h.model.isSuffix(actual) && !slices.ContainsFunc(testGroups, func(group layout.GroupID) bool {
		return actual[group].BaseIndex > max(h.released[group], h.model[group].BaseIndex)
	})
}

// checkRecovered requires actual to be complete, and to keep IsVerified only if isProven.
func (h *harness) checkRecovered(actual logModel, isProven bool) {
	h.Helper()
	if !h.isComplete(actual) {
		h.Fatalf("recovered %v, expected %v with released indexes %v", actual, h.model, h.released)
	}
	for _, group := range testGroups {
		log := h.model[group]
		if !isProven {
			log.State.IsVerified = false
		}
		h.model[group] = log
		if actual[group].State != log.State {
			h.Fatalf("group %d has %+v, expected %+v", group, actual[group].State, log.State)
		}
	}
}

func requireUnverified(t *testing.T, logs logModel) {
	t.Helper()
	for group, log := range logs {
		if log.State.IsVerified {
			t.Fatalf("group %d is verified", group)
		}
	}
}

// crashDuringAppend interrupts an Append, and sometimes the next Open, with a process crash or a power loss.
func (h *harness) crashDuringAppend(files *MemoryFileSystem) {
	var records []raftlog.Record
	files.CrashDuringWrite(h.random.IntN(4))
	for records = h.generateRecords(); h.log.Append(records) == nil; records = h.generateRecords() {
		h.acceptRecords(records)
	}
	files.Crash(h.random)
	isProven := h.random.IntN(2) == 0
	if !isProven {
		h.marks = watermark.NewMemoryStore()
	}
	if h.random.IntN(2) == 0 {
		files.CrashDuringWrite(0)
		if _, _, err := Open(h.getOptions()); err != nil && !errors.Is(err, ErrCrashed) {
			h.Fatal(err)
		}
		files.Crash(h.random)
	}
	actual := h.reopen()
	if !h.model.isSuffix(actual) {
		h.acceptRecords(records)
	}
	h.checkRecovered(actual, isProven)
}

func TestRandomOperationsAndCrashes(t *testing.T) {
	for seed := range 200 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, files := newMemoryHarness(t, seed)
			for range 150 {
				switch h.random.IntN(10) {
				case 0:
					h.checkRecovered(h.reopen(), true)
				case 1, 2:
					h.crashDuringAppend(files)
				case 3:
					records := h.generateRecords()
					files.SetWriteError(syscall.ENOSPC)
					for range 2 {
						if err := h.log.Append(records); !errors.Is(err, syscall.ENOSPC) {
							t.Fatalf("Append returned %v, expected ENOSPC", err)
						}
						h.releaseEntries()
					}
					files.SetWriteError(nil)
					requireNoError(t, h.log.Append(records))
					h.acceptRecords(records)
				case 4, 5:
					h.releaseEntries()
				default:
					h.appendRecords(1 << h.random.IntN(2+seed%6))
				}
			}
		})
	}
}

func TestOSFileSystemRecyclesSegments(t *testing.T) {
	h := newHarness(t, 1, NewOSFileSystem(t.TempDir()+"/wal"))
	for range 20 {
		h.appendRecords(20)
		h.releaseEntries()
	}
	if names, err := h.files.ListFiles(); err != nil || len(names) > 6 {
		t.Fatalf("files %v, error %v; expected at most 6 files", names, err)
	}
	h.checkRecovered(h.reopen(), true)
	h.marks = nil
	h.checkRecovered(h.reopen(), false)
}

func TestReleaseRemovesExcessSpares(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendRecords(400)
	for _, group := range testGroups {
		h.released[group] = math.MaxUint64
		h.log.Release(group, math.MaxUint64)
	}
	if len(files.files) != maxSpareCount+1 {
		t.Fatalf("%d files, expected %d", len(files.files), maxSpareCount+1)
	}
	h.checkRecovered(h.reopen(), true)
}

func TestOldDiskIsUnverified(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	h.appendRecords(20)
	oldFiles := files.Clone()
	h.appendRecords(1)
	h.files = oldFiles
	requireUnverified(t, h.reopen())
	requireUnverified(t, h.reopen())
	h.files = files // A higher sequence number, but of the previous incarnation.
	requireUnverified(t, h.reopen())
	h.files = NewMemoryFileSystem()
	requireUnverified(t, h.reopen())
}

func TestDamageYieldsUnverifiedEarlierState(t *testing.T) {
	unverifiedCount := 0
	for seed := range 1000 {
		h, files := newMemoryHarness(t, seed)
		history := []logModel{h.model}
		for i := range 30 {
			h.appendRecords(1)
			history = append(history, h.model)
			if i == 15 {
				h.releaseEntries()
			}
		}
		intact := files.Clone()
		if names, _ := files.ListFiles(); seed%4 == 0 {
			requireNoError(t, files.RemoveFile(names[h.random.IntN(len(names))]))
		} else {
			files.CorruptByte(h.random)
		}
		damaged := files.Clone()
		actual := h.reopen()
		if !h.isComplete(actual) {
			unverifiedCount++
			requireUnverified(t, actual)
			if h.log.GetDamage() == nil {
				t.Fatalf("seed %d: entries are missing, but GetDamage returned nil", seed)
			}
		}
		if isEndLost, damage := !h.model.isSuffix(actual), actual[testGroups[0]].State.Damage; isEndLost != (damage != raftlog.Undamaged) {
			t.Fatalf("seed %d: Damage is %d, but isEndLost is %t", seed, damage, isEndLost)
		}
		if !slices.ContainsFunc(history, func(m logModel) bool { return m.isSuffix(actual) }) {
			t.Fatalf("seed %d: recovered %v, which is not an earlier state", seed, actual)
		}
		// A repaired byte, as after a transient read error, can restore earlier entries but must not change the end of the log.
		for name, contents := range damaged.files {
			for i, value := range contents.data {
				if current := files.files[name]; value != intact.files[name].data[i] && current != nil && bytes.Equal(current.data, contents.data) {
					current.data[i] = intact.files[name].data[i]
				}
			}
		}
		if again := h.reopen(); !again.isSuffix(actual) && !actual.isSuffix(again) {
			t.Fatalf("seed %d: the second Open recovered %v, expected %v", seed, again, actual)
		}
	}
	if unverifiedCount < 300 {
		t.Fatalf("only %d faults lost data, expected at least 300", unverifiedCount)
	}
}

func TestNewerVersionIsAnError(t *testing.T) {
	h, files := newMemoryHarness(t, 1)
	copy(files.files["000001.wal"].data, appendPreamble(nil, formatVersion+1))
	if _, _, err := Open(h.getOptions()); !errors.Is(err, ErrNewerFormat) || len(files.files) != 1 {
		t.Fatalf("error %v and %d files, expected ErrNewerFormat and 1", err, len(files.files))
	}
}

func TestAppendRejectsInvalidRecords(t *testing.T) {
	h, _ := newMemoryHarness(t, 1)
	for _, record := range []raftlog.Record{
		{Group: 4},
		{Group: 3, Entries: []raftlog.Entry{{Index: 0}}},
		{Group: 3, Entries: []raftlog.Entry{{Index: 2}}},
		{Group: 3, Entries: []raftlog.Entry{{Index: 1}, {Index: 1}}},
	} {
		if h.log.Append([]raftlog.Record{record}) == nil {
			t.Errorf("Append accepted %+v", record)
		}
	}
	h.checkRecovered(h.reopen(), true)
}

// FuzzOpen uses data as a segment and, because random bytes rarely have a valid checksum, as a frame's payload.
func FuzzOpen(f *testing.F) {
	h, files := newMemoryHarness(f, 1)
	h.appendRecords(10)
	for _, contents := range files.files {
		f.Add(contents.data)
		f.Add(contents.data[:len(contents.data)/2])
		f.Add(appendRecord(nil, &h.generateRecords()[0]))
	}
	f.Add(appendRecord(nil, &raftlog.Record{Group: 3, IsReset: true, ResetIndex: math.MaxUint64 - 1, Entries: []raftlog.Entry{{Index: math.MaxUint64}, {}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, isPayload := range []bool{false, true} {
			h, files := newMemoryHarness(t, 2)
			h.marks = nil
			if contents := files.files["000001.wal"]; isPayload {
				frame := append(make([]byte, frameHeaderSize+tagSize), data...)
				sealFrame(frame, tagSize+len(data), h.log.last)
				contents.data = append(contents.data, frame...)
			} else if _, err := parseSegmentStart(data); err == nil {
				contents.data = bytes.Clone(data)
			}
			first := h.reopen()
			requireUnverified(t, first)
			if second := h.reopen(); !first.isSuffix(second) {
				t.Fatalf("the second Open recovered %v, expected %v", second, first)
			}
		}
	})
}
