package transport

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readTCPInfo returns nil if the socket is closed.
func (s *socket) readTCPInfo() (info *unix.TCPInfo) {
	_ = s.raw.Control(func(descriptor uintptr) {
		if result, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			info = result
		}
	})
	return info
}

// isRetransmitting distinguishes a lossy path from a slow process, whose kernel still acknowledges data.
func (s *socket) isRetransmitting() bool {
	info := s.readTCPInfo()
	// Probes counts retries of data that could not be sent at all, as when the local interface is down.
	return info != nil && (info.Retransmits > 0 || info.Probes > 0)
}

// readRoundTrips returns TCP's moving average and minimum, or zeros if the socket is closed.
func (s *socket) readRoundTrips() (recent, shortest time.Duration) {
	info := s.readTCPInfo()
	if info == nil {
		return 0, 0
	}
	return time.Duration(info.Rtt) * time.Microsecond, time.Duration(info.Min_rtt) * time.Microsecond
}

// acknowledgeNow sends a delayed acknowledgement. One that waited for a slow stream's next record would look like a queue to
// the sender, and keep the stream slow.
func (s *socket) acknowledgeNow() {
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) // fails only after close
	})
}

// preciseTimer is a timerfd in the runtime's poller. Go's own timers have millisecond resolution in an idle process.
type preciseTimer struct {
	file *os.File
	raw  syscall.RawConn
}

func newPreciseTimer() (*preciseTimer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	raw, err := file.SyscallConn()
	return &preciseTimer{file: file, raw: raw}, err
}

// reset schedules one expiration after duration, which must be positive.
func (t *preciseTimer) reset(duration time.Duration) {
	_ = t.raw.Control(func(descriptor uintptr) { // fails only after close
		value := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(duration))}
		_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, descriptor, 0, uintptr(unsafe.Pointer(&value)), 0, 0, 0)
	})
}

// run calls onExpiration at least once after each expiration, until close.
func (t *preciseTimer) run(onExpiration func()) {
	// The poller is edge-triggered and reset clears the expiration count, so the descriptor is never read.
	_ = t.raw.Read(func(uintptr) bool {
		onExpiration()
		return false
	})
}

func (t *preciseTimer) close() { _ = t.file.Close() }
