package hashmap

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMapAgreesWithListThroughGrowthAndShrinking(t *testing.T) {
	type entry struct{ hash uint64 }
	random := rand.New(rand.NewPCG(1, 2))
	var m Map[entry]
	var entries []*entry
	for _, targetCount := range []int{50, 0, 40_000, 10, 300} {
		for len(entries) != targetCount {
			if len(entries) == 0 || (random.IntN(4) > 0) == (len(entries) < targetCount) {
				e := &entry{random.Uint64N(1 << 17)}
				m.Add(e.hash, e)
				entries = append(entries, e)
				continue
			}
			i := random.IntN(len(entries))
			removed := entries[i]
			entries[i], entries = entries[len(entries)-1], entries[:len(entries)-1]
			if !m.Remove(removed.hash, removed) || m.Find(removed.hash, func(e *entry) bool { return e == removed }) != nil {
				t.Fatalf("Remove did not find or did not delete hash %d", removed.hash)
			}
		}
		for _, expected := range entries {
			if m.Find(expected.hash, func(e *entry) bool { return e == expected }) != expected {
				t.Fatalf("hash %d is absent among %d entries", expected.hash, len(entries))
			}
		}
		if listedCount := len(slices.Collect(m.All())); m.Len() != targetCount || listedCount != targetCount {
			t.Fatalf("Len is %d and All yields %d, expected %d", m.Len(), listedCount, targetCount)
		}
	}
	if len(m.slots) > maxRetainedSlotCount {
		t.Errorf("%d slots remain for %d entries", len(m.slots), m.Len())
	}
}

func TestSwapReplacesAndRemoveIgnoresOtherValues(t *testing.T) {
	var m Map[int]
	first, second := new(1), new(2)
	if m.Swap(7, first) != nil || m.Swap(7, second) != first {
		t.Fatal("Swap did not return the replaced value")
	}
	if m.Remove(7, first) || m.Find(7, nil) != second || m.Len() != 1 {
		t.Fatal("Remove of a replaced value changed the map")
	}
}
