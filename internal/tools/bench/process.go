package bench

import (
	"os"
	"runtime"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Generous CPU costs of the generator, from journal/decisions/tools/load-generator.md.
const (
	http1RequestCost = 70 * time.Microsecond
	http2RequestCost = 15 * time.Microsecond
	batchItemCost    = 8 * time.Microsecond
	// refundCost is added for a refund, which has a goroutine and is decoded.
	refundCost = 10 * time.Microsecond
)

// tuneRuntime does nothing unless Options.TuneRuntime is set. restore may be called more than once.
func tuneRuntime(o *Options) (restore func()) {
	if !o.TuneRuntime {
		return func() {}
	}
	// The live heap is small, so collections would run many times a second.
	// These pages are never touched.
	ballast := make([]byte, 256<<20)
	// Idle scheduler threads spin and wake each other, on cores that the nodes may need.
	previous := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		requestCost := http2RequestCost
		if o.HTTP1 {
			requestCost = http1RequestCost
		}
		checkoutCost := requestCost
		if o.Batch > 1 {
			checkoutCost = batchItemCost + requestCost/time.Duration(o.Batch)
		}
		cost := checkoutCost.Seconds()*(1+o.Replays+o.Duplicates)*(1+float64(o.CartLines)/10) + requestCost.Seconds()*o.Reads + (requestCost+refundCost).Seconds()*o.Refunds
		runtime.GOMAXPROCS(min(previous, 2+int(cost*o.Rate/float64(o.Shard.getCount()))))
	}
	return func() {
		runtime.KeepAlive(ballast)
		runtime.GOMAXPROCS(previous)
	}
}

func getCPUSeconds() float64 {
	var usage unix.Rusage
	if unix.Getrusage(unix.RUSAGE_SELF, &usage) != nil {
		return 0
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// machineTicks is the CPU time of the whole machine, and the part that its hypervisor gave to others.
type machineTicks struct{ total, steal int64 }

// readMachineTicks returns zeros on a system without /proc/stat.
func readMachineTicks() machineTicks {
	stat, _ := os.ReadFile("/proc/stat")
	return parseMachineTicks(string(stat))
}

func parseMachineTicks(stat string) (ticks machineTicks) {
	// The columns after steal are guest times, which user and nice already include.
	const stealColumn = 8
	columns := strings.Fields(stat)
	if len(columns) <= stealColumn {
		return ticks
	}
	for _, column := range columns[1 : stealColumn+1] {
		value, _ := strconv.ParseInt(column, 10, 64)
		ticks.total, ticks.steal = ticks.total+value, value
	}
	return ticks
}

func (t machineTicks) getStealPercent(earlier machineTicks) float64 {
	return 100 * float64(t.steal-earlier.steal) / float64(max(t.total-earlier.total, 1))
}
