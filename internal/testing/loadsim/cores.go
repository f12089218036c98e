package loadsim

import (
	"slices"
	"time"
)

// corePool is the cores that all nodes share. The kernel divides them equally among the runnable threads.
type corePool struct{ runnable []*thread }

// addRunnable returns the factor by which other threads lengthen an iteration of t that starts now.
func (c *corePool) addRunnable(t *thread) float64 {
	p := t.process
	if p.cluster.SharedCoreCount == 0 {
		return 1
	}
	if len(p.cluster.timelines) >= timelinesPerWorker {
		panic("loadsim: SharedCoreCount needs a cluster that runs in one goroutine")
	}
	c.runnable = append(slices.DeleteFunc(c.runnable, func(other *thread) bool { return other == t || other.now <= p.now }), t)
	return max(1, float64(len(c.runnable))/float64(p.cluster.SharedCoreCount))
}

// getIdleTime returns the mean idle time of the cores that the node may use.
func (m *machine) getIdleTime() time.Duration {
	c := m.cluster
	if c.SharedCoreCount == 0 {
		return m.now - (m.usage.CPU+m.processor.stolenTime)/time.Duration(c.CoreCount)
	}
	var cpuTime time.Duration
	for _, other := range c.machines {
		cpuTime += other.usage.CPU
	}
	for _, t := range c.cores.runnable { // An iteration is charged at its start.
		cpuTime -= time.Duration(float64(max(t.now-m.now, 0)) / t.contention)
	}
	return m.now - cpuTime/time.Duration(c.SharedCoreCount)
}
