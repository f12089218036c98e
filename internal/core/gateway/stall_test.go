package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// The backlog takes between 0.5 and 2.5 s, and no call reaches its timeout.
func TestStallOfTwoSecondsShedsNothingWhileItsBacklogIsServed(t *testing.T) {
	const offeredRate = 15
	for _, capacity := range []int{27, 35, 50, 75} {
		m := newQueueModel()
		m.run(5*time.Second, offeredRate, capacity)
		m.run(2*time.Second, offeredRate, 0)
		shedCount := m.countsByCode[schema.Overloaded]
		if m.run(4*time.Second, offeredRate, capacity); shedCount > 0 || len(m.countsByCode) > 1 || m.countsByCode[schema.OK] < 5990*offeredRate {
			t.Errorf("with the capacity %d, the stall shed %d calls, and the later results are %v", capacity, shedCount, m.countsByCode)
		}
	}
}

func TestCapacityBelowDemandAfterStallIsOverload(t *testing.T) {
	m := newQueueModel()
	m.run(5*time.Second, 15, 100)
	m.run(time.Second, 15, 0)
	if m.run(2500*time.Millisecond, 15, 13); m.countsByCode[schema.Overloaded] == 0 {
		t.Errorf("the results are %v, expected some of code overloaded", m.countsByCode)
	}
}
