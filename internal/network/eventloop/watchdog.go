package eventloop

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/eventloop/placement"
)

const (
	// watchdogInterval is the least duration of a step that loses its thread.
	watchdogInterval = 10 * time.Millisecond
	// watchdogDelay exceeds the longest wait of an idle node by watchdogInterval.
	watchdogDelay = 4 * watchdogInterval
)

// watchdog is a timer that the shared thread keeps postponing while it is the only one. A postponed timer of the runtime would still wake a thread.
type watchdog struct {
	timer       *os.File
	descriptor  int
	postponedAt time.Time
	// mutex keeps a Loop whose step ends from moving before it has left its thread.
	mutex sync.Mutex
}

func (w *watchdog) open() error {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("timerfd_create", err)
	}
	w.descriptor, w.timer = descriptor, os.NewFile(uintptr(descriptor), "watchdog")
	return nil
}

func (w *watchdog) postpone(now time.Time) {
	if now.Sub(w.postponedAt) >= watchdogInterval {
		w.postponedAt = now
		setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(watchdogDelay)), Interval: unix.NsecToTimespec(int64(watchdogInterval))}
		_ = unix.TimerfdSettime(w.descriptor, 0, &setting, nil) // It fails only for invalid arguments.
	}
}

// runWatchdog continues a thread in a new goroutine when a step blocks it, as a stalled disk can.
func (s *Scheduler) runWatchdog() {
	stepNumbers, expirationCount := make([]uint64, len(s.threads)), make([]byte, 8)
	for sampledAt := time.Now(); ; {
		if _, err := s.watchdog.timer.Read(expirationCount); err != nil {
			return // Stop has set a deadline.
		}
		if time.Since(sampledAt) < watchdogInterval/2 { // The previous expiration was handled late.
			continue
		}
		sampledAt = time.Now()
		for index, t := range s.threads {
			if stepNumbers[index]%2 == 1 {
				s.takeOverThread(t, stepNumbers[index])
			}
			stepNumbers[index] = t.stepNumber.Load()
		}
	}
}

// takeOverThread does nothing if the step with stepNumber has ended.
func (s *Scheduler) takeOverThread(t *thread, stepNumber uint64) {
	s.watchdog.mutex.Lock()
	defer s.watchdog.mutex.Unlock()
	blocked := t.steppingLoop.Load()
	if t.stepNumber.Load() != stepNumber {
		return
	}
	s.changePlacement(func(planner *placement.Planner) { planner.IsolateLoop(blocked.index) })
	// Without a move the Loop is alone and delays no other. On a starved machine, most long steps are of this kind.
	if !t.hasMoves.Load() || !t.stepNumber.CompareAndSwap(stepNumber, stepNumber+1) {
		return
	}
	blocked.isBlocked.Store(true)
	t.removeLoop(blocked)
	for _, l := range t.loops {
		l.isPending.Store(true) // The interrupted iteration may have been about to start a round.
	}
	s.goroutines.Go(t.run)
}

// resumeBlockedLoop follows the step that lost its thread.
func (s *Scheduler) resumeBlockedLoop(l *Loop) {
	s.watchdog.mutex.Lock()
	defer s.watchdog.mutex.Unlock()
	l.isBlocked.Store(false)
	l.sendToTarget()
}
