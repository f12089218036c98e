package memtable

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// writeTable returns the sstable with the rows of rows.
func writeTable(t testing.TB, sorter *Sorter, table state.Table, rows *Table) *sstable.File {
	disk, path := vfs.Default, filepath.Join(t.TempDir(), "file")
	output, err := sstable.CreateOutput(disk, path, false, nil)
	if err != nil {
		t.Fatal(err)
	}
	writer := sstable.NewWriter(output, table, rows.SortDictionary())
	writeError := sorter.WriteView(&rows.View, writer, nil)
	descriptor, finishError := writer.Finish()
	file, err := sstable.Open(sstable.NewHandleCache(disk, 1), path, descriptor, func() { t.Error("the file is damaged") })
	if err := errors.Join(writeError, finishError, output.Close(), err); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestWriteViewKeepsTheLatestRowOfEachKeyInOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawBytes := func(size, alphabetSize int) (key []byte) {
		for range size {
			key = append(key, byte(random.IntN(alphabetSize)))
		}
		return key
	}
	for name, test := range map[string]struct {
		table   state.Table
		drawKey func() []byte
	}{
		"one key":        {state.Rows, func() []byte { return []byte("key") }},
		"decimal":        {state.Rows, func() []byte { return fmt.Appendf(nil, "account-%d", random.IntN(20_000)) }},
		"final zeros":    {state.Rows, func() []byte { return drawBytes(random.IntN(8), 2) }},
		"all byte pairs": {state.Rows, func() []byte { return drawBytes(8, 256) }},
		"nested prefixes": {state.Rows, func() []byte {
			return fmt.Appendf(nil, "%d-long-tenant-name-%d-long-region-name-%d", random.IntN(3), random.IntN(40), random.IntN(200))
		}},
		"rare prefix": {state.Rows, func() []byte { return fmt.Appendf(nil, "%d-name-%d", random.IntN(5000)/4999, random.IntN(9000)) }},
		"sequences": {state.Charges, func() []byte {
			return binary.BigEndian.AppendUint64([]byte{0, byte(random.IntN(3)), 0, 0}, 1<<48-5000+random.Uint64N(10_000))
		}},
		"index": {state.CustomerIndex, func() []byte {
			return append(binary.BigEndian.AppendUint64(nil, random.Uint64N(1+random.Uint64N(300))*0x9e3779b97f4a7c15), drawBytes(6, 4)...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			var sorter Sorter
			defer sorter.Free()
			for _, rowCount := range []int{1, 2, 30, 700, 20_000} {
				arena := NewArena(256 << 10) // The most rows outgrow it.
				rows, other, expected := arena.NewTable(test.table.GetKind()), arena.NewTable(state.RecordKind), map[string]string{}
				for i := range rowCount {
					key, value := test.drawKey(), strconv.Itoa(i)
					if test.table.GetKind() == state.IndexKind {
						value = ""
					}
					rows.Put(key, []byte(value))
					other.Put(key, key)
					expected[string(key)] = value
				}
				var cursor sstable.Cursor
				isValid, err := cursor.Seek(writeTable(t, &sorter, test.table, rows), nil)
				for _, key := range slices.Sorted(maps.Keys(expected)) {
					if !isValid || string(cursor.Key) != key || string(cursor.Value) != expected[key] {
						t.Fatalf("%d rows: read %x=%q (%t, %v), expected %x=%q", rowCount, cursor.Key, cursor.Value, isValid, err, key, expected[key])
					}
					isValid, err = cursor.Next()
				}
				if isValid || err != nil {
					t.Fatalf("%d rows: the file continues with %x, or fails: %v", rowCount, cursor.Key, err)
				}
				arena.Free()
			}
		})
	}
}

func getCPUTime(b *testing.B) (nanoseconds int64) {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkWriteView sorts and encodes a full buffer's table.
func BenchmarkWriteView(b *testing.B) {
	const rowCount = 200_000
	random := rand.New(rand.NewPCG(1, 2))
	getAttemptKey := func(number int) []byte {
		return binary.BigEndian.AppendUint64([]byte{0, 0}, 1<<48|1<<41+uint64(number&^255|number*77&255))
	}
	for name, test := range map[string]struct {
		table   state.Table
		drawRow func(number int) (key, value []byte)
	}{
		"accounts": {state.Rows, func(int) (key, value []byte) {
			return fmt.Appendf(nil, "customer-%d", 4*random.IntN(250_000)), binary.LittleEndian.AppendUint64(make([]byte, 8), random.Uint64N(1<<20))
		}},
		"uuids": {state.Rows, func(int) (key, value []byte) {
			return fmt.Appendf(nil, "%016x%016x", random.Uint64(), random.Uint64()), binary.LittleEndian.AppendUint64(make([]byte, 8), random.Uint64N(1<<20))
		}},
		"records": {state.Outcomes, func(number int) (key, value []byte) {
			key = getAttemptKey(number)
			return key, fmt.Appendf(nil, "%s-time-%d-customer-%d-a-long-key-%d-catalog-sku-%d-00000", key, number/256, random.IntN(1e6), number, random.IntN(1000))
		}},
		"index": {state.KeyIndex, func(number int) (key, value []byte) {
			return append(binary.BigEndian.AppendUint64(nil, random.Uint64()), getAttemptKey(number)...), nil
		}},
	} {
		b.Run(name, func(b *testing.B) {
			arena, sorter := NewArena(64<<20), new(Sorter)
			rows := arena.NewTable(test.table.GetKind())
			defer arena.Free()
			defer sorter.Free()
			for number := range rowCount {
				rows.Put(test.drawRow(number))
			}
			b.ReportMetric(float64(writeTable(b, sorter, test.table, rows).Size)/rowCount, "disk-B/row")
			start := getCPUTime(b)
			for range b.N {
				writeTable(b, sorter, test.table, rows)
			}
			b.ReportMetric(float64(getCPUTime(b)-start)/float64(b.N*rowCount), "cpu-ns/row")
		})
	}
}
