package offheap

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	// ChunkSize is the unit in which a ChunkedArray grows.
	ChunkSize = 16 << 10
	// regionSize is the address space that the pool maps at a time.
	regionSize = 1 << 30
	// maxIdleChunkCount is what the row caches of a node free and take again when they are full.
	maxIdleChunkCount = 1024
)

// chunkPool has the chunks of all arrays next to each other, so that small arrays share huge pages.
type chunkPool struct {
	mutex sync.Mutex
	// region is in use up to its length. PopulateAhead is due at populateAt.
	region     []byte
	populateAt int
	// The kernel has taken the memory of the returned chunks.
	idle, returned []unsafe.Pointer
}

var pool chunkPool

// mapRegion requires the mutex. Afterwards the region has room for a chunk.
func (p *chunkPool) mapRegion() {
	if len(p.region) == cap(p.region) {
		p.region, p.populateAt = AllocateSlice[byte](regionSize)[:0], 2*HugePageSize
	}
}

// PrefaultChunks moves the first chunks, which have the hottest rows, to huge pages.
func PrefaultChunks(mayContinue Gate) {
	pool.mutex.Lock()
	pool.mapRegion()
	region := pool.region
	pool.mutex.Unlock()
	Prefault(mayContinue, region[:4*HugePageSize])
}

func (p *chunkPool) takeChunk() (chunk unsafe.Pointer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, list := range []*[]unsafe.Pointer{&p.idle, &p.returned} {
		if last := len(*list) - 1; last >= 0 {
			chunk, *list = (*list)[last], (*list)[:last]
			return chunk
		}
	}
	p.mapRegion()
	start := len(p.region)
	if p.region = p.region[:start+ChunkSize]; start >= p.populateAt {
		p.populateAt = PopulateAhead(p.region, start)
	}
	return unsafe.Pointer(&p.region[start])
}

func (p *chunkPool) releaseChunks(chunks []unsafe.Pointer) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keptCount := min(len(chunks), maxIdleChunkCount-len(p.idle))
	if p.idle, chunks = append(p.idle, chunks[:keptCount]...), chunks[keptCount:]; len(chunks) == 0 {
		return
	}
	runInOrder(func() {
		for _, chunk := range chunks {
			// Without the first advice, the kernel would refill the huge page if one of its chunks is still in use.
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, uintptr(chunk)&^(HugePageSize-1), HugePageSize, unix.MADV_NOHUGEPAGE)
			_ = unix.Madvise(unsafe.Slice((*byte)(chunk), ChunkSize), unix.MADV_DONTNEED) // After an error it only stays resident.
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.returned = append(p.returned, chunks...)
	})
}

// ChunkedArray is memory that grows without copying. Its zero value is empty.
type ChunkedArray struct{ chunks []unsafe.Pointer }

// Grow makes the offsets below size valid. Their initial contents are arbitrary.
func (a *ChunkedArray) Grow(size int) {
	for len(a.chunks)*ChunkSize < size {
		a.chunks = append(a.chunks, pool.takeChunk())
	}
}

// PrefetchChunkList announces an access to a small array.
func (a *ChunkedArray) PrefetchChunkList() { cpucache.PrefetchFrom(unsafe.SliceData(a.chunks), 1) }

// GetBytes returns the memory from offset to the end of its chunk.
func (a *ChunkedArray) GetBytes(offset int) []byte {
	start := uint(offset) % ChunkSize
	return unsafe.Slice(a.GetAddress(offset), ChunkSize-start)
}

// GetAddress returns the first element of GetBytes.
func (a *ChunkedArray) GetAddress(offset int) *byte {
	return (*byte)(unsafe.Add(a.chunks[uint(offset)/ChunkSize], uint(offset)%ChunkSize))
}

// GetUint32 returns the element with index, of an array that has only such numbers.
func (a *ChunkedArray) GetUint32(index int) *uint32 {
	return (*uint32)(unsafe.Pointer(a.GetAddress(4 * index)))
}

// Free empties the array.
func (a *ChunkedArray) Free() {
	pool.releaseChunks(a.chunks)
	a.chunks = nil
}
