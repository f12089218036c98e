package bench

import (
	"slices"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/storage/offheap"
)

const (
	ringBlockSize = 64
	// maxSkippedCount consecutive requests in flight show that the ring is too small, and not that a few answers are late.
	maxSkippedCount      = 8
	ringPrefetchDistance = 2
	// minRingBlockLimit holds 90 ms of a scheduler's requests.
	minRingBlockLimit = 128
)

// ring has one scheduler's requests. It reuses them in the order of their addresses, because a sync.Pool would scatter
// them, and each of the three cores that handle a request would then miss the TLB.
type ring[T any] struct {
	// initialize prepares a zero request. Any goroutine clears isInFlight after its last use of the request.
	initialize func(request *T, isInFlight *atomic.Bool)
	blocks     []*[ringBlockSize]ringSlot[T]
	nextIndex  int
	// maxBlockCount rises only once half of the slots are in flight. Otherwise a few calls that wait for seconds would
	// grow the ring to the rate times their wait. lapSkippedCount counts those slots since nextIndex was 0.
	maxBlockCount, lapSkippedCount int
}

type ringSlot[T any] struct {
	request    T
	isInFlight atomic.Bool
}

func (r *ring[T]) getSlot(index int) *ringSlot[T] {
	return &r.blocks[index/ringBlockSize%len(r.blocks)][index%ringBlockSize]
}

func (r *ring[T]) takeRequest() *T {
	for skippedCount := 0; ; skippedCount++ {
		if len(r.blocks) == 0 || skippedCount >= maxSkippedCount && len(r.blocks) < max(r.maxBlockCount, minRingBlockLimit) {
			r.insertBlock()
		}
		slot := r.getSlot(r.nextIndex)
		cpucache.PrefetchForWrite(r.getSlot(r.nextIndex + ringPrefetchDistance))
		if r.nextIndex++; r.nextIndex == len(r.blocks)*ringBlockSize {
			r.nextIndex, r.lapSkippedCount = 0, 0
		}
		if !slot.isInFlight.Load() {
			slot.isInFlight.Store(true)
			return &slot.request
		}
		if r.lapSkippedCount++; r.lapSkippedCount > len(r.blocks)*ringBlockSize/2 {
			r.maxBlockCount, r.lapSkippedCount = 2*len(r.blocks), 0
		}
	}
}

// insertBlock puts the new block before the current one, whose requests are the oldest.
func (r *ring[T]) insertBlock() {
	block := new([ringBlockSize]ringSlot[T])
	offheap.PopulateValue(block)
	for i := range block {
		r.initialize(&block[i].request, &block[i].isInFlight)
	}
	r.nextIndex -= r.nextIndex % ringBlockSize
	r.blocks = slices.Insert(r.blocks, r.nextIndex/ringBlockSize, block)
}
