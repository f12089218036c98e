package participant

import (
	"math/rand/v2"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Each term reuses the sequences of the earlier ones, with gaps, and leaves some of its backlog behind.
func TestPendingTableMatchesListAcrossTerms(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var s source
	var expected []*pendingPrepare
	for term, maxGap := range []uint64{1, 3, 1 << 20, 1} {
		for i, sequence := 0, uint64(0); i < 8*maxIdleBucketCount; i++ {
			sequence += 1 + random.Uint64N(maxGap)
			r := &pendingPrepare{id: schema.AttemptID{Term: uint64(term), Sequence: sequence}, serial: uint64(term<<32 + i)}
			s.pending.add(r)
			expected = append(expected, r)
		}
		expected = slices.DeleteFunc(expected, func(r *pendingPrepare) bool {
			if s.pending.find(r.id) != r {
				t.Fatalf("find(%v) missed its prepare", r.id)
			}
			if r.serial%500 == 0 {
				return false
			}
			s.pending.remove(r)
			if s.pending.find(r.id) != nil {
				t.Fatalf("find(%v) returned a removed prepare", r.id)
			}
			return true
		})
		if actual := s.listPending(); !slices.Equal(actual, expected) || len(s.pending.buckets) > 32*len(expected)+maxIdleBucketCount {
			t.Fatalf("term %d: %d prepares in %d buckets, expected %d in prepare order", term, len(actual), len(s.pending.buckets), len(expected))
		}
	}
}
