package loadsim

import (
	"math"
	"math/rand/v2"
	"time"
)

// meanStealTime is the mean duration for which a hypervisor takes a core away.
const meanStealTime = 3 * time.Millisecond

// processor is the speed of one virtual machine. The zero value has the nominal speed and no steal time.
type processor struct {
	random               *rand.Rand
	slowdown, stealShare float64
	stolenTime           time.Duration
}

func drawProcessor(costs *Costs, random *rand.Rand) processor {
	if costs.SpeedRatio == 0 {
		return processor{}
	}
	return newProcessor(costs, random, random.Float64())
}

// newProcessor takes a quantile from 0 (fastest) to 1. Slow machines have the most steal time, since a busy host causes both.
func newProcessor(costs *Costs, random *rand.Rand, quantile float64) processor {
	return processor{random: random, slowdown: math.Pow(costs.SpeedRatio, quantile-0.5), stealShare: costs.MaxStealPercent / 100 * math.Pow(quantile, 4)}
}

// execute returns the CPU time and the elapsed time of work with a nominal cost.
func (p *processor) execute(cost time.Duration) (cpuTime, elapsed time.Duration) {
	if p.random == nil {
		return cost, cost
	}
	cpuTime = time.Duration(float64(cost) * p.slowdown)
	if p.random.Float64() >= p.stealShare*float64(cpuTime)/float64(meanStealTime) {
		return cpuTime, cpuTime
	}
	stolenTime := time.Duration(p.random.ExpFloat64() * float64(meanStealTime))
	p.stolenTime += stolenTime
	return cpuTime, cpuTime + stolenTime
}
