package freelist

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestListShrinksToRecentNeedWithoutAllocating(t *testing.T) {
	const steadyCount = 100
	var list List[int]
	taken := make([]*int, 0, maxFreeCount)
	runRound := func(count int) {
		for taken = taken[:0]; len(taken) < count; {
			taken = append(taken, list.Take())
		}
		for _, value := range taken {
			list.Put(value)
		}
	}
	runRound(maxFreeCount)
	allocationCount := testing.AllocsPerRun(1, func() {
		for range 10 * trimInterval / steadyCount {
			runRound(steadyCount)
		}
	})
	if len(list.values) > 2*steadyCount || allocationCount > 0 {
		t.Errorf("the list has %d values after %v allocations, expected about %d and none", len(list.values), allocationCount, steadyCount)
	}
}

func TestListReturnsEachValueOnceAndPrefersLowAddresses(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var list List[bool]
	var taken []*bool
	for range 2000 {
		isSorted, start := len(list.values)-list.sortedCount >= minSortedCount, len(taken)
		reusedCount := min(random.IntN(200), len(list.values))
		for range reusedCount + random.IntN(2) {
			value := list.Take()
			if *value {
				t.Fatal("Take returned a value that is in use")
			}
			*value, taken = true, append(taken, value)
		}
		compareAddresses := func(a, b *bool) int { return cmp.Compare(getAddress(a), getAddress(b)) }
		if isSorted && list.takeCount > reusedCount && !slices.IsSortedFunc(taken[start:][:reusedCount], compareAddresses) {
			t.Fatalf("%d values were not taken in ascending order", reusedCount)
		}
		random.Shuffle(len(taken), func(i, j int) { taken[i], taken[j] = taken[j], taken[i] })
		keptCount := random.IntN(len(taken) + 1)
		for _, value := range taken[keptCount:] {
			*value = false
			list.Put(value)
		}
		taken = taken[:keptCount]
	}
}
