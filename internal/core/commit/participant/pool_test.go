package participant

import (
	"math/rand/v2"
	"testing"
)

func TestPoolNeverSharesAnObjectAndShrinksAfterBacklog(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var p pool[int]
	var taken []uint32
	for _, targetCount := range []int{1000, 10, 2 * maxIdleBlockCount * poolBlockSize, 500, 3000, 0} {
		for len(taken) < targetCount {
			object, index := p.take()
			if *object != 0 {
				t.Fatalf("take returned the object at index %d, which is in use", index)
			}
			*object, taken = 1, append(taken, index)
		}
		random.Shuffle(len(taken), func(i, j int) { taken[i], taken[j] = taken[j], taken[i] })
		for _, index := range taken[targetCount:] {
			p.blocks[index/poolBlockSize][index%poolBlockSize] = 0
			p.release(index)
		}
		taken = taken[:targetCount]
	}
	if _, index := p.take(); index != 0 || len(p.blocks) != maxIdleBlockCount {
		t.Fatalf("an empty pool returned index %d and has %d blocks, expected 0 and %d", index, len(p.blocks), maxIdleBlockCount)
	}
}
