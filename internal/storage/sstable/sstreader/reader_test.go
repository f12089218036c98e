package sstreader

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

const (
	testRowCount = 3000
	// testFilterPolicy has many false positives, so that absent keys reach the index and the data blocks.
	testFilterPolicy = bloom.FilterPolicy(1)
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// formatRow returns ascending keys, and sizes on both sides of the limit of a one-byte uvarint.
func formatRow(number int) (key, value []byte) {
	return fmt.Appendf(nil, "%06d%0*d", number, number%200, 0), bytes.Repeat([]byte{byte(number)}, number%150)
}

// writeWithPebble and writeWithSSTWriter write the odd numbers below testRowCount.
func writeWithPebble(t *testing.T, format sstable.TableFormat, indexBlockSize int, compression *sstable.CompressionProfile) []byte {
	var output objstorage.MemObj
	writer := sstable.NewWriter(&output, sstable.WriterOptions{
		TableFormat: format, BlockSize: 4096, IndexBlockSize: indexBlockSize, Compression: compression, FilterPolicy: testFilterPolicy,
	})
	for number := 1; number < testRowCount; number += 2 {
		requireNoError(t, writer.Set(formatRow(number)))
	}
	requireNoError(t, writer.Close())
	return output.Data()
}

func writeWithSSTWriter(t *testing.T) []byte {
	var output bytes.Buffer
	writer := sstwriter.New(&output, sstwriter.Options{Comparer: pebble.DefaultComparer, BlockSize: 4096, FilterPolicy: testFilterPolicy})
	for number := 1; number < testRowCount; number += 2 {
		requireNoError(t, writer.AddRow(formatRow(number)))
	}
	requireNoError(t, writer.Finish())
	return output.Bytes()
}

// countErrors looks up every number, and fails the test on a wrong result.
func countErrors(t *testing.T, table []byte) (errorCount int) {
	t.Helper()
	allocate := func(size int) []byte { return make([]byte, size) }
	reader, err := New(vfs.NewMemFile(table), Options{Comparer: pebble.DefaultComparer, FilterPolicy: testFilterPolicy, Allocate: allocate})
	if err != nil {
		return 1
	}
	var buffers Buffers
	for number := range testRowCount + 20 {
		key, expected := formatRow(number)
		isExpected := number%2 == 1 && number < testRowCount
		if value, isFound, err := reader.Get(key, &buffers); err != nil {
			errorCount++
		} else if isFound != isExpected || isFound && !bytes.Equal(value, expected) {
			t.Fatalf("Get(%q) = %x, %t; expected %x, %t", key, value, isFound, expected, isExpected)
		}
	}
	return errorCount
}

func TestGetFindsExactlyTheWrittenRows(t *testing.T) {
	tables := map[string][]byte{"sstwriter": writeWithSSTWriter(t)}
	for format := sstable.TableFormatPebblev2; format <= sstable.TableFormatPebblev4; format++ {
		for _, indexBlockSize := range []int{1, 200, 1 << 20} {
			tables[fmt.Sprint(format, indexBlockSize)] = writeWithPebble(t, format, indexBlockSize, sstable.NoCompression)
		}
	}
	for name, table := range tables {
		if count := countErrors(t, table); count > 0 {
			t.Errorf("table %s gave %d errors, expected none", name, count)
		}
	}
}

func TestUnsupportedTableGivesError(t *testing.T) {
	for name, table := range map[string][]byte{
		"columnar":   writeWithPebble(t, sstable.TableFormatPebblev5, 1<<20, sstable.NoCompression),
		"compressed": writeWithPebble(t, sstable.TableFormatPebblev4, 1<<20, sstable.SnappyCompression),
		"truncated":  writeWithSSTWriter(t)[:100_000],
	} {
		if countErrors(t, table) == 0 {
			t.Errorf("the %s table gave no error", name)
		}
	}
}

func TestCorruptBlockGivesError(t *testing.T) {
	table := writeWithSSTWriter(t)
	layout, err := readLayout(vfs.NewMemFile(table), pebble.DefaultComparer)
	requireNoError(t, err)
	for _, offset := range []uint64{layout.Data[3].Offset, layout.Index[0].Offset, layout.Filter[0].Offset} {
		corrupt := bytes.Clone(table)
		if corrupt[offset+20] ^= 3; countErrors(t, corrupt) == 0 {
			t.Errorf("corruption of the block at offset %d gave no error", offset)
		}
	}
}
