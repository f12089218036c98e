package gateway

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestLostCallIsResentWhenItsLeaderEndsSilence(t *testing.T) {
	for outage := 150 * time.Millisecond; outage < time.Second; outage += 10 * time.Millisecond {
		m := newTwoGroupModel()
		lost := m.submit(emptyCheckout, stalledGroup)
		m.run(outage)
		m.isStalled = false
		m.submit(emptyCheckout, stalledGroup)
		m.run(2 * sweepInterval)
		if code := lost.Calls[0].Response.Code; code != schema.OK {
			t.Fatalf("%v after an outage of %v, the call has the code %v, expected %v", 2*sweepInterval, outage, code, schema.OK)
		}
	}
}
