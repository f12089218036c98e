package transport

import (
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
)

// socket is the TCP connection beneath a tls.Conn. In buffered mode the tls.Conn only encrypts and decrypts in
// memory, so one system call carries many records, and an idle connection holds none of this package's buffers.
type socket struct {
	net.Conn
	transport *Transport
	raw       syscall.RawConn
	buffered  bool
	// input is received ciphertext that crypto/tls has not consumed. Only the reader uses it.
	input []byte
	// outputMutex is needed because crypto/tls can write an alert from the reader's goroutine.
	outputMutex sync.Mutex
	output      []byte
}

// errWouldBlock is temporary, which makes crypto/tls keep a partial record and resume on the next Read.
var errWouldBlock error = syscall.EAGAIN

// registerSocket makes Close responsible for conn. It closes conn on failure.
func (t *Transport) registerSocket(conn net.Conn) (*socket, error) {
	raw, err := conn.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sockets == nil {
		return nil, errors.Join(net.ErrClosed, conn.Close())
	}
	s := &socket{Conn: conn, transport: t, raw: raw}
	t.sockets[s] = struct{}{}
	return s, nil
}

func (s *socket) Close() error {
	s.transport.mutex.Lock()
	delete(s.transport.sockets, s)
	s.transport.mutex.Unlock()
	return s.Conn.Close()
}

func (s *socket) Read(buffer []byte) (int, error) {
	if !s.buffered {
		return s.Conn.Read(buffer)
	}
	if len(s.input) == 0 {
		s.input = nil
		return 0, errWouldBlock
	}
	count := copy(buffer, s.input)
	s.input = s.input[count:]
	return count, nil
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.buffered {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	s.output = append(s.output, data...)
	s.outputMutex.Unlock()
	return len(data), nil
}

// swapOutput returns the ciphertext written so far, and collects further output in buffer.
func (s *socket) swapOutput(buffer []byte) []byte {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	buffer, s.output = s.output, buffer
	return buffer
}

func isConnectionReset(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}
