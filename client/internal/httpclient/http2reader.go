package httpclient

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/net/http2"
)

const (
	frameHeaderBytes = 9
	readBufferBytes  = 4 * maxFrameBytes
)

// http2Reader is the state that only the reader goroutine uses.
type http2Reader struct {
	input *bufio.Reader
	// reader parses the frames of input that readFrame does not.
	reader     *http2.Framer
	decoder    headerDecoder
	receivedAt time.Duration
	// isInBlock is set while a header block lacks its last fragment. isLastBlock is that block's END_STREAM flag.
	isInBlock, isLastBlock bool
	// consumedBytes is the part of the connection's receive window that has not been returned.
	consumedBytes uint32
	// parts alias input, so they are delivered before it is filled again.
	parts []responsePart
}

func (c *http2Connection) initializeReader() {
	c.input = bufio.NewReaderSize(c, readBufferBytes)
	c.reader = http2.NewFramer(nil, c.input)
	c.reader.SetMaxReadFrameSize(maxFrameBytes)
	c.decoder.initialize()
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
	c.deliverParts()
	h := c.host
	h.mutex.Lock()
	h.releaseConnection()
	h.http2Connections = cloneWithout(h.http2Connections, c)
	h.mutex.Unlock()
	close(c.closed)
	c.drain(0, err)
}

// readFrame parses the frames of a usual response in place, where the Framer would copy each and allocate.
func (c *http2Connection) readFrame() error {
	header, err := c.peekInput(frameHeaderBytes)
	if err != nil {
		return err
	}
	size, id := binary.BigEndian.Uint32(header)>>8, binary.BigEndian.Uint32(header[5:])&maxStreamID
	frameType, flags := http2.FrameType(header[3]), http2.Flags(header[4])
	isData := frameType == http2.FrameData && flags&^http2.FlagDataEndStream == 0
	isBlock := frameType == http2.FrameHeaders && flags&^http2.FlagHeadersEndStream == http2.FlagHeadersEndHeaders
	if !isData && !isBlock || size > maxFrameBytes || id == 0 || c.isInBlock {
		return c.readGeneralFrame()
	}
	frame, err := c.peekInput(frameHeaderBytes + int(size))
	if err != nil {
		return err
	}
	_, _ = c.input.Discard(len(frame))
	if isData {
		c.consumeWindow(size)
		c.parts = append(c.parts, responsePart{streamID: id, data: frame[frameHeaderBytes:], isLast: flags.Has(http2.FlagDataEndStream)})
		return nil
	}
	c.isLastBlock = flags.Has(http2.FlagHeadersEndStream)
	return c.handleHeaderFragment(id, frame[frameHeaderBytes:], true)
}

func (c *http2Connection) peekInput(size int) ([]byte, error) {
	if c.input.Buffered() < size {
		c.deliverParts()
	}
	return c.input.Peek(size)
}

func (c *http2Connection) readGeneralFrame() error {
	c.deliverParts()
	frame, err := c.reader.ReadFrame()
	if err != nil {
		return err
	}
	switch frame := frame.(type) {
	case *http2.HeadersFrame:
		c.isLastBlock = frame.StreamEnded()
		return c.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.ContinuationFrame:
		return c.handleHeaderFragment(frame.StreamID, frame.HeaderBlockFragment(), frame.HeadersEnded())
	case *http2.DataFrame:
		c.consumeWindow(frame.Length)
		c.parts = append(c.parts, responsePart{streamID: frame.StreamID, data: frame.Data(), isLast: frame.StreamEnded()})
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

func (c *http2Connection) handleHeaderFragment(id uint32, fragment []byte, isComplete bool) error {
	isFirst := !c.isInBlock
	c.isInBlock = !isComplete
	if err := c.decoder.decodeFragment(fragment, isFirst, isComplete); err != nil || !isComplete {
		return err
	}
	c.parts = append(c.parts, responsePart{streamID: id, header: c.decoder.header, isHeader: true, isLast: c.isLastBlock})
	return nil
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
			for _, e := range c.streams.All() {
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
	} else if e := c.streams.Find(frame.StreamID); e != nil {
		e.sendWindow += int(frame.Increment)
	}
	if len(c.blockedIDs) > 0 {
		c.wakeWriter()
	}
}

func (c *http2Connection) handlePing(frame *http2.PingFrame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch {
	case !frame.IsAck():
		_ = c.writer.WritePing(true, frame.Data)
		c.wakeWriter()
	case !c.markers.observeAcknowledgment(frame.Data, c.receivedAt):
		c.backlog.lastAcknowledged = decodePingTime(frame.Data)
		c.silence.roundTrips.Observe(c.receivedAt - c.backlog.lastAcknowledged)
	}
}
