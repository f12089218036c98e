package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// streamTimeout is how long a stream's read or write may make no progress.
	streamTimeout = 5 * time.Second
	// relayedStreamTimeout is how long a relay keeps a stream that is idle in both directions.
	relayedStreamTimeout = time.Minute
	// maxRecordSize is the plaintext limit of a TLS record.
	maxRecordSize = 16 << 10
)

var (
	errInjectedFault      = errors.New("transport: the link is cut by SetFaults")
	errGenerationsChanged = errors.New("transport: a node was replaced after the stream was opened")
)

// stream is a connection of its own, so bulk data does not delay messages.
type stream struct {
	*session
	transport *Transport
	pacer     streamPacer
}

// OpenStream connects to the HandleStream callback of a node, through a relay if messages currently use one.
// ctx limits only the opening. A read or write fails after 5 s without progress. io.EOF does not prove that the
// other side finished, so the data must mark its own end.
func (t *Transport) OpenStream(ctx context.Context, to layout.NodeID) (io.ReadWriteCloser, error) {
	if int(to) >= len(t.getDirectory()) || to == t.options.Self {
		return nil, fmt.Errorf("transport: node %d is not a peer", to)
	}
	nextHop, name := to, ""
	t.options.Loop.Call(func() {
		name = t.peers[to].name
		if relay := t.peers[to].relay; relay != nil {
			nextHop = relay.id
		}
	})
	opened, err := t.dialStream(ctx, nextHop, hello{IsStream: true, Destination: to})
	if err != nil {
		return nil, fmt.Errorf("transport: open a stream to %q: %w", name, err)
	}
	return opened, nil
}

func (t *Transport) dialStream(ctx context.Context, nextHop layout.NodeID, local hello) (*stream, error) {
	if t.isCut(nextHop) {
		return nil, errInjectedFault
	}
	var address string
	t.options.Loop.Call(func() { address = t.peers[nextHop].address })
	s, err := t.dialSocket(ctx, address)
	if err != nil {
		return nil, err
	}
	established, err := t.performClientHandshake(ctx, s, nextHop, local)
	if err != nil {
		return nil, err
	}
	return &stream{session: established, transport: t}, nil
}

// dialRelayedStream opens the second hop of a stream.
func (t *Transport) dialRelayedStream(origin machine, destination layout.NodeID) (*stream, error) {
	return t.dialStream(t.ctx, destination, hello{IsStream: true, Destination: destination, RelayedFrom: &origin})
}

func (t *Transport) serveStream(incoming *stream) {
	origin, destination := incoming.getOrigin(), incoming.received.Destination
	switch {
	case t.isCut(incoming.remote.Node):
	case destination != t.options.Self:
		if outgoing, err := t.dialRelayedStream(origin, destination); err == nil {
			var lastProgressTime atomic.Int64
			lastProgressTime.Store(int64(t.readClock()))
			t.goroutines.Go(func() { t.forwardStream(incoming, outgoing, &lastProgressTime) })
			t.forwardStream(outgoing, incoming, &lastProgressTime)
		}
	case t.options.HandleStream != nil:
		go t.options.HandleStream(origin.Node, incoming)
		return
	}
	_ = incoming.Close()
}

// forwardStream copies one direction of a relayed stream, and closes both connections when that ends.
func (t *Transport) forwardStream(destination, source *stream, lastProgressTime *atomic.Int64) {
	defer func() { _, _ = destination.Close(), source.Close() }()
	buffer := make([]byte, maxRecordSize)
	for t.readClock()-time.Duration(lastProgressTime.Load()) < relayedStreamTimeout {
		count, err := source.Read(buffer)
		if count > 0 {
			if _, writeErr := destination.Write(buffer[:count]); writeErr != nil {
				return
			}
			lastProgressTime.Store(int64(t.readClock()))
		}
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

// checkUsable fails after any change of generations, because a stream can announce them only in its handshake.
func (s *stream) checkUsable() error {
	if s.transport.isCut(s.remote.Node) {
		return errInjectedFault
	}
	if s.transport.generations.Load() != s.announced {
		return errGenerationsChanged
	}
	return nil
}

func (s *stream) Read(buffer []byte) (int, error) {
	_ = s.socket.SetReadDeadline(time.Now().Add(streamTimeout))
	count, err := s.tls.Read(buffer)
	// An acknowledgement that waited for a slow stream's next record would look like a queue, and keep the stream slow.
	s.socket.setOption(unix.TCP_QUICKACK, 1)
	if err := s.checkUsable(); err != nil {
		_ = s.Close()
		return 0, err
	}
	return count, err
}

func (s *stream) Write(data []byte) (int, error) {
	written := 0
	for written < len(data) {
		if err := s.checkUsable(); err != nil {
			return written, err
		}
		record := data[written:min(written+maxRecordSize, len(data))]
		time.Sleep(time.Until(s.pacer.scheduleWrite(time.Now(), len(record), s.socket.readRoundTrips)))
		_ = s.socket.SetWriteDeadline(time.Now().Add(streamTimeout))
		count, err := s.tls.Write(record)
		written += count
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

// Close skips the TLS close alert, whose write can block.
func (s *stream) Close() error { return s.socket.Close() }
