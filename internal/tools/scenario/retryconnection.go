package scenario

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/base/streamtable"
	"heathmoor.example/checkoutdb/internal/config"
)

// An overload has millions of retries per second. The Go client would saturate the generator's cores before the nodes',
// so a retry here is a copy of bytes that were encoded once.

const (
	retryTick      = 10 * time.Millisecond
	retrySlotCount = int(retryInterval / retryTick)
	// initialWindowSize is that of RFC 9113.
	initialWindowSize = 65_535
)

// retriedCheckout is a checkout whose first attempt has failed.
type retriedCheckout struct {
	sample
	load *load
	// encoded is the path's field, the other fields that differ between checkouts, and the body.
	encoded             []byte
	pathSize, blockSize int
	attemptCount        int
	// streamID is 0 unless an attempt awaits its response.
	streamID   uint32
	isFinished bool
}

func newRetriedCheckout(l *load, s sample, request *client.CheckoutRequest) *retriedCheckout {
	const pathIndex, contentLengthIndex = "\x04", "\x0f\x0d" // RFC 7541 6.2.2 and appendix A
	body := append(make([]byte, 0, 256), `{"lines":[`...)
	for _, line := range request.Lines {
		body = append(append(append(body, `{"sku":"`...), line.SKU...), `","quantity":`...)
		body = append(strconv.AppendInt(body, line.Quantity, 10), `,"unit_price":`...)
		body = append(strconv.AppendInt(body, line.UnitPrice, 10), "},"...)
	}
	body = append(body[:len(body)-1], "]}"...)
	c := &retriedCheckout{sample: s, load: l, attemptCount: 1, encoded: make([]byte, 0, 128+len(body))}
	c.appendField(pathIndex, "/v1/customers/"+request.CustomerID+"/checkouts")
	c.pathSize = len(c.encoded)
	c.appendField("\x00\x0fidempotency-key", request.IdempotencyKey)
	c.appendField(contentLengthIndex, strconv.Itoa(len(body)))
	c.blockSize, c.encoded = len(c.encoded), append(c.encoded, body...)
	return c
}

// appendField takes a value of less than 127 bytes, as all of the workload's are.
func (c *retriedCheckout) appendField(encodedName, value string) {
	c.encoded = append(append(append(c.encoded, encodedName...), byte(len(value))), value...)
}

// retryConnection is one HTTP/2 connection with the checkouts that it repeats. It connects at its first checkout.
type retryConnection struct {
	mutex   sync.Mutex
	retrier *retrier
	// slots is a timer wheel. The slot of nextTick has the checkouts whose attempt then times out, or starts.
	slots    [retrySlotCount][]*retriedCheckout
	nextTick int

	streams                    streamtable.Table[retriedCheckout]
	nextStreamID               uint32
	maxStreamCount, sendWindow int
	// writer appends to output, and so never fails.
	writer *http2.Framer
	output bytes.Buffer
	// pseudoFields and regularFields refer to the dynamic table, which the first request fills.
	pseudoFields, regularFields, block []byte
}

func (c *retryConnection) addCheckout(t *retrier, checkout *retriedCheckout) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if r := t.runner; c.retrier == nil {
		c.retrier, c.nextTick = t, int(r.getElapsed()/retryTick)
		ctx, node := r.ctx, r.GetConfig().Nodes[checkout.node]
		r.background.Go(func() {
			if err := c.run(ctx, node); ctx.Err() == nil {
				t.recordError(fmt.Errorf("retry at %s: %w", node.Name, err))
			}
		})
	}
	tick := min(max(int((checkout.scheduledAt+retryInterval)/retryTick), c.nextTick), c.nextTick+retrySlotCount-1)
	c.slots[tick%retrySlotCount] = append(c.slots[tick%retrySlotCount], checkout)
}

func (c *retryConnection) run(ctx context.Context, node config.Node) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", node.APIAddress)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	c.writePreface(node.APIAddress)
	c.retrier.runner.background.Go(func() { cancel(c.readFrames(socket)) })
	for frames := new(bytes.Buffer); err == nil && ctx.Err() == nil; _, err = frames.WriteTo(socket) {
		time.Sleep(c.runTick(frames))
	}
	cancel(err)
	return context.Cause(ctx)
}

// writePreface includes a request without a body, whose fields the checkouts share.
func (c *retryConnection) writePreface(address string) {
	c.writer, c.nextStreamID, c.maxStreamCount, c.sendWindow = http2.NewFramer(&c.output, nil), 3, math.MaxInt, initialWindowSize
	c.output.WriteString(http2.ClientPreface)
	_ = c.writer.WriteSettings()
	_ = c.writer.WriteWindowUpdate(0, math.MaxInt32-initialWindowSize)
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	encodeFields := func(namesAndValues ...string) []byte {
		for i := 0; i < len(namesAndValues); i += 2 {
			_ = encoder.WriteField(hpack.HeaderField{Name: namesAndValues[i], Value: namesAndValues[i+1]})
		}
		return bytes.Clone(block.Next(block.Len()))
	}
	regular := []string{"authorization", "Bearer " + c.retrier.runner.token, "content-type", "application/json"}
	first := encodeFields(append([]string{":method", http.MethodGet, ":scheme", "http", ":authority", address, ":path", "/healthz"}, regular...)...)
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: first, EndStream: true, EndHeaders: true})
	c.pseudoFields, c.regularFields = encodeFields(":method", http.MethodPost, ":scheme", "http", ":authority", address), encodeFields(regular...)
}

// runTick exchanges the empty frames for the output, and returns the time until the next tick.
func (c *retryConnection) runTick(frames *bytes.Buffer) time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t := c.retrier
	for now := t.runner.getElapsed(); time.Duration(c.nextTick)*retryTick <= now; c.nextTick++ {
		slot := &c.slots[c.nextTick%retrySlotCount]
		kept, unsentCount := (*slot)[:0], 0
		for _, checkout := range *slot {
			if checkout.streamID != 0 {
				_ = c.writer.WriteRSTStream(checkout.streamID, http2.ErrCodeCancel)
				c.closeStream(checkout)
			}
			switch {
			case checkout.isFinished:
			case checkout.attemptCount >= t.maxAttemptCount:
				t.finishCheckout(checkout, now, false)
			default:
				if kept = append(kept, checkout); !c.startAttempt(checkout) {
					unsentCount++
				}
			}
		}
		clear((*slot)[len(kept):])
		*slot = kept
		t.retryCount.Add(int64(len(kept)))
		t.unsentCount.Add(int64(unsentCount))
	}
	*frames, c.output = c.output, *frames
	return time.Duration(c.nextTick)*retryTick - t.runner.getElapsed()
}

// startAttempt returns false if the node's limits do not allow it, which uses up the attempt.
func (c *retryConnection) startAttempt(checkout *retriedCheckout) bool {
	checkout.attemptCount++
	checkout.retryDelay = time.Duration(c.nextTick)*retryTick - checkout.scheduledAt
	body := checkout.encoded[checkout.blockSize:]
	if c.streams.Len() >= c.maxStreamCount || len(body) > c.sendWindow {
		return false
	}
	checkout.streamID, c.nextStreamID, c.sendWindow = c.nextStreamID, c.nextStreamID+2, c.sendWindow-len(body)
	c.streams.Add(checkout.streamID, checkout)
	c.block = append(append(c.block[:0], c.pseudoFields...), checkout.encoded[:checkout.pathSize]...)
	c.block = append(append(c.block, c.regularFields...), checkout.encoded[checkout.pathSize:checkout.blockSize]...)
	_ = c.writer.WriteHeaders(http2.HeadersFrameParam{StreamID: checkout.streamID, BlockFragment: c.block, EndHeaders: true})
	_ = c.writer.WriteData(checkout.streamID, true, body)
	return true
}

func (c *retryConnection) closeStream(checkout *retriedCheckout) {
	c.streams.Remove(checkout.streamID)
	checkout.streamID = 0
}

func (c *retryConnection) readFrames(socket net.Conn) error {
	reader, statusCode, receivedSize := http2.NewFramer(nil, bufio.NewReaderSize(socket, 256<<10)), 0, uint32(0)
	reader.SetReuseFrames()
	decoder := hpack.NewDecoder(4096, func(field hpack.HeaderField) {
		if field.Name == ":status" {
			statusCode, _ = strconv.Atoi(field.Value)
		}
	})
	for {
		frame, err := reader.ReadFrame()
		if headers, isHeaders := frame.(*http2.HeadersFrame); isHeaders {
			_, err = decoder.Write(headers.HeaderBlockFragment())
		}
		if err != nil {
			return err
		}
		if _, isData := frame.(*http2.DataFrame); !isData {
			c.handleFrame(frame, statusCode)
		} else if receivedSize += frame.Header().Length; receivedSize > math.MaxInt32/2 {
			c.mutex.Lock()
			_ = c.writer.WriteWindowUpdate(0, receivedSize)
			c.mutex.Unlock()
			receivedSize = 0
		}
	}
}

// handleFrame takes a response's status as its end, since a node sends so short a body in the same write.
func (c *retryConnection) handleFrame(frame http2.Frame, statusCode int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	t, checkout := c.retrier, c.streams.Find(frame.Header().StreamID)
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		if checkout == nil {
			return
		}
		c.closeStream(checkout)
		if statusCode == http.StatusCreated {
			t.finishCheckout(checkout, t.runner.getElapsed(), true)
		} else if statusCode != http.StatusTooManyRequests && statusCode != http.StatusServiceUnavailable {
			t.recordError(fmt.Errorf("a retry of a funded checkout got status %d", statusCode))
		}
	case *http2.RSTStreamFrame:
		if checkout != nil {
			c.closeStream(checkout)
		}
	case *http2.WindowUpdateFrame:
		if frame.StreamID == 0 {
			c.sendWindow += int(frame.Increment)
		}
	case *http2.SettingsFrame:
		if count, isSet := frame.Value(http2.SettingMaxConcurrentStreams); isSet {
			c.maxStreamCount = int(count)
		}
		if !frame.IsAck() {
			_ = c.writer.WriteSettingsAck()
		}
	case *http2.PingFrame:
		_ = c.writer.WritePing(true, frame.Data)
	}
}
