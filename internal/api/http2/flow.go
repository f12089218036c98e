package http2

import "encoding/binary"

// acknowledgeData restores a receive window once half of it is used. No frame can therefore exceed the window.
func (s *Session) acknowledgeData(streamID uint32, unacknowledgedSize *int, size, windowSize int) {
	*unacknowledgedSize += size
	if *unacknowledgedSize >= windowSize/2 {
		s.sendInteger(windowUpdateFrame, streamID, uint32(*unacknowledgedSize))
		*unacknowledgedSize = 0
	}
}

func (st *stream) getSendWindow() int64 { return st.session.initialSendWindow + st.windowOffset }

func (s *Session) receiveWindowUpdate(f *frame) *connectionError {
	increment := int64(readUint31(f.payload))
	s.flood.exemptFrameFromRateLimit(&s.flood.unreturnedSize, increment)
	if f.streamID == 0 {
		s.sendWindow, s.hasWindowUpdate = s.sendWindow+increment, true
		switch {
		case increment == 0:
			return newError(protocolError, "WINDOW_UPDATE must not have the increment 0")
		case s.sendWindow > maxWindowSize:
			return newError(flowControlError, "the connection's window must be at most %d, got %d", maxWindowSize, s.sendWindow)
		}
		return nil
	}
	st, err := s.findStream(f)
	switch {
	case st == nil:
	case increment == 0:
		st.reset(protocolError)
	case st.getSendWindow()+increment > maxWindowSize:
		st.reset(flowControlError)
	default:
		st.windowOffset += increment
	}
	return err
}

func (s *Session) receiveSettings(f *frame) *connectionError {
	if f.flags&ackFlag != 0 {
		return nil
	}
	for rest := f.payload; len(rest) > 0; rest = rest[settingSize:] {
		s.flood.countFrames(framesPerSetting)
		if s.flood.isExceeded(s.now) {
			return newError(enhanceYourCalm, "too many settings")
		}
		if err := s.applySetting(binary.BigEndian.Uint16(rest), int64(binary.BigEndian.Uint32(rest[2:]))); err != nil {
			return err
		}
	}
	s.hasSettings = true
	s.sendFrame(settingsFrame, ackFlag, 0, nil)
	return nil
}

func (s *Session) applySetting(id uint16, value int64) *connectionError {
	switch {
	case id == enablePushSetting && value > 1, id == maxFrameSizeSetting && (value < maxFrameSize || value >= 1<<24):
		return newError(protocolError, "setting %d must not have the value %d", id, value)
	case id == headerTableSizeSetting:
		s.encoder.limitTableSize(int(value))
	case id == initialWindowSizeSetting:
		s.initialSendWindow = value
		largest := value
		for _, st := range s.streams.All() {
			largest = max(largest, st.getSendWindow())
		}
		if largest > maxWindowSize {
			return newError(flowControlError, "a stream's window must be at most %d, got %d", maxWindowSize, largest)
		}
	}
	return nil
}
