package poller

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// ErrWouldBlock is the result of a non-blocking Read without input. It is temporary, so crypto/tls resumes after it.
var ErrWouldBlock error = unix.EAGAIN

// Socket is a TCP connection in a Poller. While it is not parked, one goroutine at a time uses it; any goroutine may
// call Close and Unpark. It implements net.Conn, except that a new deadline does not affect a blocked call.
type Socket struct {
	// Owner is the value that was passed to Poller.Add.
	Owner any
	// IsBlocking makes Read and Write wait. Otherwise Read returns ErrWouldBlock, and Write keeps its excess for Flush.
	IsBlocking bool
	unsent     []byte

	poller     *Poller
	descriptor int
	// mutex covers each system call, so that none uses a closed descriptor, and no event is lost after one.
	mutex              sync.Mutex
	isParked, isClosed bool
	// hasInput is false if a read would block. hasEnded means that the end of the input may follow without an event.
	hasInput, hasEnded          bool
	wake                        chan struct{}
	readDeadline, writeDeadline time.Time
}

// handleEvent reports whether the event ends the parking of s.
func (s *Socket) handleEvent(events uint32) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasEnded = s.hasEnded || events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0
	s.hasInput = s.hasInput || s.hasEnded || events&unix.EPOLLIN != 0
	s.wakeWaiter()
	if !s.isParked || !s.hasInput {
		return false
	}
	s.isParked = false
	return true
}

func (s *Socket) wakeWaiter() {
	if s.wake != nil {
		close(s.wake)
		s.wake = nil
	}
}

// waitForEvent releases the mutex until the next event.
func (s *Socket) waitForEvent(deadline time.Time) error {
	wake := make(chan struct{})
	s.wake = wake
	s.mutex.Unlock()
	defer s.mutex.Lock()
	var expiry <-chan time.Time
	if !deadline.IsZero() {
		expiry = time.After(time.Until(deadline))
	}
	select {
	case <-wake:
		return nil
	case <-expiry:
		return os.ErrDeadlineExceeded
	}
}

// Park leaves s to Poller.Wait. It returns false, and the caller keeps s, if a Read may not block.
func (s *Socket) Park() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isParked = !s.hasInput && !s.isClosed
	return s.isParked
}

// Unpark takes s from Poller.Wait if it is parked and isSelected, which may read what the last user of s wrote, is true.
func (s *Socket) Unpark(isSelected func() bool) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isParked || !isSelected() {
		return false
	}
	s.isParked = false
	return true
}

func (s *Socket) Read(buffer []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(buffer) > 0 {
		switch {
		case s.isClosed:
			return 0, net.ErrClosed
		case s.IsBlocking && !s.readDeadline.IsZero() && time.Until(s.readDeadline) <= 0:
			return 0, os.ErrDeadlineExceeded
		case s.hasInput:
			count, err := rawsocket.ReadDescriptor(uintptr(s.descriptor), buffer)
			if errors.Is(err, ErrWouldBlock) {
				s.hasInput, s.hasEnded = false, false
				continue
			}
			if count == 0 && err == nil {
				return 0, io.EOF
			}
			// A short read has emptied a stream socket (epoll(7)), which saves the read that would block.
			s.hasInput = count == len(buffer) || s.hasEnded
			return count, os.NewSyscallError("recvfrom", err)
		case !s.IsBlocking:
			return 0, ErrWouldBlock
		}
		if err := s.waitForEvent(s.readDeadline); err != nil {
			return 0, err
		}
	}
	return 0, nil
}

func (s *Socket) Write(data []byte) (total int, err error) {
	// A non-blocking TLS read can write. Appending to its excess would let unsent grow without a bound.
	if s.IsBlocking && s.HasUnsent() {
		if err := s.Flush(); err != nil {
			return 0, err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for total < len(data) && len(s.unsent) == 0 && err == nil {
		if s.isClosed {
			return total, net.ErrClosed
		}
		count, writeErr := rawsocket.WriteDescriptor(uintptr(s.descriptor), data[total:])
		switch total += count; {
		case !errors.Is(writeErr, ErrWouldBlock):
			err = os.NewSyscallError("sendto", writeErr)
		case s.IsBlocking:
			err = s.waitForEvent(s.writeDeadline)
		default:
			s.unsent = append(s.unsent, data[total:]...)
			return len(data), nil
		}
	}
	if len(s.unsent) > 0 {
		s.unsent = append(s.unsent, data...)
		return len(data), nil
	}
	return total, err
}

// HasUnsent reports whether a non-blocking Write has left output for Flush.
func (s *Socket) HasUnsent() bool { return len(s.unsent) > 0 }

// Flush writes what non-blocking writes have left. IsBlocking must be set.
func (s *Socket) Flush() error {
	unsent := s.unsent
	s.unsent = nil
	_, err := s.Write(unsent)
	return err
}

// GetReceiveState asks the kernel about the input of s.
func (s *Socket) GetReceiveState() (rawsocket.ReceiveState, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return rawsocket.ReceiveState{}, net.ErrClosed
	}
	return rawsocket.GetReceiveState(s.descriptor)
}

// CloseWrite sends the end of the output.
func (s *Socket) CloseWrite() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	return os.NewSyscallError("shutdown", unix.Shutdown(s.descriptor, unix.SHUT_WR))
}

// Close implements net.Conn.
func (s *Socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	s.isClosed, s.isParked = true, false
	s.wakeWaiter()
	s.poller.removeSocket(s)
	return os.NewSyscallError("close", unix.Close(s.descriptor))
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.writeDeadline = deadline, deadline
	return nil
}

// LocalAddr returns the zero address, because no caller needs the real one.
func (*Socket) LocalAddr() net.Addr { return &net.TCPAddr{} }

// RemoteAddr is like LocalAddr.
func (*Socket) RemoteAddr() net.Addr { return &net.TCPAddr{} }
