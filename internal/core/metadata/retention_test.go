package metadata

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestWrongClockNeitherShortensNorExtendsRetention(t *testing.T) {
	for _, clockOffset := range []time.Duration{-48 * time.Hour, 0, 48 * time.Hour} {
		groups := []layout.PlacedGroup{{RetiredAt: startTime}}
		groups[0].State = layout.RetiredGroup
		const renewalTick = 100
		var o observation
		tick := uint64(0)
		for ; tick < 10*convertToTicks(time.Hour); tick++ {
			if tick == renewalTick {
				groups[0].RetiredAt = startTime.Add(renewalTick * tickInterval)
			}
			o.now = startTime.Add(clockOffset + time.Duration(tick)*tickInterval)
			if o.retentions.observeGroups(groups, tick); o.isRetentionOver(&groups[0], time.Hour) {
				break
			}
		}
		if expected := renewalTick + convertToTicks(time.Hour); tick != expected {
			t.Errorf("with a clock offset of %v, the retention ends at tick %d, expected %d", clockOffset, tick, expected)
		}
	}
}
