package httpclient

import (
	"bytes"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/base/streamtable"
)

// The initial values and limits of RFC 9113.
const (
	initialWindowBytes = 65_535
	initialTableBytes  = 4096
	maxFrameBytes      = 16_384
	maxStreamID        = math.MaxInt32
)

// http2Connection has one reader and one writer goroutine.
type http2Connection struct {
	host   *Host
	socket net.Conn
	// The writer runs when wakeups has an element or writeTimer expires, and ends when closed is closed.
	wakeups, closed chan struct{}
	writeTimer      *time.Timer
	// load is the number of operations in arrivals, queue and streams. maxStreams changes under mutex.
	load, maxStreams atomic.Int64
	// hasReceived is set by each read of the socket, and cleared by each sweep.
	hasReceived atomic.Bool

	// nextWriteAt is the earliest time at which a busy connection writes a few requests.
	nextWriteAt atomic.Int64

	// arrivalMutex is the only lock that senders take, so they never wait for encoding or a sweep. It nests inside mutex.
	arrivalMutex sync.Mutex
	// arrivals has the exchanges that wait for the next write.
	arrivals []*Exchange

	mutex sync.Mutex
	// queue has the exchanges that wait for a stream. Those in overdue get one only while queue is empty, newest first.
	queue, overdue []*Exchange
	streams        streamtable.Table[Exchange]
	// blockedIDs are the streams whose bodies wait for flow control.
	blockedIDs   []uint32
	nextStreamID uint32
	// isDraining means that no further stream starts, and that the connection closes with its last one.
	// It changes under both mutexes.
	isDraining                      bool
	sendWindow, initialStreamWindow int
	// writer appends to output, and so never fails.
	writer          *http2.Framer
	output          bytes.Buffer
	headers         headerEncoder
	smoothedLatency time.Duration
	latency         latencySum
	silence         silenceDetector
	markers         transferMarkers
	backlog         backlogProbe
	// bufferedReset covers the resets in output, and lastReset the last one. Either can be nil.
	bufferedReset, lastReset *Closure

	http2Reader
}

func newHTTP2Connection(h *Host, socket net.Conn) *http2Connection {
	c := &http2Connection{
		host: h, socket: socket, wakeups: make(chan struct{}, 1), closed: make(chan struct{}), writeTimer: time.NewTimer(0),
		nextStreamID: 1, sendWindow: initialWindowBytes, initialStreamWindow: initialWindowBytes,
	}
	c.maxStreams.Store(maxStreamID)
	c.headers.initialize(h)
	c.writer = http2.NewFramer(&c.output, nil)
	c.initializeReader()
	return c
}

// exchangePrefaces waits for the server's settings, so that no request is sent to a server that cannot read it.
func (c *http2Connection) exchangePrefaces() error {
	startedAt := Now()
	c.output.WriteString(http2.ClientPreface)
	_ = c.writer.WriteSettings(http2.Setting{ID: http2.SettingEnablePush}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxResponseBytes})
	_ = c.writer.WriteWindowUpdate(0, maxResponseBytes)
	if _, err := c.output.WriteTo(c.socket); err != nil {
		return err
	}
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return err
	}
	settings, isSettings := frame.(*http2.SettingsFrame)
	if !isSettings {
		return fmt.Errorf("the server's first HTTP/2 frame is %v, expected SETTINGS", frame.Header().Type)
	}
	c.silence.initialize(Now() - startedAt)
	return c.handleSettings(settings)
}

// takeArrivals appends the arrivals to the queue. The caller holds the mutex, as for the next three methods.
func (c *http2Connection) takeArrivals() {
	c.arrivalMutex.Lock()
	defer c.arrivalMutex.Unlock()
	c.queue = append(c.queue, c.arrivals...)
	clear(c.arrivals)
	c.arrivals = c.arrivals[:0]
}

// removeQueued removes the queued exchanges that match.
func (c *http2Connection) removeQueued(matches func(*Exchange) bool) {
	remove := func(e *Exchange) bool {
		isRemoved := matches(e)
		if isRemoved {
			c.load.Add(-e.getLoad())
		}
		return isRemoved
	}
	c.overdue = slices.DeleteFunc(c.overdue, remove)
	c.queue = slices.DeleteFunc(c.queue, remove)
}

// removeStream returns nil if the stream has already ended.
func (c *http2Connection) removeStream(id uint32) *Exchange {
	e := c.streams.Find(id)
	if e == nil {
		return nil
	}
	wasAtLimit := c.isAtStreamLimit()
	c.streams.Remove(id)
	remainingLoad := c.load.Add(-e.getLoad())
	if c.isDraining && c.streams.Len() == 0 {
		closeSocket(c.socket)
	} else if remainingLoad > 0 && (wasAtLimit || c.streams.Len() == 0) {
		c.wakeWriter()
	}
	return e
}

func (c *http2Connection) isAtStreamLimit() bool {
	return int64(c.streams.Len()) >= c.maxStreams.Load()
}

// drain fails the queue and the streams after lastStreamID with err, and lets the others finish.
func (c *http2Connection) drain(lastStreamID uint32, err error) {
	c.host.stopSelecting(c)
	var failed failures
	c.mutex.Lock()
	c.arrivalMutex.Lock()
	c.isDraining = true
	c.arrivalMutex.Unlock()
	c.takeArrivals()
	for id := range c.streams.All() {
		if id > lastStreamID {
			failed.add(c.removeStream(id), err)
		}
	}
	c.removeQueued(func(e *Exchange) bool { return failed.add(e, err) })
	if c.streams.Len() == 0 {
		closeSocket(c.socket)
	}
	c.mutex.Unlock()
	failed.notifyHandlers()
}
