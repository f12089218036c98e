package node

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/message"
	"heathmoor.example/checkoutdb/internal/replication"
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

// reportPressure posts a replication.Pressure every pressureInterval, unless the system has no /proc/stat.
func (n *node) reportPressure(ctx context.Context) {
	var othersShare, stolenShare float64
	for previous, err := readCPUTicks(); err == nil; {
		n.router.post(message.ReplicationPort, replication.Pressure{Percent: max(int(100*(othersShare+stealWeight*stolenShare)), 0)})
		select {
		case <-ctx.Done():
			return
		case <-time.After(pressureInterval):
		}
		var current cpuTicks
		current, err = readCPUTicks()
		total := max(current.total-previous.total, 1)
		othersShare += ((current.others-previous.others)/total - othersShare) * sampleWeight
		change := (current.stolen-previous.stolen)/total - stolenShare
		stolenShare, previous = stolenShare+max(change*sampleWeight, change*stealFallWeight), current
	}
}
