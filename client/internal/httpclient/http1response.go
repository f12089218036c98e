package httpclient

import (
	"bufio"
	"bytes"
	"net/http"
	"strconv"
)

// parseBufferedResponse parses the usual response without allocation: input is exactly one final response with a
// Content-Length, on a connection that stays open. Any other input is left to readGeneralResponse.
func parseBufferedResponse(input []byte) (response Response, isParsed bool) {
	const maxNameSize = len("idempotent-replayed")
	line, rest, hasLine := cutLine(input)
	status, hasVersion := bytes.CutPrefix(line, []byte("HTTP/1.1 "))
	if !hasLine || !hasVersion || len(status) < len("200 ") || status[3] != ' ' {
		return Response{}, false
	}
	statusCode, err := strconv.Atoi(string(status[:3]))
	if err != nil || statusCode < http.StatusOK || statusCode == http.StatusNoContent || statusCode == http.StatusNotModified {
		return Response{}, false
	}
	var contentLength, replayed, entityTag []byte
	for line, rest, hasLine = cutLine(rest); hasLine && len(line) > 0; line, rest, hasLine = cutLine(rest) {
		name, value, hasColon := bytes.Cut(line, []byte(":"))
		if !hasColon || line[0] <= ' ' {
			return Response{}, false
		}
		if len(name) > maxNameSize {
			continue
		}
		var lowercase [maxNameSize]byte
		for i, character := range name {
			lowercase[i] = character | ('a' - 'A')
		}
		var field *[]byte
		switch string(lowercase[:len(name)]) {
		case "content-length":
			field = &contentLength
		case "idempotent-replayed":
			field = &replayed
		case "etag":
			field = &entityTag
		case "connection", "transfer-encoding":
			return Response{}, false
		default:
			continue
		}
		if *field != nil {
			return Response{}, false
		}
		*field = value
	}
	var digits [20]byte
	response = Response{StatusCode: statusCode, IsReplayed: string(trimValue(replayed)) == "true", ETag: string(trimValue(entityTag)), Body: rest}
	return response, hasLine && bytes.Equal(trimValue(contentLength), strconv.AppendInt(digits[:0], int64(len(rest)), 10))
}

func trimValue(value []byte) []byte { return bytes.Trim(value, " \t") }

// cutLine returns false unless input has a line that ends with CR LF, and has no other CR.
func cutLine(input []byte) (line, rest []byte, hasLine bool) {
	end := bytes.IndexByte(input, '\n')
	if end < 1 || bytes.IndexByte(input, '\r') != end-1 {
		return nil, nil, false
	}
	return input[:end-1], input[end+1:], true
}

// readGeneralResponse reads any response, with its content into body.
func readGeneralResponse(reader *bufio.Reader, body *bytes.Buffer) (response Response, isLast bool, err error) {
	parsed, err := http.ReadResponse(reader, nil)
	for err == nil && parsed.StatusCode < http.StatusOK {
		parsed, err = http.ReadResponse(reader, nil)
	}
	if err != nil {
		return Response{}, true, err
	}
	if _, err := body.ReadFrom(http.MaxBytesReader(nil, parsed.Body, maxResponseBytes)); err != nil {
		return Response{}, true, err
	}
	_ = parsed.Body.Close()
	return Response{
		StatusCode: parsed.StatusCode, IsReplayed: parsed.Header.Get("Idempotent-Replayed") == "true",
		ETag: parsed.Header.Get("Etag"), Body: body.Bytes(),
	}, parsed.Close, nil
}
