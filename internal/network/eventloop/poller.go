package eventloop

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// maxEventCount bounds the sockets that one step reads.
const maxEventCount = 256

// poller is an epoll instance with a handler for each descriptor.
type poller struct {
	descriptor int
	handlers   map[int32]func(flags uint32)
	events     [maxEventCount]unix.EpollEvent
	// ready has the events that are not yet dispatched.
	ready []unix.EpollEvent
	// isSuspended ends dispatch after the current event.
	isSuspended bool
	// wasTruncated means that the last wait may have left events unreported.
	wasTruncated bool
	// Every descriptor that was ready at drainedAt has been dispatched since.
	drainedAt time.Time
	// cycleStart becomes drainedAt after cycleEventCount more events, since epoll reports ready descriptors in rotation.
	cycleStart      time.Time
	cycleEventCount int
}

func newPoller() (*poller, error) {
	descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	return &poller{descriptor: descriptor, handlers: map[int32]func(uint32){}}, nil
}

func (p *poller) control(operation, descriptor int, flags uint32) error {
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, operation, descriptor, &unix.EpollEvent{Events: flags, Fd: int32(descriptor)}))
}

// add watches descriptor. Without a handler, its events only end a wait.
func (p *poller) add(descriptor int, flags uint32, handler func(flags uint32)) error {
	err := p.control(unix.EPOLL_CTL_ADD, descriptor, flags)
	if err == nil && handler != nil {
		p.handlers[int32(descriptor)] = handler
	}
	return err
}

// modify and remove allocate nothing in the kernel, so they fail only for a descriptor that was not added.
func (p *poller) modify(descriptor int, flags uint32) {
	if err := p.control(unix.EPOLL_CTL_MOD, descriptor, flags); err != nil {
		panic(fmt.Sprintf("modify the events of descriptor %d: %v", descriptor, err))
	}
}

func (p *poller) remove(descriptor int) {
	if err := p.control(unix.EPOLL_CTL_DEL, descriptor, 0); err != nil {
		panic(fmt.Sprintf("remove descriptor %d: %v", descriptor, err))
	}
	delete(p.handlers, int32(descriptor))
	for i := range p.ready {
		if p.ready[i].Fd == int32(descriptor) { // A new socket can have the descriptor before dispatch continues.
			p.ready[i].Fd = -1
		}
	}
}

// hasPreciseWait is false without epoll_pwait2: before Linux 5.11, or under a seccomp filter of that age.
var hasPreciseWait = func() bool {
	_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, 0, 0, 0, 0, 0, 0)
	return errno == unix.EINVAL // The number of events is invalid.
}()

// wait keeps the goroutine's processor, because releasing it costs more than an iteration (journal/decisions/performance/runtime.md).
// The runtime's preemption signal interrupts the call, so the garbage collector does not wait for it.
// now must not be later than the call.
func (p *poller) wait(now time.Time, timeout time.Duration) {
	var count uintptr
	var errno unix.Errno
	if hasPreciseWait {
		timespec := unix.NsecToTimespec(int64(timeout))
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT2, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, uintptr(unsafe.Pointer(&timespec)), 0, 0)
	} else {
		milliseconds := (timeout + time.Millisecond - 1).Milliseconds()
		count, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), maxEventCount, uintptr(milliseconds), 0, 0)
	}
	switch errno {
	case 0:
		p.ready, p.wasTruncated = p.events[:count], count == maxEventCount
		p.advanceCycle(now)
	case unix.EINTR:
		p.ready = nil
	default:
		panic(fmt.Sprintf("wait on epoll descriptor %d: %v", p.descriptor, errno))
	}
}

func (p *poller) advanceCycle(now time.Time) {
	switch {
	case !p.wasTruncated:
		p.cycleStart, p.cycleEventCount = now, 0
	case p.cycleEventCount <= 0:
		p.cycleStart, p.cycleEventCount = now, len(p.handlers)+1-maxEventCount // A thread's wakeDescriptor has no handler.
	default:
		p.cycleEventCount -= maxEventCount
	}
}

// dispatch reports whether it has called a handler.
func (p *poller) dispatch() (hasHandled bool) {
	for p.isSuspended = false; len(p.ready) > 0; {
		if p.isSuspended {
			return hasHandled
		}
		event := p.ready[0]
		p.ready = p.ready[1:]
		if handler := p.handlers[event.Fd]; handler != nil {
			handler(event.Events)
			hasHandled = true
		}
	}
	if p.cycleEventCount <= 0 {
		p.drainedAt = message.GetLater(p.drainedAt, p.cycleStart)
	}
	return hasHandled
}

// addEventDescriptor returns a new eventfd. It is edge-triggered, so nobody has to read it.
func (p *poller) addEventDescriptor(handler func(uint32)) (int, error) {
	descriptor, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return 0, os.NewSyscallError("eventfd", err)
	}
	if err := p.add(descriptor, unix.EPOLLIN|unix.EPOLLET, handler); err != nil {
		return 0, errors.Join(err, unix.Close(descriptor))
	}
	return descriptor, nil
}

func signalEventDescriptor(descriptor int) {
	increment := uint64(1)
	// The write fails only if the 64-bit counter overflows.
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(descriptor), uintptr(unsafe.Pointer(&increment)), unsafe.Sizeof(increment))
}
