package eventloop

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

// Scheduler owns Loops and their threads. A running thread keeps a processor, so GOMAXPROCS must exceed the number of threads.
type Scheduler struct {
	// HasContendedCores may be nil. It belongs to the primary Loop, whose thread calls it during long iterations.
	HasContendedCores func(now time.Time) bool

	loops []*Loop
	// threads has as many as loops, though most are not running. The first is the shared one.
	threads     []*thread
	threadCount atomic.Int64
	balancer    balancer
	watchdog    watchdog
	goroutines  sync.WaitGroup
	isStopping  atomic.Bool
	stopped     chan struct{}

	// descriptorMutex keeps a late Wake from writing to a descriptor that Stop has closed.
	descriptorMutex sync.RWMutex
	descriptors     []int
}

// NewScheduler returns a Scheduler that has only its primary Loop, and uses up to coreCount threads under load.
func NewScheduler(coreCount int) (*Scheduler, error) {
	s := &Scheduler{stopped: make(chan struct{})}
	s.balancer.planner.MaxThreadCount = coreCount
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
func (s *Scheduler) AddLoop() (*Loop, error) { return s.addLoop(placement.Ordinary) }

// AddClientLoop is AddLoop for one with client connections. Such Loops share a thread if they can.
func (s *Scheduler) AddClientLoop() (*Loop, error) { return s.addLoop(placement.Client) }

// AddAttachedLoop is AddLoop for one that serves the primary Loop. It leaves their thread only if the two saturate it, or if it blocks.
func (s *Scheduler) AddAttachedLoop() (*Loop, error) { return s.addLoop(placement.Attached) }

func (s *Scheduler) addLoop(class placement.Class) (*Loop, error) {
	l := &Loop{scheduler: s, index: len(s.loops), class: class}
	t := &thread{scheduler: s}
	var err error
	if t.waiter, err = s.addPoller(); err != nil {
		return nil, err
	}
	if t.wakeDescriptor, err = t.waiter.addEventDescriptor(nil); err != nil {
		return nil, err
	}
	s.descriptors = append(s.descriptors, t.wakeDescriptor)
	s.loops, s.threads = append(s.loops, l), append(s.threads, t)
	s.balancer.planner.AddLoop(class)
	s.balancer.busyTimes = append(s.balancer.busyTimes, 0)
	shared := s.threads[0]
	l.thread.Store(shared)
	l.target.Store(shared)
	shared.loops = append(shared.loops, l)
	if t == shared {
		l.sockets, t.isRunning = t.waiter, true
		return l, nil
	}
	l.sockets, err = s.addPoller()
	return l, err
}

func (s *Scheduler) addPoller() (*poller, error) {
	p, err := newPoller()
	if err == nil {
		s.descriptors = append(s.descriptors, p.descriptor)
	}
	return p, err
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
	s.balancer.windowStart = time.Now()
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
