package eventloop

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// watchdogInterval is the least duration of a step that loses the shared thread.
	watchdogInterval = 10 * time.Millisecond
	// watchdogDelay exceeds the longest wait of an idle node by watchdogInterval.
	watchdogDelay = 4 * watchdogInterval
)

// watchdog is a timer that the shared thread keeps postponing. A postponed timer of the runtime would still wake a thread.
type watchdog struct {
	timer       *os.File
	descriptor  int
	postponedAt time.Time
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

// runWatchdog continues the shared thread in a new goroutine when a step blocks it, as a stalled disk can.
func (s *Scheduler) runWatchdog() {
	shared, expirationCount := s.threads[0], make([]byte, 8)
	for number := uint64(0); ; number = shared.stepNumber.Load() {
		if _, err := s.watchdog.timer.Read(expirationCount); err != nil {
			return // Stop has set a deadline.
		}
		if number%2 == 1 && shared.stepNumber.CompareAndSwap(number, number+1) {
			shared.removeLoop(shared.steppingLoop)
			shared.loops[0].isPending.Store(true) // The interrupted iteration may have been about to start a round.
			s.goroutines.Go(shared.run)
		}
	}
}
