package http2

// shedBlock is the header block of the Shedder's response. It lasts for one call of Receive, and one state of the encoder.
type shedBlock struct {
	encoded        []byte
	encoderVersion int
}

// shedRequest sends the Shedder's response, if it has one, without opening a stream. The request's body must fit into
// the stream's window, which nothing will restore.
func (s *Session) shedRequest(id uint32, head *parsedHead) (isShed bool) {
	hasSmallBody := head.ContentLength > 0 && head.ContentLength <= maxFrameSize
	if s.shedder == nil || !hasSmallBody || head.isMalformed || head.expectsContinue || min(s.sendWindow, s.initialSendWindow) < maxFrameSize {
		return false
	}
	response := s.shedder.ShedRequest(&head.Head)
	if response == nil {
		return false
	}
	block := &s.shedBlock
	if len(block.encoded) == 0 || block.encoderVersion != s.encoder.version {
		block.encoderVersion = s.encoder.version
		block.encoded = s.encoder.appendBlock(block.encoded[:0], response)
	}
	output := appendFrameHeader(s.output.GetOutput(), headersFrame, endHeadersFlag, id, len(block.encoded))
	output = append(output, block.encoded...)
	output = appendFrameHeader(output, dataFrame, endStreamFlag, id, len(response.Body))
	s.output.SetOutput(append(output, response.Body...))
	s.sendWindow -= int64(len(response.Body))
	s.lastResetID = id
	s.flood.creditFrames(framesPerRequest + framesPerTransfer)
	return true
}
