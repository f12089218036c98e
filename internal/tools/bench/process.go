package bench

import (
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Generous CPU costs of the generator, from journal/load-generator.md.
const (
	requestCost   = 70 * time.Microsecond
	batchItemCost = 12 * time.Microsecond
)

// tuneRuntime does nothing unless Options.TuneRuntime is set. restore may be called more than once.
func tuneRuntime(o *Options) (restore func()) {
	if !o.TuneRuntime {
		return func() {}
	}
	// The live heap is small, so collections, which scan thousands of stacks, would run many times a second.
	// These pages are never touched.
	ballast := make([]byte, 256<<20)
	// Idle scheduler threads spin and wake each other, on cores that the nodes may need.
	previous := runtime.GOMAXPROCS(0)
	if os.Getenv("GOMAXPROCS") == "" {
		checkoutCost := requestCost
		if o.Batch > 1 {
			checkoutCost = batchItemCost + requestCost/time.Duration(o.Batch)
		}
		cost := checkoutCost.Seconds()*(1+o.Replays+o.Duplicates)*(1+float64(o.CartLines)/10) + requestCost.Seconds()*(o.Reads+o.Refunds)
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
