package sstwriter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// drawBytes uses a small alphabet, so that keys share prefixes and blocks compress.
func drawBytes(random *rand.Rand, minSize, maxSize int) []byte {
	data := make([]byte, minSize+random.IntN(1+random.IntN(maxSize)))
	for i := range data {
		data[i] = "\x00\x00\x00\x00\x00\x00\x01\xff"[random.IntN(8)]
	}
	return data
}

// TestPebbleReadsEveryRow covers sizes on both sides of the one-byte varint and of the block size.
func TestPebbleReadsEveryRow(t *testing.T) {
	for seed := range uint64(60) {
		random, rows := rand.New(rand.NewPCG(seed, 0)), map[string][]byte{}
		for range 1 << random.IntN(12) {
			rows[string(drawBytes(random, 1, 300))] = drawBytes(random, 0, 2<<random.IntN(15))
		}
		options := Options{Comparer: pebble.DefaultComparer, BlockSize: 1 << random.IntN(14), IsCompressed: seed%2 == 0}
		if seed%3 > 0 {
			options.FilterPolicy = bloom.FilterPolicy(10)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkTable(t, options, rows) })
	}
}

func checkTable(t *testing.T, options Options, rows map[string][]byte) {
	fileSystem, keys := vfs.NewMem(), slices.Sorted(maps.Keys(rows))
	file, err := fileSystem.Create("table", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	writer := New(file, options)
	for _, key := range keys {
		requireNoError(t, writer.AddRow([]byte(key), rows[key]))
	}
	requireNoError(t, errors.Join(writer.Finish(), file.Close()))

	file, err = fileSystem.Open("table")
	requireNoError(t, err)
	readable, err := sstable.NewSimpleReadable(file)
	requireNoError(t, err)
	filters := map[string]pebble.FilterPolicy{bloom.FilterPolicy(10).Name(): bloom.FilterPolicy(10)}
	reader, err := sstable.NewReader(context.Background(), readable, sstable.ReaderOptions{Filters: filters})
	requireNoError(t, err)
	properties, propertiesErr := reader.ReadPropertiesBlock(context.Background(), nil)
	layout, layoutErr := reader.Layout()
	requireNoError(t, errors.Join(propertiesErr, layoutErr, reader.ValidateBlockChecksums(), reader.Close()))
	if int(properties.NumEntries) != len(rows) || int(properties.NumDataBlocks) != len(layout.Data) || (len(layout.Filter) == 1) != (options.FilterPolicy != nil) {
		t.Fatalf("a table of %d rows has %d data blocks, %d filters and the properties %s", len(rows), len(layout.Data), len(layout.Filter), &properties)
	}

	db, err := pebble.Open("db", &pebble.Options{FS: fileSystem, Filters: filters})
	requireNoError(t, err)
	requireNoError(t, db.Ingest(context.Background(), []string{"table"}))
	iterator, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	requireNoError(t, err)
	expectRow := func(operation string, isValid bool, key string) {
		if !isValid || string(iterator.Key()) != key || !bytes.Equal(iterator.Value(), rows[key]) {
			t.Fatalf("%s did not return the row %x; error: %v", operation, key, iterator.Error())
		}
	}
	iterator.First()
	for _, key := range keys {
		expectRow("Next", iterator.Valid(), key)
		iterator.Next()
	}
	if iterator.Valid() {
		t.Fatalf("the key %x follows the last row", iterator.Key())
	}
	for i, key := range slices.Backward(keys) {
		expectRow("SeekPrefixGE", iterator.SeekPrefixGE([]byte(key)), key)
		if i > 0 {
			expectRow("SeekGE", iterator.SeekGE([]byte(keys[i-1]+"\x00")), key)
			expectRow("Prev", iterator.Prev(), keys[i-1])
		}
	}
	requireNoError(t, errors.Join(iterator.Close(), db.Close()))
}

func TestKeyOutOfOrderFailsTheFile(t *testing.T) {
	for _, key := range []string{"", "b", "ba", "bb", "az"} {
		writer := New(&bytes.Buffer{}, Options{Comparer: pebble.DefaultComparer})
		requireNoError(t, writer.AddRow([]byte("bb"), nil))
		if writer.AddRow([]byte(key), nil) == nil || writer.Finish() == nil {
			t.Errorf("the key %q was accepted after \"bb\"", key)
		}
	}
}

func TestFileWithoutRowsFails(t *testing.T) {
	var output bytes.Buffer
	if err := New(&output, Options{Comparer: pebble.DefaultComparer}).Finish(); err == nil || output.Len() > 0 {
		t.Errorf("Finish wrote %d bytes and returned %v, expected 0 bytes and an error", output.Len(), err)
	}
}

// TestFilesSurviveExciseAndCompaction uses keys with suffixes, so the filter holds prefixes and a prefix spans blocks.
func TestFilesSurviveExciseAndCompaction(t *testing.T) {
	const prefixSize, prefixCount, suffixCount, excisedPrefix = 3, 100, 40, 50
	comparer := *pebble.DefaultComparer
	comparer.Name, comparer.Split = "prefix", func(key []byte) int { return min(len(key), prefixSize) }
	comparer.ComparePointSuffixes, comparer.CompareRangeSuffixes = bytes.Compare, bytes.Compare
	fileSystem, policy := vfs.NewMem(), bloom.FilterPolicy(10)
	db, err := pebble.Open("db", &pebble.Options{
		FS: fileSystem, Comparer: &comparer, Filters: map[string]pebble.FilterPolicy{policy.Name(): policy},
		FormatMajorVersion: pebble.FormatFlushableIngestExcises, DisableAutomaticCompactions: true,
	})
	requireNoError(t, err)
	defer func() { requireNoError(t, db.Close()) }()
	formatPrefix := func(prefix int) []byte { return fmt.Appendf(nil, "%03d", prefix) }

	// File 2 overwrites every second key of file 1.
	var totalSize uint64
	for number := 1; number <= 2; number++ {
		file, err := fileSystem.Create("table", vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		writer := New(file, Options{Comparer: &comparer, BlockSize: 256, FilterPolicy: policy, IsCompressed: number == 1})
		for prefix := range prefixCount {
			for suffix := 0; suffix < suffixCount; suffix += number {
				requireNoError(t, writer.AddRow(append(formatPrefix(prefix), byte(suffix)), []byte{byte(number)}))
			}
		}
		requireNoError(t, errors.Join(writer.Finish(), file.Close(), db.Ingest(t.Context(), []string{"table"})))
		totalSize += uint64(writer.writtenSize)
	}
	requireNoError(t, db.Excise(t.Context(), pebble.KeyRange{Start: formatPrefix(excisedPrefix), End: formatPrefix(excisedPrefix + 1)}))
	// The filters and indexes are not counted.
	if size, err := db.EstimateDiskUsage(formatPrefix(0), formatPrefix(prefixCount)); err != nil || size < totalSize/2 || size > totalSize {
		t.Errorf("the disk usage is %d bytes with error %v, expected %d to %d", size, err, totalSize/2, totalSize)
	}

	checkRows := func(stage string) {
		iterator, err := db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		requireNoError(t, err)
		defer func() { requireNoError(t, iterator.Close()) }()
		for prefix := range prefixCount {
			var actual, expected []byte
			for iterator.SeekPrefixGE(formatPrefix(prefix)); iterator.Valid(); iterator.Next() {
				actual = append(append(actual, iterator.Key()[prefixSize:]...), iterator.Value()...)
			}
			for suffix := 0; suffix < suffixCount && prefix != excisedPrefix; suffix++ {
				expected = append(expected, byte(suffix), byte(2-suffix%2))
			}
			if !bytes.Equal(actual, expected) {
				t.Fatalf("%s, prefix %d has the suffixes and values %v, expected %v", stage, prefix, actual, expected)
			}
		}
	}
	checkRows("after the excise")
	requireNoError(t, db.Compact(t.Context(), formatPrefix(0), formatPrefix(prefixCount), false))
	checkRows("after the compaction")
}
