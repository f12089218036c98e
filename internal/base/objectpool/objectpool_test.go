package objectpool

import (
	"math/rand/v2"
	"testing"
)

func TestPoolNeverSharesAnObjectAndShrinksAfterBacklog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var p Pool[int]
	var taken []uint32
	for _, targetCount := range []int{1000, 10, 2 * maxIdleBlockCount * blockSize, 500, 3000, 0} {
		for len(taken) < targetCount {
			object, index := p.Take()
			if *object != 0 {
				t.Fatalf("Take returned the object at index %d, which is in use", index)
			}
			*object, taken = 1, append(taken, index)
		}
		random.Shuffle(len(taken), func(i, j int) { taken[i], taken[j] = taken[j], taken[i] })
		for _, index := range taken[targetCount:] {
			p.blocks[index/blockSize][index%blockSize] = 0
			p.Release(index)
		}
		taken = taken[:targetCount]
	}
	if _, index := p.Take(); index != 0 || len(p.blocks) != maxIdleBlockCount {
		t.Fatalf("an empty pool returned index %d and has %d blocks, expected 0 and %d", index, len(p.blocks), maxIdleBlockCount)
	}
}

func TestPoolShrinksToRecentLoad(t *testing.T) {
	var p Pool[int]
	for range 100 * blockSize {
		p.Take()
	}
	for index := range uint32(100 * blockSize) {
		if index != 10*blockSize {
			p.Release(index)
		}
	}
	for range 10 * trimInterval {
		_, index := p.Take()
		p.Release(index)
	}
	if len(p.blocks) != 11 {
		t.Fatalf("the pool has %d blocks, expected 11, of which the last is in use", len(p.blocks))
	}
}
