package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strconv"
	"time"

	"github.com/valyala/fasthttp"
)

const (
	maxExtensionCount = 8
	maxResponseBytes  = 1 << 30
)

// errNoResponse marks an attempt that timed out before any byte of the response.
var errNoResponse = fmt.Errorf("no response: %w", os.ErrDeadlineExceeded)

// connection carries one HTTP/1.1 exchange at a time.
type connection struct {
	net.Conn
	reader   *bufio.Reader
	buffer   []byte
	isReused bool
}

func (n *node) dial(ctx context.Context, deadline time.Time) (*connection, error) {
	dialer := &net.Dialer{Deadline: deadline}
	dialContext := dialer.DialContext
	if n.scheme == "https" {
		dialContext = (&tls.Dialer{NetDialer: dialer, Config: n.client.config.TLS}).DialContext
	}
	conn, err := dialContext(ctx, "tcp", n.address)
	if err != nil {
		return nil, err
	}
	return &connection{Conn: conn, reader: bufio.NewReader(conn)}, nil
}

// roundTrip returns isIntact false if a cancellation may have changed the connection's deadline.
func (c *connection) roundTrip(ctx context.Context, n *node, r *request, deadline time.Time, response *fasthttp.Response) (isIntact bool, err error) {
	if err := c.SetDeadline(deadline); err != nil {
		return false, err
	}
	if ctx.Done() != nil {
		stop := context.AfterFunc(ctx, func() { _ = c.SetDeadline(time.Unix(1, 0)) })
		defer func() { isIntact = stop() && isIntact }()
	}
	buffer := append(append(append(append(c.buffer[:0], r.method...), ' '), r.path...), n.headers...)
	if r.key != "" {
		buffer = append(appendKeyHeader(append(buffer, "Idempotency-Key: "...), r.key), "\r\n"...)
	}
	if r.ifMatch != "" {
		buffer = append(buffer, "If-Match: "+r.ifMatch+"\r\n"...)
	}
	if r.method != http.MethodGet {
		buffer = append(buffer, "Content-Type: application/json\r\nContent-Length: "...)
		buffer = append(strconv.AppendInt(buffer, int64(len(r.body)), 10), "\r\n"...)
	}
	buffer = append(append(buffer, "\r\n"...), r.body...)
	if cap(buffer) <= maxBodyBytes {
		c.buffer = buffer
	}
	// A server that refuses a request may answer and close before it has read the body.
	_, writeErr := c.Write(buffer)
	if errors.Is(writeErr, os.ErrDeadlineExceeded) {
		return false, writeErr
	}
	if err := c.awaitResponse(ctx, n); err != nil {
		return writeErr == nil, err
	}
	return writeErr == nil, response.ReadLimitBody(c.reader, maxResponseBytes)
}

// awaitResponse extends the deadline while the node is only slow. It resends by itself, so a retry would add only load.
func (c *connection) awaitResponse(ctx context.Context, n *node) error {
	for extensionCount := 0; ; extensionCount++ {
		_, err := c.reader.Peek(1)
		if !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if extensionCount == maxExtensionCount || !n.isOnlySlow() {
			return errNoResponse
		}
		// A cancellation before this call had set an earlier deadline.
		if err := cmp.Or(c.SetDeadline(time.Now().Add(n.client.config.AttemptTimeout)), ctx.Err()); err != nil {
			return err
		}
	}
}

func (c *connection) closeSocket() {
	socket := c.Conn
	if tlsConn, isTLS := socket.(*tls.Conn); isTLS {
		socket = tlsConn.NetConn() // The closing alert can block for seconds on a paused peer.
	}
	_ = socket.Close()
}
