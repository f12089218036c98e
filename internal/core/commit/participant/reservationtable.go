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
	// prefetchDistance is how many reservations ahead a pass over all of them prefetches.
	prefetchDistance = 16
)

// reservationTable is a hash table with chaining whose hash is the sequence. Prepares and decisions arrive in nearly
// ascending order, so they walk through the buckets without collisions or cache misses.
type reservationTable struct {
	buckets []*reservation
	count   int
}

func (t *reservationTable) getBucket(id schema.AttemptID) **reservation {
	return &t.buckets[id.Sequence&uint64(len(t.buckets)-1)]
}

// peek returns what find probably would, without reading the reservation.
func (t *reservationTable) peek(id schema.AttemptID) *reservation {
	if t.count == 0 {
		return nil
	}
	return *t.getBucket(id)
}

func (t *reservationTable) find(id schema.AttemptID) *reservation {
	r := t.peek(id)
	for r != nil && r.id != id {
		r = r.next
	}
	return r
}

func (t *reservationTable) add(r *reservation) {
	if t.count++; 2*t.count > len(t.buckets) {
		t.resize(max(2*len(t.buckets), minBucketCount))
	}
	t.link(r)
}

func (t *reservationTable) link(r *reservation) {
	bucket := t.getBucket(r.id)
	r.next, *bucket = *bucket, r
}

// remove requires that r is in the table.
func (t *reservationTable) remove(r *reservation) {
	link := t.getBucket(r.id)
	for *link != r {
		link = &(*link).next
	}
	*link = r.next
	if t.count--; len(t.buckets) > maxIdleBucketCount && 32*t.count < len(t.buckets) {
		t.resize(len(t.buckets) / 2)
	}
}

func (t *reservationTable) resize(bucketCount int) {
	old := *t
	t.buckets = make([]*reservation, bucketCount)
	for r := range old.listAll() {
		t.link(r)
	}
}

// listAll lets its caller change the next field of the reservation that it yields.
func (t *reservationTable) listAll() iter.Seq[*reservation] {
	return func(yield func(*reservation) bool) {
		for i, next := range t.buckets {
			if ahead := t.buckets[(i+prefetchDistance)&(len(t.buckets)-1)]; ahead != nil {
				cpucache.PrefetchValue(ahead)
			}
			for r := next; r != nil; r = next {
				if next = r.next; !yield(r) {
					return
				}
			}
		}
	}
}

// listReservations returns the reservations in the order of their prepares. That, not the order of their IDs, is the
// order in which a customer's attempts commit, and a waiting read may run between any two decisions.
func (s *source) listReservations() []*reservation {
	type sortedReservation struct {
		serial      uint64
		reservation *reservation
	}
	sorted := make([]sortedReservation, 0, s.reservations.count)
	for r := range s.reservations.listAll() {
		sorted = append(sorted, sortedReservation{r.serial, r})
	}
	slices.SortFunc(sorted, func(a, b sortedReservation) int { return cmp.Compare(a.serial, b.serial) })
	reservations := make([]*reservation, len(sorted))
	for i := range sorted {
		reservations[i] = sorted[i].reservation
	}
	return reservations
}
