// Package objectpool allocates short-lived objects next to each other.
package objectpool

import (
	"math/bits"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

const (
	blockSize = 64
	// maxIdleBlockCount bounds the memory that a pool keeps after a backlog.
	maxIdleBlockCount = 512
	// trimInterval is a number of calls of Take that spans many rounds.
	trimInterval = 64 << 10
)

// Pool allocates objects at the lowest free index. Objects that are taken together are then adjacent, and
// share their pages. A free list scatters them, and in a virtual machine a TLB miss costs more than a cache miss.
type Pool[T any] struct {
	blocks [][]T
	// usedMasks has one bit per object. The blocks below firstFreeBlock are full.
	usedMasks      []uint64
	firstFreeBlock int
	// The last takeCount calls of Take have used only the first neededCount blocks. The garbage collector scans the others in vain.
	takeCount, neededCount int
}

// Take returns an object with the index that Release needs.
func (p *Pool[T]) Take() (object *T, index uint32) {
	block := p.firstFreeBlock
	for block < len(p.usedMasks) && ^p.usedMasks[block] == 0 {
		block++
	}
	p.firstFreeBlock, p.neededCount = block, max(p.neededCount, block+1)
	if p.takeCount++; p.takeCount == trimInterval {
		p.removeIdleBlocks((len(p.blocks) + p.neededCount + 1) / 2)
		p.takeCount, p.neededCount = 0, 0
	}
	if block == len(p.blocks) {
		p.blocks, p.usedMasks = append(p.blocks, make([]T, blockSize)), append(p.usedMasks, 0)
		clear(p.blocks[block]) // A read of a new page would map the zero page, whose replacement interrupts all threads.
	}
	bit := bits.TrailingZeros64(^p.usedMasks[block]) % blockSize
	p.usedMasks[block] |= 1 << bit
	cpucache.PrefetchValue(&p.blocks[block][(bit+4)%blockSize])
	return &p.blocks[block][bit], uint32(block*blockSize + bit)
}

// Release leaves the object as it is, for the next Take.
func (p *Pool[T]) Release(index uint32) {
	block := int(index / blockSize)
	p.usedMasks[block] &^= 1 << (index % blockSize)
	p.firstFreeBlock = min(p.firstFreeBlock, block)
	p.removeIdleBlocks(maxIdleBlockCount)
}

func (p *Pool[T]) removeIdleBlocks(keptCount int) {
	for last := len(p.blocks) - 1; last >= keptCount && p.usedMasks[last] == 0; last-- {
		p.blocks[last], p.blocks, p.usedMasks = nil, p.blocks[:last], p.usedMasks[:last]
	}
}
