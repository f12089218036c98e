package loadsim

import (
	"slices"
	"time"
)

// corePool is the cores that all nodes share. Threads get them in the order of arrival, for one iteration each.
type corePool struct {
	freeAt  []time.Duration
	waiting []*thread
}

// acquireCore returns where to store the end of the iteration, or nil and the time of the next try.
func (c *corePool) acquireCore(t *thread) (freeAt *time.Duration, retryAt time.Duration) {
	if len(c.freeAt) == 0 {
		return &t.now, 0
	}
	p := t.process
	if len(p.cluster.timelines) >= timelinesPerWorker {
		panic("loadsim: SharedCoreCount needs a cluster that runs in one goroutine")
	}
	c.waiting = slices.DeleteFunc(c.waiting, func(other *thread) bool {
		return other.process.process != other.process || other != t && other.process.conditions.StoppedPercent > 0
	})
	if !slices.Contains(c.waiting, t) {
		c.waiting = append(c.waiting, t)
	}
	earliest := slices.Min(c.freeAt)
	if c.waiting[0] != t || earliest > p.now {
		return nil, max(earliest, p.now+p.costs.WakeUp)
	}
	c.waiting = c.waiting[1:]
	return &c.freeAt[slices.Index(c.freeAt, earliest)], 0
}
