package node

import (
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
)

func TestStopWaitsLongerOnlyForUnkeyedWrites(t *testing.T) {
	for name, test := range map[string]struct{ writeDuration, leaderDuration, expected time.Duration }{
		"a prompt transfer":       {0, 50 * time.Millisecond, 50 * time.Millisecond},
		"no successor":            {0, time.Hour, drainTimeout},
		"a slow write":            {time.Second, 1100 * time.Millisecond, 1100 * time.Millisecond},
		"a write that never ends": {time.Hour, time.Hour, replication.MaxDrainDelay + drainTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			awaitTransfers(func() (isLeader, hasUnkeyedWrites bool) {
				return time.Since(start) < test.leaderDuration, time.Since(start) < test.writeDuration
			})
			if elapsed := time.Since(start); (elapsed - test.expected).Abs() > 10*time.Millisecond {
				t.Errorf("with %s, the wait took %v, expected %v", name, elapsed, test.expected)
			}
		})
	}
}
