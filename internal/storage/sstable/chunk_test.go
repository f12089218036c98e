package sstable

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/model/version"
)

type testRow struct{ key, value []byte }

func compareRowKey(row testRow, key []byte) int { return bytes.Compare(row.key, key) }

// writeTestFile sorts rows, and returns those that the file has.
func writeTestFile(t testing.TB, table state.Table, active version.Version, dictionary Dictionary, rows []testRow) (*File, []testRow) {
	slices.SortFunc(rows, func(a, b testRow) int { return compareRowKey(a, b.key) })
	rows = slices.CompactFunc(rows, func(a, b testRow) bool { return bytes.Equal(a.key, b.key) })
	disk := vfs.NewMem()
	output, err := CreateOutput(disk, "file", true, nil)
	if err != nil {
		t.Fatal(err)
	}
	writer := NewWriter(output, table, dictionary)
	writer.UseVersion(active)
	for _, row := range rows {
		err = errors.Join(err, writer.AddRow(row.key, row.value))
	}
	descriptor, finishErr := writer.Finish()
	if err := errors.Join(err, finishErr, output.Close()); err != nil {
		t.Fatal(err)
	}
	file, err := Open(NewHandleCache(disk, 1), "file", descriptor, func() { t.Error("the file is damaged") })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file, rows
}

// requireSeeksMatch seeks stored and absent keys with one cursor, often near the previous one, and reads the following rows.
func requireSeeksMatch(t *testing.T, random *rand.Rand, file *File, rows []testRow) {
	var cursor Cursor
	for step, index := 0, 0; step < 3000; step++ {
		if index = (index + len(rows) + random.IntN(61) - 40) % len(rows); random.IntN(4) == 0 {
			index = random.IntN(len(rows))
		}
		key, rowCount := bytes.Clone(rows[index].key), 1<<random.IntN(8)
		key = [][]byte{key, append(key, 0), key[:random.IntN(len(key)+1)]}[random.IntN(3)]
		if step == 0 {
			key, rowCount = nil, len(rows)+1
		}
		first, _ := slices.BinarySearchFunc(rows, key, compareRowKey)
		isValid, err := cursor.Seek(file, key)
		for i := first; i < first+rowCount; i++ {
			if err != nil || isValid != (i < len(rows)) {
				t.Fatalf("row %d of %d after a seek of %x: isValid is %t, with the error %v", i, len(rows), key, isValid, err)
			}
			if !isValid {
				break
			}
			if !bytes.Equal(cursor.Key, rows[i].key) || !bytes.Equal(cursor.Value, rows[i].value) {
				t.Fatalf("row %d after a seek of %x is %x=%x, expected %x", i, key, cursor.Key, cursor.Value, rows[i])
			}
			isValid, err = cursor.Next()
		}
	}
}

func TestCursorReadsRecordsOfAllSizes(t *testing.T) {
	for _, active := range []version.Version{version.Initial, version.Second} {
		random := rand.New(rand.NewPCG(1, 2))
		drawBytes := func(size int) (data []byte) {
			for range size {
				data = append(data, byte(random.IntN(3)*127))
			}
			return data
		}
		rows := []testRow{{}}
		for range 4000 {
			key := slices.Concat(make([]byte, []int{8, 8, 8, 200}[random.IntN(4)]), drawBytes([]int{3, 9, 9, 9, 130}[random.IntN(5)]))
			key[0] = byte(random.IntN(3))
			rows = append(rows, testRow{key, drawBytes([]int{0, 7, 8, 9, 60, 127, 128, 256, 40_000}[random.IntN(8)+random.IntN(30)/29])})
		}
		file, rows := writeTestFile(t, state.Outcomes, active, nil, rows)
		requireSeeksMatch(t, random, file, rows)
	}
}

func TestCursorReadsEntriesWithRepeatedHashes(t *testing.T) {
	random, dictionary := rand.New(rand.NewPCG(1, 2)), Dictionary{"a", "b"}
	for _, hashCount := range []uint64{1, 3, 500, 1 << 40} {
		var rows []testRow
		for i := range uint64(4*maxBlockEntryCount + 1) { // The last block's only entry has no bits.
			rows = append(rows, testRow{key: dictionary.AppendKey(nil, Entry{mixHash(random.Uint64N(hashCount)), random.Uint64N(2)<<32 | i})})
		}
		file, rows := writeTestFile(t, state.CustomerIndex, version.Second, dictionary, rows)
		requireSeeksMatch(t, random, file, rows)
	}
}

func generateCharges(count int) (rows []testRow) {
	random := rand.New(rand.NewPCG(1, 2))
	for i := range uint64(count) {
		key := binary.BigEndian.AppendUint64([]byte{0, 0}, 3<<48|1<<46+i)
		charge := schema.Charge{
			Attempt: schema.ParseAttemptKey(key), Customer: fmt.Append(nil, "customer-", random.IntN(1_000_000)),
			Amount: random.Int64N(10_000), CreatedAt: 1<<40 + int64(i/100),
		}
		rows = append(rows, testRow{key, charge.Append(nil)})
	}
	return rows
}

func TestChunksShrinkFilesAndLookups(t *testing.T) {
	unchunked, _ := writeTestFile(t, state.Charges, version.Initial, nil, generateCharges(10_000))
	file, rows := writeTestFile(t, state.Charges, version.Second, nil, generateCharges(10_000))
	if file.Size > unchunked.Size*85/100 || len(file.index.blocks) > len(unchunked.index.blocks) {
		t.Errorf("the file has %d bytes in %d blocks, and without chunks %d in %d", file.Size, len(file.index.blocks), unchunked.Size, len(unchunked.index.blocks))
	}
	var cursor Cursor
	for _, row := range rows {
		if _, err := cursor.Seek(file, row.key); err != nil || len(cursor.decompressed) > chunkSize+256 {
			t.Fatalf("a seek has decompressed %d bytes, with the error %v", len(cursor.decompressed), err)
		}
	}
	if _, err := s2.Decode(nil, cursor.chunks); err == nil {
		t.Error("a release without chunks would decompress their block")
	}
}

func BenchmarkSeekRecord(b *testing.B) {
	for _, active := range []version.Version{version.Initial, version.Second} {
		b.Run(fmt.Sprint("version", active), func(b *testing.B) {
			file, rows := writeTestFile(b, state.Charges, active, nil, generateCharges(200_000))
			measureSeeks(b, file, rows)
		})
	}
}

func BenchmarkSeekEntry(b *testing.B) {
	var rows []testRow
	dictionary := Dictionary{"middle"}
	for i := range uint64(200_000) {
		rows = append(rows, testRow{key: dictionary.AppendKey(nil, Entry{rand.Uint64(), i})})
	}
	file, rows := writeTestFile(b, state.KeyIndex, version.Second, dictionary, rows)
	measureSeeks(b, file, rows)
}

func measureSeeks(b *testing.B, file *File, rows []testRow) {
	var cursor Cursor
	for b.Loop() {
		if isValid, err := cursor.Seek(file, rows[rand.IntN(len(rows))].key); !isValid {
			b.Fatal("a stored key is missing, with the error", err)
		}
	}
	b.ReportMetric(float64(file.Size)/float64(len(rows)), "B/row")
}
