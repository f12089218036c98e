package bench

import (
	"context"
	"math"
	"runtime"
	"sync"
	"time"
)

const (
	// A scheduler only queues an HTTP/2 request, but writes an HTTP/1.1 request to its socket.
	ratePerScheduler, http1RatePerScheduler = 90_000, 15_000
	// minSleep is the least mean time between two wake-ups of any schedulers, and maxSleepFactor bounds each one's multiple of it.
	minSleep, maxSleepFactor = 200 * time.Microsecond, 5
	// maxOverrun is how long after the end a scheduler that has fallen behind keeps sending.
	maxOverrun = 2 * time.Second
	// maxClaimCount is the most checkouts that a preempted scheduler delays.
	maxClaimCount = 32
)

func (g *generator) newSchedulers() []*scheduler {
	requestRate := float64(time.Second) / g.period * (1 + g.options.Replays + g.options.Reads)
	schedulerRate := float64(ratePerScheduler)
	if g.options.HTTP1 && g.options.Batch <= 1 {
		schedulerRate = http1RatePerScheduler
	}
	schedulers := make([]*scheduler, min(int(math.Ceil(requestRate/schedulerRate)), runtime.GOMAXPROCS(0)))
	var allocations sync.WaitGroup
	for i := range schedulers {
		s := &scheduler{generator: g, minSleep: minSleep * time.Duration(min(len(schedulers), maxSleepFactor))}
		s.checkouts.initialize, s.reads.initialize, schedulers[i] = g.initializeCheckout, g.initializeRead, s
		allocations.Go(func() {
			for range g.options.ReservedCheckouts / len(schedulers) / ringBlockSize {
				s.checkouts.insertBlock()
			}
		})
	}
	allocations.Wait()
	return schedulers
}

// sendLoad sends the whole schedule and waits for the answers.
func (g *generator) sendLoad(ctx context.Context, schedulers []*scheduler) {
	defer context.AfterFunc(ctx, g.closeClients)()
	var runs sync.WaitGroup
	for _, s := range schedulers {
		runs.Go(func() { s.run(ctx) })
	}
	runs.Wait()
	// A checkout starts its refund before it ends, so the counters are read in this order.
	for g.countInFlight() > 0 || g.tasksInFlight.Load() > 0 {
		time.Sleep(5 * time.Millisecond)
	}
	close(g.blockingTasks)
}

// scheduler sends the checkouts that are due. All schedulers claim them from one schedule, so the others replace one that has no CPU.
type scheduler struct {
	*generator
	minSleep             time.Duration
	checkouts            ring[checkout]
	reads                ring[read]
	dueReads, dueReplays float64
}

func (s *scheduler) run(ctx context.Context) {
	o, end := s.options, s.options.Warmup+s.options.Duration
	for ctx.Err() == nil && (o.Stop == nil || !o.Stop.Load()) {
		firstIndex, now := s.nextIndex.Load(), s.getElapsed()
		scheduledAt := s.getScheduledTime(firstIndex)
		if scheduledAt >= end {
			return
		}
		if now < scheduledAt {
			time.Sleep(min(max(scheduledAt-now, s.minSleep), 100*time.Millisecond))
			continue
		}
		endIndex := firstIndex + 1
		for endIndex < firstIndex+maxClaimCount && s.getScheduledTime(endIndex) < min(now, end) {
			endIndex++
		}
		if s.nextIndex.CompareAndSwap(firstIndex, endIndex) {
			s.sendRange(firstIndex, endIndex)
		}
	}
}

// sendRange sends each checkout with its share of reads and replays.
func (s *scheduler) sendRange(firstIndex, endIndex int64) {
	o := s.options
	allowedCount := int64(o.MaxInFlight) - s.countInFlight()
	s.startedCount.Add(endIndex - firstIndex)
	for index := firstIndex; index < endIndex; index++ {
		s.prefetchRanks(index)
	}
	for index := firstIndex; index < endIndex; index++ {
		scheduledAt, now := s.getScheduledTime(index), s.getElapsed()
		if now > o.Warmup+o.Duration+maxOverrun || index-firstIndex >= allowedCount {
			s.recordNotSent(scheduledAt)
			s.finishedCount.Add(1)
			continue
		}
		s.sendCheckout(index, scheduledAt, now)
		for s.dueReplays += o.Replays; s.dueReplays >= 1; s.dueReplays-- {
			s.sendReplay(scheduledAt, now)
		}
		for s.dueReads += o.Reads; s.dueReads >= 1; s.dueReads-- {
			if s.admitTask(scheduledAt) {
				s.sendRead(s.reads.takeRequest(), scheduledAt)
			}
		}
	}
}
