package sstable

import (
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

// A filter is a Bloom filter in which a key's bits share one cache line. Each line has its own checksum, so a filter
// that does not fit in memory is read one line at a time.
const (
	lineSize = 64
	// keysPerLine gives about 0.13% false positives.
	keysPerLine = 32
	// partitionKeyCount keeps the filter that is being built in the processor's cache.
	partitionKeyCount = 1 << 16
)

type filterLine = [lineSize]byte

// HashKey returns the hash under which filters hold a key of a table other than an index.
func HashKey(key []byte) uint64 { return xxh3.Hash(key) }

func selectLine(hash uint64, lineCount int) int {
	return int(mixHash(hash) >> 32 * uint64(lineCount) >> 32)
}

// A key has one bit in each of a line's seven 64-bit words, and one in the 32 bits before the checksum.

// getBitPositions returns a number whose 6-bit fields select those bits.
func getBitPositions(hash uint64) uint64 { return (hash ^ hash>>29) * 0xd6e8feb86659fd93 >> 16 }

func addToLine(line *filterLine, hash uint64) {
	positions := getBitPositions(hash)
	setBit := func(word int) {
		binary.LittleEndian.PutUint64(line[8*word:], binary.LittleEndian.Uint64(line[8*word:])|1<<(positions>>(6*word)&63))
	}
	setBit(0)
	setBit(1)
	setBit(2)
	setBit(3)
	setBit(4)
	setBit(5)
	setBit(6)
	binary.LittleEndian.PutUint32(line[56:], binary.LittleEndian.Uint32(line[56:])|1<<(positions>>42&31))
}

func (f *File) lineContains(line *filterLine, hash uint64) bool {
	if f.IsFormat2 {
		return format2LineContains(line, hash)
	}
	positions := getBitPositions(hash)
	getBit := func(word int) uint64 {
		return binary.LittleEndian.Uint64(line[8*word:]) >> (positions >> (6 * word) & 63)
	}
	lastBit := uint64(binary.LittleEndian.Uint32(line[56:]) >> (positions >> 42 & 31))
	return getBit(0)&getBit(1)&getBit(2)&getBit(3)&getBit(4)&getBit(5)&getBit(6)&lastBit&1 != 0
}

// GetFilterSize returns the memory that LoadFilter takes.
func (f *File) GetFilterSize() int {
	if f.index == nil {
		return 0
	}
	return f.index.lineCount * lineSize
}

// LoadFilter keeps the filter in memory. It may run during reads, and must not be called again after it has succeeded.
func (f *File) LoadFilter() error {
	filter := offheap.AllocateSlice[byte](f.GetFilterSize())
	offheap.PopulateHugePages(filter)
	input := input{mode: Sequential}
	defer input.close()
	for i := range f.index.partitions {
		p := &f.index.partitions[i]
		input.windowEnd = p.filterOffset + int64(p.lineCount)*lineSize
		lines, err := f.readLines(&input, p.filterOffset, p.lineCount)
		if err != nil {
			offheap.FreeSlice(filter)
			return err
		}
		copy(filter[p.firstLine*lineSize:], lines)
	}
	f.filter.Store(&filter)
	return nil
}

func (f *File) readLines(input *input, offset int64, lineCount int) ([]byte, error) {
	return f.readChecked(input, offset, lineCount*lineSize, lineSize)
}

// findHashPartition returns the only partition that must have hash if the file has it.
func (x *index) findHashPartition(hash uint64) *partition {
	// Hashes are uniform, so the guess is nearly always right, and saves a search with several cache misses.
	lastHashes := x.partitionAbbreviations
	guess, _ := bits.Mul64(hash, x.partitionsPerHash)
	i := min(int(guess>>partitionFractionBits), len(lastHashes)-1)
	if hash > lastHashes[i] || i > 0 && hash <= lastHashes[i-1] {
		i = searchAbbreviations(lastHashes, hash)
	}
	return &x.partitions[i]
}

// PrefetchHash announces a call of MayContainHash.
func (f *File) PrefetchHash(hash uint64) {
	if filter := f.filter.Load(); filter != nil {
		cpucache.PrefetchValue(f.index.findHashPartition(hash).getLine(*filter, hash))
	}
}

// PrefetchKey announces a call of MayContainKey.
func (f *File) PrefetchKey(key []byte, hash uint64) {
	if filter := f.filter.Load(); filter != nil {
		cpucache.PrefetchValue(f.index.findPartition(key).getLine(*filter, hash))
	}
}

func (p *partition) getLine(filter []byte, hash uint64) *filterLine {
	return (*filterLine)(filter[(p.firstLine+selectLine(hash, p.lineCount))*lineSize:])
}

// MayContainHash is false only if no entry of file has hash. It invalidates the cursor's position.
func (c *Cursor) MayContainHash(file *File, hash uint64) (bool, error) {
	if file.GetFilterSize() == 0 {
		return true, nil
	}
	return c.probeFilter(file, file.index.findHashPartition(hash), hash)
}

// MayContainKey is MayContainHash for a file of rows. hash is the result of HashKey.
func (c *Cursor) MayContainKey(file *File, key []byte, hash uint64) (bool, error) {
	if file.GetFilterSize() == 0 {
		return true, nil
	}
	return c.probeFilter(file, file.index.findPartition(key), hash)
}

func (c *Cursor) probeFilter(file *File, p *partition, hash uint64) (bool, error) {
	if filter := file.filter.Load(); filter != nil {
		return file.lineContains(p.getLine(*filter, hash), hash), nil
	}
	c.file = nil
	data, err := file.readLines(&c.input, p.filterOffset+int64(selectLine(hash, p.lineCount))*lineSize, 1)
	if err == ErrWouldBlock { //nolint:errorlint // It is never wrapped.
		return true, err
	}
	// The blocks can still answer if the line is damaged.
	return err != nil || file.lineContains((*filterLine)(data), hash), nil
}
