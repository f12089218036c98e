package eventloop

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// Scheduler owns Loops and their threads. A running thread keeps a processor, so GOMAXPROCS must exceed the number of threads.
type Scheduler struct {
	loops []*Loop
	// threads has the thread of each Loop. The first is the shared one.
	threads        []*thread
	maxThreadCount int
	threadCount    atomic.Int64
	// sharedPercent is the utilization of the shared thread.
	sharedPercent atomic.Int64
	watchdog      watchdog
	goroutines    sync.WaitGroup
	isStopping    atomic.Bool
	stopped       chan struct{}

	// descriptorMutex keeps a late Wake from writing to a descriptor that Stop has closed.
	descriptorMutex sync.RWMutex
	descriptors     []int
}

// NewScheduler returns a Scheduler that has only its primary Loop, and uses up to coreCount threads under load.
func NewScheduler(coreCount int) (*Scheduler, error) {
	s := &Scheduler{maxThreadCount: coreCount, stopped: make(chan struct{})}
	s.threadCount.Store(1)
	if err := s.watchdog.open(); err != nil {
		return nil, err
	}
	if _, err := s.AddLoop(); err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	return s, nil
}

// GetPrimaryLoop returns the Loop that stays on the shared thread. Only its sockets are read during a round.
func (s *Scheduler) GetPrimaryLoop() *Loop { return s.loops[0] }

// CountLoops returns the number of Loops.
func (s *Scheduler) CountLoops() int { return len(s.loops) }

// CountThreads returns the number of threads that have a Loop. Any goroutine may call it.
func (s *Scheduler) CountThreads() int { return int(s.threadCount.Load()) }

// AddLoop returns a new Loop. It precedes Start.
func (s *Scheduler) AddLoop() (*Loop, error) {
	l := &Loop{scheduler: s, index: len(s.loops)}
	t := &thread{scheduler: s, loops: []*Loop{l}}
	var err error
	if t.waiter, err = s.addPoller(); err != nil {
		return nil, err
	}
	if t.wakeDescriptor, err = t.waiter.addEventDescriptor(nil); err != nil {
		return nil, err
	}
	s.descriptors = append(s.descriptors, t.wakeDescriptor)
	s.loops, s.threads = append(s.loops, l), append(s.threads, t)
	shared := s.threads[0]
	l.thread.Store(shared)
	if t == shared {
		l.sockets = t.waiter
		return l, nil
	}
	if l.sockets, err = s.addPoller(); err != nil {
		return nil, err
	}
	shared.loops = append(shared.loops, l)
	return l, errors.Join(shared.addGate(l), t.addGate(l))
}

func (s *Scheduler) addPoller() (*poller, error) {
	p, err := newPoller()
	if err == nil {
		s.descriptors = append(s.descriptors, p.descriptor)
	}
	return p, err
}

// addGate adds the Loop's epoll instance to the thread's, disabled.
func (t *thread) addGate(l *Loop) error {
	return t.waiter.add(l.sockets.descriptor, unix.EPOLLONESHOT, func(uint32) {
		for _, own := range t.loops {
			if own == l { // A gate can outlast the Loop's stay.
				l.isGateOpen = false
			}
		}
	})
}

// AddWakeDescriptor returns an eventfd through which the kernel can call l.Wake. It precedes Start. Stop closes the descriptor.
func (s *Scheduler) AddWakeDescriptor(l *Loop) (int, error) {
	descriptor, err := s.threads[0].waiter.addEventDescriptor(func(uint32) { l.Wake() })
	if err == nil {
		s.descriptors = append(s.descriptors, descriptor)
	}
	return descriptor, err
}

// Start runs the Loops in the background.
func (s *Scheduler) Start() {
	s.goroutines.Go(s.threads[0].run)
	s.goroutines.Go(s.runWatchdog)
}

// Stop waits for the current iterations and discards all later work. The owners of connections close them first.
func (s *Scheduler) Stop() (err error) {
	if s.isStopping.Swap(true) {
		return nil
	}
	for _, t := range s.threads {
		signalEventDescriptor(t.wakeDescriptor)
	}
	err = s.watchdog.timer.SetReadDeadline(time.Now())
	s.goroutines.Wait()
	err = errors.Join(err, s.watchdog.timer.Close())
	close(s.stopped)
	s.descriptorMutex.Lock()
	defer s.descriptorMutex.Unlock()
	for _, descriptor := range s.descriptors {
		err = errors.Join(err, unix.Close(descriptor))
	}
	s.descriptors = nil
	return err
}
