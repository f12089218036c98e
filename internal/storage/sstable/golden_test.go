package sstable

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

// writeGoldenFile returns a file with several blocks, and its descriptor. The values of records are incompressible, because
// any S2 block would be valid.
func writeGoldenFile(t *testing.T, table state.Table) []byte {
	var keys [][]byte
	for i := range uint64(700) {
		key := binary.BigEndian.AppendUint64(nil, xxh3.HashSeed(nil, i))
		if table.GetKind() == state.RecordKind {
			key = []byte("prefix..")
		}
		keys = append(keys, binary.BigEndian.AppendUint32(append(key, "middle"...), uint32(i)))
	}
	slices.SortFunc(keys, slices.Compare)
	disk := vfs.NewMem()
	output, err := CreateOutput(disk, "file", true, nil)
	if err != nil {
		t.Fatal(err)
	}
	var dictionary Dictionary
	if table.GetKind() == state.IndexKind {
		dictionary = Dictionary{"middle"}
	}
	writer := NewWriter(output, table, dictionary)
	writer.descriptor.Salt = 11
	for _, key := range keys {
		value := xxh3.Hash128(key).Bytes()
		err = errors.Join(err, writer.AddRow(key, value[:]))
	}
	descriptor, finishErr := writer.Finish()
	err = errors.Join(err, finishErr, output.Close())
	file, openErr := disk.Open("file")
	if err := errors.Join(err, openErr); err != nil {
		t.Fatal(err)
	}
	content, err := io.ReadAll(file)
	if err != nil {
		t.Fatal(err)
	}
	return append(descriptor.Append(nil), content...)
}

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	for table := state.Outcomes; table < state.TableCount; table++ {
		values.Add("sstable."+table.GetSpec().Name, writeGoldenFile(t, table))
	}
	var chunks chunkBuilder
	for i, size := range []int{3, 16, 16, 128} {
		var value []byte
		for len(value) < size {
			value = binary.BigEndian.AppendUint64(value, xxh3.HashSeed(value, uint64(i)))
		}
		chunks.addRow(min(i, 1), []byte{7, byte(5 * i)}, value[:size])
	}
	values.Add("sstable.block of chunks", chunks.finishBlock([]byte{7, 15}))
	golden.Require(t, "sstable", values)
}
