package freelist

import "testing"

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
