package eventloop

import (
	"errors"
	"net"
	"os"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

// Socket is a TCP connection on its way into a Loop. Until Loop.Adopt it is an ordinary blocking net.Conn, on which a
// goroutine can run handshakes. Afterwards a tls.Conn on top of it only encrypts and decrypts in memory.
type Socket struct {
	net.Conn
	isAdopted bool
	// input is ciphertext that crypto/tls has not consumed, and output is what it has produced.
	input, output []byte
}

// NewSocket takes over conn.
func NewSocket(conn *net.TCPConn) *Socket { return &Socket{Conn: conn} }

// errWouldBlock is temporary, which makes crypto/tls keep a partial record and resume on the next Read.
var errWouldBlock error = unix.EAGAIN

// Read implements net.Conn.
func (s *Socket) Read(buffer []byte) (int, error) {
	if !s.isAdopted {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		return 0, errWouldBlock
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

// Write implements net.Conn.
func (s *Socket) Write(data []byte) (int, error) {
	if !s.isAdopted {
		return s.Conn.Write(data)
	}
	s.output = append(s.output, data...)
	return len(data), nil
}

// PeekInput is Read without consuming the input. It must precede Loop.Adopt.
func (s *Socket) PeekInput(buffer []byte) (size int, err error) {
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	waitErr := raw.Read(func(descriptor uintptr) bool {
		size, _, err = unix.Recvfrom(int(descriptor), buffer, unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
	return max(size, 0), errors.Join(waitErr, os.NewSyscallError("recvfrom", err))
}

// GetTCPState must precede Loop.Adopt.
func (s *Socket) GetTCPState() (state rawsocket.TCPState, err error) {
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return state, err
	}
	controlErr := raw.Control(func(descriptor uintptr) { state, err = rawsocket.GetTCPState(int(descriptor)) })
	return state, errors.Join(controlErr, err)
}

// takeDescriptor closes the net.Conn and returns a duplicate of its descriptor, which the runtime's poller does not watch.
func (s *Socket) takeDescriptor() (descriptor int, err error) {
	s.isAdopted = true
	defer func() { _ = s.Close() }()
	raw, err := s.Conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := raw.Control(func(original uintptr) { descriptor, err = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	return descriptor, errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}
