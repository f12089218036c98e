package retrybudget

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestCallQueueAgreesWithSortedSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var queue callQueue[int]
	var expected []time.Duration
	for now := time.Duration(0); now < time.Second; now += bucketDuration * 3 / 2 {
		for range random.IntN(100) {
			key := now + time.Duration(random.Int64N(int64(10*bucketDuration))) - bucketDuration
			queue.addCall(queuedCall[int]{key: key})
			expected = append(expected, key)
		}
		slices.Sort(expected)
		var popped []time.Duration
		queue.popUntil(now, func(call queuedCall[int]) { popped = append(popped, call.key) })
		slices.Sort(popped)
		count, _ := slices.BinarySearch(expected, now+1)
		for ; count < len(expected) && random.IntN(10) > 0; count++ {
			popped = append(popped, queue.popFirst().key)
		}
		if !slices.Equal(popped, expected[:count]) || queue.isEmpty() != (count == len(expected)) {
			t.Fatalf("at %v the queue returned the keys %v, expected the first %d of %v", now, popped, count, expected)
		}
		expected = expected[count:]
	}
}
