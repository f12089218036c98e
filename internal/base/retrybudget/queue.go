package retrybudget

import (
	"cmp"
	"slices"
	"time"
)

const bucketDuration = time.Millisecond

// queuedCall repeats the deadline, because reading it from the call is a cache miss.
type queuedCall[T any] struct {
	call          T
	key, deadline time.Duration
}

// callQueue is a priority queue that sorts only its first bucket. In an overload it has a million calls, and a heap of that
// size would occupy the client's monitor, which also runs the timeouts.
type callQueue[T any] struct {
	// buckets is sorted by start, and has no empty element.
	buckets []*callBucket[T]
}

// callBucket has the keys of one bucketDuration.
type callBucket[T any] struct {
	start    time.Duration
	calls    []queuedCall[T]
	isSorted bool
}

func (q *callQueue[T]) isEmpty() bool { return len(q.buckets) == 0 }

func (q *callQueue[T]) addCall(call queuedCall[T]) {
	start := call.key.Truncate(bucketDuration)
	index, exists := slices.BinarySearchFunc(q.buckets, start, func(b *callBucket[T], start time.Duration) int { return cmp.Compare(b.start, start) })
	if !exists {
		q.buckets = slices.Insert(q.buckets, index, &callBucket[T]{start: start, isSorted: true})
	}
	b := q.buckets[index]
	b.isSorted = b.isSorted && (!exists || b.calls[len(b.calls)-1].key <= call.key)
	b.calls = append(b.calls, call)
}

func (q *callQueue[T]) peekFirst() queuedCall[T] {
	first := q.buckets[0]
	if !first.isSorted {
		slices.SortFunc(first.calls, func(a, b queuedCall[T]) int { return cmp.Compare(a.key, b.key) })
		first.isSorted = true
	}
	return first.calls[0]
}

func (q *callQueue[T]) popFirst() queuedCall[T] {
	call, first := q.peekFirst(), q.buckets[0]
	if first.calls[0], first.calls = (queuedCall[T]{}), first.calls[1:]; len(first.calls) == 0 {
		q.buckets[0], q.buckets = nil, q.buckets[1:]
	}
	return call
}

// popUntil removes the calls whose keys are at most limit, and visits them in no particular order.
func (q *callQueue[T]) popUntil(limit time.Duration, visit func(queuedCall[T])) {
	for !q.isEmpty() && q.buckets[0].start <= limit-bucketDuration {
		for _, call := range q.buckets[0].calls {
			visit(call)
		}
		q.buckets[0], q.buckets = nil, q.buckets[1:]
	}
	for !q.isEmpty() && q.peekFirst().key <= limit {
		visit(q.popFirst())
	}
}
