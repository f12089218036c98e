// Package sstable writes and reads immutable files of sorted rows. docs/reference/file-formats.md describes their format.
package sstable

import (
	"encoding/binary"
	"hash/crc32"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

const checksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// KeyRange is the keys from First to Last, inclusive.
type KeyRange struct{ First, Last []byte }

// Descriptor has what is needed to open a file, and to know what is missing if the file is lost.
type Descriptor struct {
	// Salt is random, and identifies the contents.
	Salt              uint64
	Size, IndexOffset int64
	RowCount          int64
	// Ranges are disjoint, ascend, and cover all keys.
	Ranges []KeyRange
	// IsFormat2 marks a file of an earlier release; see format2.go.
	IsFormat2 bool
}

// Append appends the encoding of d.
func (d *Descriptor) Append(buffer []byte) []byte {
	for _, field := range []uint64{d.Salt, uint64(d.Size), uint64(d.IndexOffset), uint64(d.RowCount), uint64(len(d.Ranges))} {
		buffer = codec.AppendUint(buffer, field)
	}
	for _, keys := range d.Ranges {
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, keys.First), keys.Last)
	}
	return codec.AppendBool(buffer, d.IsFormat2)
}

// ReadDescriptor reads a value written by Append, or one of format 2. The result does not alias the input.
func ReadDescriptor(reader *codec.Reader, isFormat2 bool) Descriptor {
	d := Descriptor{Salt: reader.ReadUint(), Size: int64(reader.ReadUint()), IndexOffset: int64(reader.ReadUint()), RowCount: int64(reader.ReadUint())}
	for range reader.ReadCount() {
		d.Ranges = append(d.Ranges, KeyRange{append([]byte{}, reader.ReadBytes()...), append([]byte{}, reader.ReadBytes()...)})
	}
	d.IsFormat2 = isFormat2 || reader.ReadBool()
	if d.IndexOffset < 0 || d.Size < d.IndexOffset+checksumSize || len(d.Ranges) == 0 {
		reader.Fail()
	}
	return d
}

// computeChecksum depends on the salt and the offset, so it also detects a write that reached the wrong file or position.
func (d *Descriptor) computeChecksum(offset int64, data []byte) uint32 {
	return crc32.Update(uint32(mixHash(d.Salt+uint64(offset))>>32), castagnoli, data)
}

// hasValidChecksum checks a block, a filter line or the index, each of which ends with its checksum.
func (d *Descriptor) hasValidChecksum(offset int64, data []byte) bool {
	end := len(data) - checksumSize
	return d.computeChecksum(offset, data[:end]) == binary.LittleEndian.Uint32(data[end:])
}

func mixHash(hash uint64) uint64 { return (hash ^ hash>>32) * 0x9e3779b97f4a7c15 }
