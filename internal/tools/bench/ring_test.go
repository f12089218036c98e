package bench

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
)

func TestRingReusesOnlyFinishedRequestsAndStaysSmall(t *testing.T) {
	const inFlightCount = 1000
	type request struct{ isInFlight *atomic.Bool }
	r := ring[request]{initialize: func(r *request, isInFlight *atomic.Bool) { r.isInFlight = isInFlight }}
	random, isUsed := rand.New(rand.NewPCG(1, 2)), map[*request]bool{}
	finishing := map[int][]*request{}
	for step := range 200_000 {
		taken, duration := r.takeRequest(), inFlightCount/2+random.IntN(inFlightCount)
		if isUsed[taken] {
			t.Fatalf("step %d took a request in flight", step)
		}
		if random.IntN(1000) == 0 {
			duration *= 50
		}
		isUsed[taken], finishing[step+duration] = true, append(finishing[step+duration], taken)
		for _, finished := range finishing[step] {
			isUsed[finished] = false
			finished.isInFlight.Store(false)
		}
	}
	if size := len(r.blocks) * ringBlockSize; size > 2*inFlightCount {
		t.Errorf("the ring has %d slots for about %d requests in flight", size, inFlightCount)
	}
}

// One group's calls can wait for seconds in a retry budget, while those of the others are answered at once.
func TestRingMemoryFollowsRequestsInFlightAndNotLongestWait(t *testing.T) {
	const stepCount, burstCount, burstInterval = 400_000, 16, 256
	type request struct {
		isInFlight *atomic.Bool
		isUsed     bool
	}
	r := ring[request]{initialize: func(r *request, isInFlight *atomic.Bool) { r.isInFlight = isInFlight }}
	for step := range stepCount {
		taken := r.takeRequest()
		if taken.isUsed {
			t.Fatalf("step %d took a request in flight", step)
		}
		if taken.isUsed = step%burstInterval < burstCount; !taken.isUsed {
			taken.isInFlight.Store(false)
		}
	}
	if size, inFlightCount := len(r.blocks)*ringBlockSize, stepCount/burstInterval*burstCount; size > 4*inFlightCount {
		t.Errorf("the ring has %d slots for %d requests in flight", size, inFlightCount)
	}
}
