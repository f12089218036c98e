// Package rawsocket reads and writes non-blocking sockets without the scheduler's system call bookkeeping, which wakes
// the runtime's monitor thread and hands the processor to another thread whenever a call takes 20 µs (journal/cpu-cost.md).
package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// Conn is a TCP connection whose Read and Write use ReadDescriptor and WriteDescriptor. Deadlines apply as usual.
type Conn struct {
	*net.TCPConn
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer is the state of one direction. Its callback is bound once, so that a call allocates nothing.
type transfer struct {
	mutex    sync.Mutex
	buffer   []byte
	count    int
	err      error
	callback func(descriptor uintptr) (isDone bool)
}

func (t *transfer) bind(call func(uintptr, []byte) (int, error)) {
	t.callback = func(descriptor uintptr) bool {
		t.count, t.err = call(descriptor, t.buffer)
		return !errors.Is(t.err, syscall.EAGAIN)
	}
}

// run makes one successful call, and lets the poller wait until it is possible. The caller holds the mutex.
func (t *transfer) run(name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	t.buffer = buffer
	err := poll(t.callback)
	if t.buffer = nil; err != nil {
		return 0, err
	}
	return t.count, os.NewSyscallError(name, t.err)
}

// NewConn wraps socket.
func NewConn(socket *net.TCPConn) (*Conn, error) {
	raw, err := socket.SyscallConn()
	c := &Conn{TCPConn: socket, raw: raw}
	c.reader.bind(ReadDescriptor)
	c.writer.bind(WriteDescriptor)
	return c, err
}

func (c *Conn) Read(buffer []byte) (int, error) {
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	count, err := c.reader.run("read", c.raw.Read, buffer)
	if count == 0 && err == nil && len(buffer) > 0 {
		return 0, io.EOF
	}
	return count, err
}

func (c *Conn) Write(data []byte) (total int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for total < len(data) {
		count, err := c.writer.run("write", c.raw.Write, data[total:])
		if total += count; err != nil {
			return total, err
		}
	}
	return total, nil
}
