package admission

import (
	"math"
	"time"
)

// recentWork is a sum that decays exponentially. At a steady rate it equals the work of one time constant.
type recentWork struct {
	sum        float64
	advancedAt time.Time
}

func (r *recentWork) add(work Work) { r.sum += float64(work) }
func (r *recentWork) get() Work     { return Work(r.sum) }

func (r *recentWork) advance(now time.Time, timeConstant time.Duration) {
	if !now.After(r.advancedAt) {
		return
	}
	elapsed := now.Sub(r.advancedAt)
	r.advancedAt = now
	if r.sum > 1 {
		r.sum *= math.Exp(-float64(elapsed) / float64(timeConstant))
	}
}
