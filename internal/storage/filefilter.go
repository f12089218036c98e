package storage

import (
	"encoding/binary"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// fileFilterPolicy is the filter of each sstable: the little-endian words of a bloomFilter of the keys' XXH3 hashes.
// For the same 1% of false positives, Pebble's takes 10 bits per key, but several times as long to build.
type fileFilterPolicy struct{}

func (fileFilterPolicy) Name() string { return "checkoutdb.WordBloomFilter" }

func (fileFilterPolicy) MayContain(_ pebble.FilterType, filter, key []byte) bool {
	index, mask := locateFilterBits(xxh3.Hash(key), len(filter)/8)
	return binary.LittleEndian.Uint64(filter[8*index:])&mask == mask
}

func (fileFilterPolicy) NewWriter(pebble.FilterType) pebble.FilterWriter { return &fileFilterWriter{} }

// fileFilterWriter keeps the hashes in chunks, because the key count is unknown and a growing slice would be copied.
type fileFilterWriter struct {
	chunks   []*hashChunk
	count    int
	lastHash uint64
}

const hashChunkSize = 8192

type hashChunk [hashChunkSize]uint64

var hashChunks = sync.Pool{New: func() any { return new(hashChunk) }}

func (w *fileFilterWriter) AddKey(key []byte) {
	hash := xxh3.Hash(key)
	if hash == w.lastHash && w.count > 0 {
		return
	}
	if w.count%hashChunkSize == 0 {
		w.chunks = append(w.chunks, hashChunks.Get().(*hashChunk))
	}
	w.chunks[w.count/hashChunkSize][w.count%hashChunkSize] = hash
	w.count, w.lastHash = w.count+1, hash
}

func (w *fileFilterWriter) Finish(buffer []byte) []byte {
	wordCount := w.count*minFilterBitsPerKey/64 + 1
	buffer = append(buffer, make([]byte, 8*wordCount)...)
	filter := buffer[len(buffer)-8*wordCount:]
	for i, chunk := range w.chunks {
		for _, hash := range chunk[:min(w.count-i*hashChunkSize, hashChunkSize)] {
			index, mask := locateFilterBits(hash, wordCount)
			binary.LittleEndian.PutUint64(filter[8*index:], binary.LittleEndian.Uint64(filter[8*index:])|mask)
		}
		hashChunks.Put(chunk)
	}
	*w = fileFilterWriter{}
	return buffer
}
