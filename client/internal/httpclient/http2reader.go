package httpclient

import (
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// http2Reader is the state that only the reader goroutine uses.
type http2Reader struct {
	reader     *http2.Framer
	decoder    *hpack.Decoder
	receivedAt time.Duration
	// header has the fields of the current header block, and isLastBlock is that block's END_STREAM flag.
	header      Response
	isLastBlock bool
	// consumedBytes is the part of the connection's receive window that has not been returned.
	consumedBytes uint32
}

// Read reads the socket, and records the time once for all frames that it returns.
func (c *http2Connection) Read(buffer []byte) (int, error) {
	size, err := c.socket.Read(buffer)
	c.receivedAt = Now()
	c.hasReceived.Store(true)
	return size, err
}

func (c *http2Connection) runReader() {
	var err error
	for err == nil {
		err = c.readFrame()
	}
	h := c.host
	h.pool.connectionCount.Add(-1)
	h.mutex.Lock()
	h.http2Connections = cloneWithout(h.http2Connections, c)
	h.mutex.Unlock()
	close(c.closed)
	c.drain(0, err)
}

func (c *http2Connection) readFrame() error {
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		c.header, c.isLastBlock = Response{}, frame.StreamEnded()
		return c.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		c.consumeWindow(frame.Length)
		return c.extendResponse(frame.StreamID, nil, frame.Data(), frame.StreamEnded())
	case *http2.RSTStreamFrame:
		c.handleReset(frame)
	case *http2.SettingsFrame:
		return c.handleSettings(frame)
	case *http2.WindowUpdateFrame:
		c.handleWindowUpdate(frame)
	case *http2.PingFrame:
		c.handlePing(frame)
	case *http2.GoAwayFrame:
		c.drain(frame.LastStreamID, fmt.Errorf("%w: received GOAWAY with code %v", ErrNotSent, frame.ErrCode))
	case *http2.PushPromiseFrame:
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	return nil
}

func (c *http2Connection) handleHeaderField(field hpack.HeaderField) {
	switch field.Name {
	case ":status":
		c.header.StatusCode, _ = strconv.Atoi(field.Value) // extendResponse refuses a response without a status code.
	case "idempotent-replayed":
		c.header.IsReplayed = field.Value == "true"
	case "etag":
		c.header.ETag = field.Value
	}
}

func (c *http2Connection) handleHeaderFragment(id uint32, fragment []byte, isComplete bool) error {
	if _, err := c.decoder.Write(fragment); err != nil || !isComplete {
		return err
	}
	if err := c.decoder.Close(); err != nil {
		return err
	}
	return c.extendResponse(id, &c.header, nil, c.isLastBlock)
}

// extendResponse adds a header block or data to a stream's response, and delivers the response if isLast is set.
func (c *http2Connection) extendResponse(id uint32, header *Response, data []byte, isLast bool) error {
	c.mutex.Lock()
	e := c.streams[id]
	if e == nil {
		c.mutex.Unlock()
		return nil
	}
	response := &e.response
	// A block after an informational response replaces it. One after the final response has trailers.
	if header != nil && response.StatusCode < http.StatusOK {
		*response = *header
	}
	if isLast && response.StatusCode < http.StatusOK || len(response.Body)+len(data) > maxResponseBytes {
		c.mutex.Unlock()
		return http2.ConnectionError(http2.ErrCodeProtocol)
	}
	if isLast && response.Body == nil {
		response.Body = data
	} else {
		response.Body = append(response.Body, data...)
	}
	if isLast {
		c.finishStream(id, e)
	}
	c.mutex.Unlock()
	if isLast {
		response.ReceivedAt = c.receivedAt
		e.Handler.HandleResponse(*response, nil)
	}
	return nil
}

// finishStream removes a stream whose response is complete. The caller holds the mutex.
func (c *http2Connection) finishStream(id uint32, e *Exchange) {
	latency := c.receivedAt - e.sentAt
	c.latency.add(latencySum{latency, 1})
	c.smoothedLatency += (latency - c.smoothedLatency) / latencySmoothing
	if e.sentBytes < len(e.Body) {
		c.cancelStream(id)
	} else {
		c.removeStream(id)
	}
}

func (c *http2Connection) consumeWindow(size uint32) {
	c.consumedBytes += size
	if c.consumedBytes < maxResponseBytes/16 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.writer.WriteWindowUpdate(0, c.consumedBytes)
	c.consumedBytes = 0
	c.wakeWriter()
}

func (c *http2Connection) handleReset(frame *http2.RSTStreamFrame) {
	c.mutex.Lock()
	e := c.removeStream(frame.StreamID)
	c.mutex.Unlock()
	switch {
	case e == nil:
	case frame.ErrCode == http2.ErrCodeRefusedStream:
		e.fail(ErrRefused)
	default:
		e.fail(http2.StreamError{StreamID: frame.StreamID, Code: frame.ErrCode})
	}
}

func (c *http2Connection) handleSettings(frame *http2.SettingsFrame) error {
	if frame.IsAck() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.writer.WriteSettingsAck()
	c.wakeWriter()
	return frame.ForeachSetting(func(setting http2.Setting) error {
		switch setting.ID {
		case http2.SettingMaxConcurrentStreams:
			c.maxStreams.Store(int64(setting.Val))
		case http2.SettingHeaderTableSize:
			c.headers.setTableLimit(setting.Val)
		case http2.SettingInitialWindowSize:
			for _, e := range c.streams {
				e.sendWindow += int(setting.Val) - c.initialStreamWindow
			}
			c.initialStreamWindow = int(setting.Val)
		}
		return setting.Valid()
	})
}

func (c *http2Connection) handleWindowUpdate(frame *http2.WindowUpdateFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if frame.StreamID == 0 {
		c.sendWindow += int(frame.Increment)
	} else if e := c.streams[frame.StreamID]; e != nil {
		e.sendWindow += int(frame.Increment)
	}
	if len(c.blockedIDs) > 0 {
		c.wakeWriter()
	}
}

func (c *http2Connection) handlePing(frame *http2.PingFrame) {
	if frame.IsAck() {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = c.writer.WritePing(true, frame.Data)
	c.wakeWriter()
}
