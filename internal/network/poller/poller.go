// Package poller watches sockets with its own epoll instance. The runtime's poller wakes a thread and a goroutine for
// each request, which costs more than serving it. Here an idle socket needs no goroutine, and during a Pause
// arriving input wakes nothing (journal/event-loop.md).
package poller

import (
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEventCount = 1024

// Poller is a set of sockets. One goroutine calls Wait and Pause.
type Poller struct {
	// epoll has the sockets. The runtime cannot stop watching a descriptor, so it watches gate, a second epoll
	// instance whose only member is epoll.
	epoll, gate int
	gateFile    *os.File
	gateConn    syscall.RawConn
	isGateOpen  bool
	events      [maxEventCount]unix.EpollEvent

	mutex sync.Mutex
	// sockets is indexed by descriptor.
	sockets  []*Socket
	isClosed bool
}

// New returns an empty Poller.
func New() (_ *Poller, err error) {
	p := new(Poller)
	if p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if p.gate, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, errors.Join(os.NewSyscallError("epoll_create1", err), unix.Close(p.epoll))
	}
	err = errors.Join(unix.SetNonblock(p.gate, true), unix.EpollCtl(p.gate, unix.EPOLL_CTL_ADD, p.epoll, &unix.EpollEvent{}))
	p.gateFile = os.NewFile(uintptr(p.gate), "epoll")
	if err == nil {
		p.gateConn, err = p.gateFile.SyscallConn()
	}
	if err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

// Add makes s the parked socket of a non-blocking descriptor, which s.Close closes, also after an error.
func (p *Poller) Add(s *Socket, descriptor int, owner any) error {
	s.mutex.Lock()
	s.poller, s.descriptor, s.Owner, s.isParked = p, descriptor, owner, true
	s.mutex.Unlock()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return os.ErrClosed
	}
	if descriptor >= len(p.sockets) {
		p.sockets = append(p.sockets, make([]*Socket, descriptor+1-len(p.sockets))...)
	}
	p.sockets[descriptor] = s
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.epoll, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// removeSocket precedes the closing of the descriptor, which removes it from epoll and frees its number.
func (p *Poller) removeSocket(s *Socket) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if s.descriptor < len(p.sockets) {
		p.sockets[s.descriptor] = nil
	}
}

// ListSockets returns the open sockets.
func (p *Poller) ListSockets() []*Socket {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.sockets), func(s *Socket) bool { return s == nil })
}

// Wait blocks until a socket has an event. It wakes blocked reads and writes, and appends to ready the parked sockets
// that may have input, which are then no longer parked. It fails only after Close.
func (p *Poller) Wait(ready []*Socket) ([]*Socket, error) {
	var count int
	err := p.gateConn.Read(func(uintptr) bool {
		if count = p.pollEvents(); count == 0 && !p.isGateOpen {
			// Opening signals nothing if the gate still lists an earlier event, so input since that poll needs another.
			p.setGate(true)
			count = p.pollEvents()
		}
		return count > 0
	})
	start := len(ready)
	p.mutex.Lock()
	for _, event := range p.events[:count] {
		ready = append(ready, p.sockets[event.Fd])
	}
	p.mutex.Unlock()
	// An event of a closed socket can reach the next one with its descriptor. That only costs a system call.
	end := start
	for i, s := range ready[start:] {
		if s != nil && s.handleEvent(p.events[i].Events) {
			ready[end] = s
			end++
		}
	}
	clear(ready[end:])
	return ready[:end], err
}

func (p *Poller) pollEvents() int {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events)), maxEventCount, 0, 0, 0)
	if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno)) // Without a timeout, only invalid arguments fail.
	}
	return int(count)
}

// setGate runs inside a call of gateConn, which keeps both descriptors open.
func (p *Poller) setGate(isOpen bool) {
	if isOpen == p.isGateOpen {
		return
	}
	var event unix.EpollEvent
	if p.isGateOpen = isOpen; isOpen {
		event.Events = unix.EPOLLIN
	}
	if err := unix.EpollCtl(p.gate, unix.EPOLL_CTL_MOD, p.epoll, &event); err != nil {
		panic(os.NewSyscallError("epoll_ctl", err)) // Only invalid arguments fail.
	}
}

// Pause sleeps for duration, while events accumulate.
func (p *Poller) Pause(duration time.Duration) {
	if duration > 0 && p.gateConn.Control(func(uintptr) { p.setGate(false) }) == nil {
		time.Sleep(duration)
	}
}

// Close ends Wait. The caller must close the sockets, which get no more events.
func (p *Poller) Close() error {
	err := p.gateFile.Close() // This waits for a running call of gateConn.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return err
	}
	p.isClosed = true
	return errors.Join(err, unix.Close(p.epoll))
}
