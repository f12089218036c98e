package retrybudget

import (
	"math/rand/v2"
	"testing"
	"time"
)

// A call of the benchmark has the size of the client's, so reading its deadline is a cache miss.
type shedCall struct {
	deadline time.Duration
	_        [1024]byte
}

func (c *shedCall) GetDeadline() time.Duration { return c.deadline }
func (c *shedCall) IsCancelled() bool          { return false }

// A group's share of a tenfold overload: 200,000 calls per second are shed, and wait for 2 s.
func BenchmarkShedCall(b *testing.B) {
	const period, timeout = 5 * time.Microsecond, 2 * time.Second
	var budget Budget[*shedCall]
	calls := make([]shedCall, 2*timeout/period)
	for i, now := 0, time.Duration(0); b.Loop(); i, now = i+1, now+period {
		call := &calls[i%len(calls)]
		call.deadline = now + timeout
		budget.Add(now, call, Failure{AttemptCount: 1, IsShed: true, Jitter: rand.Float64()})
		if now%TickInterval == 0 {
			budget.TakeCalls(now, 1, false)
		}
	}
}
