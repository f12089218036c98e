package node

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
)

const (
	pressureInterval = time.Second
	// stealWeight counts time that the hypervisor takes as worse than other processes' time: it comes in long pauses.
	stealWeight = 2
	// The steal estimate rises within a few intervals and falls over a minute, because a machine that has given up its
	// leaderships loses less time.
	sampleWeight, stealFallWeight = 1.0 / 4, 1.0 / 64
	// userTick is the unit of /proc/stat.
	userTick = 10 * time.Millisecond
)

// cpuTicks has sums over a machine's CPUs since its boot. others is the time of all other processes.
type cpuTicks struct{ others, stolen, total float64 }

func readCPUTicks() (cpuTicks, error) {
	stat, err := os.ReadFile("/proc/stat")
	if err != nil {
		return cpuTicks{}, err
	}
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		return cpuTicks{}, err
	}
	var user, nice, system, idle, ioWait, irq, softIRQ, steal float64
	_, err = fmt.Sscanf(string(stat), "cpu %f %f %f %f %f %f %f %f", &user, &nice, &system, &idle, &ioWait, &irq, &softIRQ, &steal)
	busy, own := user+nice+system+irq+softIRQ, float64(usage.Utime.Nano()+usage.Stime.Nano())/float64(userTick)
	return cpuTicks{busy - own, steal, busy + idle + ioWait + steal}, err
}

// pressureEstimate has moving averages of the shares of CPU time that this process could not use.
type pressureEstimate struct{ othersShare, stolenShare float64 }

func (e *pressureEstimate) addInterval(start, end cpuTicks) {
	total := max(end.total-start.total, 1)
	e.othersShare += ((end.others-start.others)/total - e.othersShare) * sampleWeight
	change := (end.stolen-start.stolen)/total - e.stolenShare
	e.stolenShare += max(change*sampleWeight, change*stealFallWeight)
}

func (e *pressureEstimate) getPercent() int {
	return max(int(100*(e.othersShare+stealWeight*e.stolenShare)), 0)
}

// reportPressure posts a replication.Pressure every pressureInterval, unless the system has no /proc/stat.
func (n *node) reportPressure(ctx context.Context) {
	n.goroutines.Go(func() { n.verifyLog(ctx) })
	previous, err := readCPUTicks()
	if err != nil {
		return
	}
	var estimate pressureEstimate
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pressureInterval):
		}
		// A failed read, as in a shortage of descriptors, only lengthens the interval.
		if current, err := readCPUTicks(); err == nil {
			estimate.addInterval(previous, current)
			previous = current
			n.router.post(message.ReplicationPort, replication.Pressure{Percent: estimate.getPercent()})
		}
	}
}
