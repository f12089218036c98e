package participant

import (
	"cmp"
	"iter"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	minBucketCount = 16
	// A table of up to maxIdleBucketCount does not shrink, so the swings of normal batches cause no resize.
	maxIdleBucketCount = 8192
	// prefetchDistance is how many prepares ahead a pass over all of them prefetches.
	prefetchDistance = 16
)

// pendingTable is a hash table with chaining whose hash is the sequence. Prepares and decisions arrive in nearly
// ascending order, so they walk through the buckets without collisions or cache misses.
type pendingTable struct {
	buckets []*pendingPrepare
	count   int
}

func (t *pendingTable) getBucket(id schema.AttemptID) **pendingPrepare {
	return &t.buckets[id.Sequence&uint64(len(t.buckets)-1)]
}

// peek returns what find probably would, without reading the prepare.
func (t *pendingTable) peek(id schema.AttemptID) *pendingPrepare {
	if t.count == 0 {
		return nil
	}
	return *t.getBucket(id)
}

func (t *pendingTable) find(id schema.AttemptID) *pendingPrepare {
	r := t.peek(id)
	for r != nil && r.id != id {
		r = r.next
	}
	return r
}

func (t *pendingTable) add(r *pendingPrepare) {
	t.count++
	if 2*t.count > len(t.buckets) {
		t.resize(max(2*len(t.buckets), minBucketCount))
	}
	t.link(r)
}

func (t *pendingTable) link(r *pendingPrepare) {
	bucket := t.getBucket(r.id)
	r.next, *bucket = *bucket, r
}

// remove requires that r is in the table.
func (t *pendingTable) remove(r *pendingPrepare) {
	link := t.getBucket(r.id)
	for *link != r {
		link = &(*link).next
	}
	*link = r.next
	t.count--
	if len(t.buckets) > maxIdleBucketCount && 32*t.count < len(t.buckets) {
		t.resize(len(t.buckets) / 2)
	}
}

func (t *pendingTable) resize(bucketCount int) {
	old := *t
	t.buckets = make([]*pendingPrepare, bucketCount)
	for r := range old.listAll() {
		t.link(r)
	}
}

// listAll lets its caller change the next field of the prepare that it yields.
func (t *pendingTable) listAll() iter.Seq[*pendingPrepare] {
	return func(yield func(*pendingPrepare) bool) {
		for i, next := range t.buckets {
			if ahead := t.buckets[(i+prefetchDistance)&(len(t.buckets)-1)]; ahead != nil {
				cpucache.PrefetchValue(ahead)
			}
			for r := next; r != nil; r = next {
				next = r.next
				if !yield(r) {
					return
				}
			}
		}
	}
}

// listPending returns the prepares in the order of their prepares. That, not the order of their IDs, is the
// order in which a customer's attempts commit, and a waiting read may run between any two decisions.
func (s *source) listPending() []*pendingPrepare {
	type sortedPrepare struct {
		serial  uint64
		prepare *pendingPrepare
	}
	sorted := make([]sortedPrepare, 0, s.pending.count)
	for r := range s.pending.listAll() {
		sorted = append(sorted, sortedPrepare{r.serial, r})
	}
	slices.SortFunc(sorted, func(a, b sortedPrepare) int { return cmp.Compare(a.serial, b.serial) })
	prepares := make([]*pendingPrepare, len(sorted))
	for i := range sorted {
		prepares[i] = sorted[i].prepare
	}
	return prepares
}
