package eventloop

import (
	"sync/atomic"
	"time"
)

// ThreadTimes divides the elapsed time of threads. A wait includes the delay until the kernel runs the thread again.
type ThreadTimes struct {
	// Sending is the part of Running in deferred functions.
	Running, Sending time.Duration
	// AwaitingAnswers has the waits during a round, and AwaitingInput all others.
	AwaitingAnswers, AwaitingInput time.Duration
}

type threadClocks struct{ running, sending, awaitingAnswers, awaitingInput atomic.Int64 }

func (c *threadClocks) addIteration(running, waiting time.Duration, isInRound bool) {
	c.running.Add(int64(running))
	if isInRound {
		c.awaitingAnswers.Add(int64(waiting))
	} else {
		c.awaitingInput.Add(int64(waiting))
	}
}

// GetThreadTimes returns the times of the shared thread, and the sums over the others. Any goroutine may call it.
func (s *Scheduler) GetThreadTimes() (shared, others ThreadTimes) {
	for _, t := range s.threads {
		sum := &others
		if t.isShared() {
			sum = &shared
		}
		sum.Running += time.Duration(t.clocks.running.Load())
		sum.Sending += time.Duration(t.clocks.sending.Load())
		sum.AwaitingAnswers += time.Duration(t.clocks.awaitingAnswers.Load())
		sum.AwaitingInput += time.Duration(t.clocks.awaitingInput.Load())
	}
	return shared, others
}
