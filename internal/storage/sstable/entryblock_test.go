package sstable

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestEntryBlockRoundTripAtEveryFieldWidth(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for hashBits := range 65 {
		for _, suffixBits := range []int{0, 1, 19, 32, 55, 56, 57, 63} {
			entries := make([]Entry, []int{1, 2, 7, maxBlockEntryCount}[random.IntN(4)])
			for i := range entries {
				entries[i] = Entry{^(random.Uint64() >> (64 - hashBits)), random.Uint64() >> (64 - suffixBits)}
			}
			slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Hash, b.Hash), cmp.Compare(a.Suffix, b.Suffix)) })
			block := slices.Clip(appendEntryBlock(nil, entries))
			if actual := new(File).decodeEntries(nil, block); !slices.Equal(actual, entries) {
				t.Fatalf("%d hash bits and %d suffix bits: decoded %x, expected %x", hashBits, suffixBits, actual, entries)
			}
		}
	}
}

func TestRepeatedHashTakesOneBit(t *testing.T) {
	entries := make([]Entry, maxBlockEntryCount)
	for i := range entries {
		entries[i] = Entry{1 << 63, 1<<40 + uint64(i)}
	}
	const expectedSize = entryHeaderSize + maxBlockEntryCount*(9+1)/8 + wordSize
	if size := len(appendEntryBlock(nil, entries)); size != expectedSize {
		t.Errorf("the block has %d bytes, expected %d", size, expectedSize)
	}
}

func TestEntriesOfFormat2AreRead(t *testing.T) {
	for dictionarySize, suffixSize := range map[int]int{1: 4, 2: 5, 256: 5, 257: 6} {
		entries := []Entry{{1, 0xffffffff}, {1 << 63, uint64(dictionarySize-1)<<32 | 7}}
		var block []byte
		for _, entry := range entries {
			block = append(binary.LittleEndian.AppendUint64(block, entry.Hash), binary.LittleEndian.AppendUint64(nil, entry.Suffix)[:suffixSize]...)
		}
		file := &File{Descriptor: Descriptor{IsFormat2: true}, index: &index{dictionary: make(Dictionary, dictionarySize)}}
		if actual := file.decodeEntries(nil, slices.Clip(append(block, 0xff, 0xff, 0xff, 0xff))); !slices.Equal(actual, entries) {
			t.Errorf("a dictionary of %d: decoded %x, expected %x", dictionarySize, actual, entries)
		}
	}
}
