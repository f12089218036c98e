package api

import (
	"errors"
	"net"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	idleTimeout = 10 * time.Minute
	// readTimeout runs from a request's first byte. It covers the headers and a small body.
	readTimeout = 10 * time.Second
	// transferTimeout covers a large request body, and a response.
	transferTimeout = time.Minute
)

// setReadDeadline replaces fasthttp's ReadTimeout, which would also close the unused new connections of a client's pool.
// It fails only on a closed connection, which the next read reports.
func setReadDeadline(conn net.Conn, state fasthttp.ConnState) {
	switch state {
	case fasthttp.StateNew, fasthttp.StateIdle:
		_ = conn.SetReadDeadline(time.Now().Add(idleTimeout))
	case fasthttp.StateActive:
		_ = conn.SetReadDeadline(time.Now().Add(readTimeout))
	}
}

func isTimeout(err error) bool {
	var timeoutErr interface{ Timeout() bool }
	return errors.As(err, &timeoutErr) && timeoutErr.Timeout()
}

// lazyDeadline avoids a timer update for each request: the socket's deadline is changed only to an earlier one,
// or when it has expired before the requested one.
type lazyDeadline struct{ requested, armed time.Time }

// request reports whether the socket's deadline must change to deadline now.
func (d *lazyDeadline) request(deadline time.Time) bool {
	d.requested = deadline
	if deadline.IsZero() || (!d.armed.IsZero() && !deadline.Before(d.armed)) {
		return false
	}
	d.armed = deadline
	return true
}

// extend reports whether err is the expiry of an outdated deadline. The socket's deadline must then change to d.armed.
func (d *lazyDeadline) extend(err error) bool {
	if err == nil || d.armed.Equal(d.requested) || !isTimeout(err) {
		return false
	}
	d.armed = d.requested
	return true
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	if c.readDeadline.request(deadline) {
		return c.Conn.SetReadDeadline(deadline)
	}
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	// crypto/tls sets a write deadline in Close, which a shutdown calls from another goroutine.
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	if c.writeDeadline.request(deadline) {
		return c.Conn.SetWriteDeadline(deadline)
	}
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *connection) Read(buffer []byte) (int, error) {
	for {
		count, err := c.Conn.Read(buffer)
		if !c.readDeadline.extend(err) || c.Conn.SetReadDeadline(c.readDeadline.armed) != nil {
			return count, err
		}
	}
}

func (c *connection) Write(data []byte) (int, error) {
	for total := 0; ; {
		count, err := c.Conn.Write(data[total:])
		if total += count; err == nil || !c.extendWriteDeadline(err) {
			return total, err
		}
	}
}

func (c *connection) extendWriteDeadline(err error) bool {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	return c.writeDeadline.extend(err) && c.Conn.SetWriteDeadline(c.writeDeadline.armed) == nil
}
