package http1

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/api/protocol"
)

var (
	bareLineFeed   = protocol.NewMalformed("each line of the request must end with CR LF")
	missingVersion = protocol.NewMalformed("the request line has no HTTP version")
)

// parsedHead adds what only HTTP/1 needs to a protocol.Head.
type parsedHead struct {
	protocol.Head
	host, contentLength, transferEncoding             protocol.FieldValue
	isHTTP10, hasClose, hasKeepAlive, expectsContinue bool
}

// cutLine returns the first line without its CR LF, and its size with them. The size is 0 if the line is incomplete.
func cutLine(data []byte) (line []byte, size int, refusal *protocol.Refusal) {
	end := bytes.IndexByte(data, '\n')
	switch {
	case end < 0:
		return nil, 0, nil
	case end == 0 || data[end-1] != '\r':
		return nil, 0, bareLineFeed
	}
	return data[:end-1], end + 1, nil
}

// parse replaces h with the head at the start of data. It returns the head's size, or 0 if it is incomplete.
func (h *parsedHead) parse(data []byte) (int, *protocol.Refusal) {
	*h = parsedHead{}
	for offset := 0; ; {
		line, size, refusal := cutLine(data[offset:])
		switch {
		case size == 0:
			return 0, refusal
		case offset == 0:
			refusal = h.parseRequestLine(line)
		case len(line) == 0:
			return offset + size, h.checkFields()
		default:
			refusal = h.addField(line)
		}
		if refusal != nil {
			return 0, refusal
		}
		offset += size
	}
}

func (h *parsedHead) parseRequestLine(line []byte) *protocol.Refusal {
	const versionPrefix = " HTTP/1."
	methodEnd, targetEnd := bytes.IndexByte(line, ' '), len(line)-len(versionPrefix)-1
	if methodEnd < 0 || methodEnd+1 >= targetEnd || !protocol.IsToken(line[:methodEnd]) ||
		string(line[targetEnd:len(line)-1]) != versionPrefix || line[len(line)-1]-'0' > 9 {
		if protocol.IsFieldValue(line) && !bytes.Contains(bytes.ToUpper(line), []byte("HTTP/")) {
			return missingVersion
		}
		return protocol.NewMalformed("the request line is not valid HTTP/1.1")
	}
	h.Method, h.isHTTP10 = line[:methodEnd], line[len(line)-1] == '0'
	target := line[methodEnd+1 : targetEnd]
	if !h.SetTarget(convertToOriginForm(target)) {
		return protocol.NewMalformed("the request target must be a percent-encoded path, got %.64q", target)
	}
	return nil
}

// convertToOriginForm removes the scheme and the authority from a target in absolute form (RFC 9112 3.2.2).
func convertToOriginForm(target []byte) []byte {
	if target[0] == '/' {
		return target
	}
	scheme, rest, _ := bytes.Cut(target, []byte("://"))
	hostSize := bytes.IndexAny(rest, "/?")
	if hostSize < 0 {
		hostSize = len(rest)
	}
	isHTTP := bytes.EqualFold(scheme, []byte("http")) || bytes.EqualFold(scheme, []byte("https"))
	if !isHTTP || hostSize == 0 || !protocol.IsHost(rest[:hostSize]) {
		return target
	}
	return append([]byte("/"), bytes.TrimPrefix(rest[hostSize:], []byte("/"))...)
}

// parseField refuses whitespace before the colon and obsolete line folding, because neither leaves a token as the name.
func parseField(line []byte) (kind protocol.FieldKind, name, value []byte, refusal *protocol.Refusal) {
	colon := bytes.IndexByte(line, ':')
	if colon < 0 || !protocol.IsToken(line[:colon]) {
		return 0, nil, nil, protocol.NewMalformed("a header line does not start with a field name and a colon")
	}
	name, value = line[:colon], protocol.TrimWhitespace(line[colon+1:])
	if !protocol.IsFieldValue(value) {
		return 0, nil, nil, protocol.NewMalformed("the field %.64s has a control character", name)
	}
	var lowerCase [len("checkoutdb-resends-503")]byte
	if len(name) > len(lowerCase) {
		return protocol.OtherField, name, value, nil
	}
	for i, c := range name {
		lowerCase[i] = c | 0x20 // No other byte of a token becomes a letter or '-'.
	}
	return protocol.ClassifyField(lowerCase[:len(name)]), name, value, nil
}

func (h *parsedHead) addField(line []byte) *protocol.Refusal {
	kind, _, value, refusal := parseField(line)
	switch kind {
	case protocol.Host:
		h.host.Add(value)
	case protocol.ContentLength:
		h.contentLength.Add(value)
	case protocol.TransferEncoding:
		h.transferEncoding.Add(value)
	case protocol.Connection:
		for option := range bytes.SplitSeq(value, []byte(",")) {
			option = protocol.TrimWhitespace(option)
			h.hasClose = h.hasClose || equalsIgnoringCase(option, "close")
			h.hasKeepAlive = h.hasKeepAlive || equalsIgnoringCase(option, "keep-alive")
		}
	case protocol.Expect:
		h.expectsContinue = !h.isHTTP10
		return protocol.CheckExpectation(value)
	default:
		h.AddField(kind, value)
	}
	return refusal
}

// equalsIgnoringCase compares the lengths too, because Unicode folding would match the Kelvin sign with 'k'.
func equalsIgnoringCase(text []byte, expected string) bool {
	return len(text) == len(expected) && bytes.EqualFold(text, []byte(expected))
}

// checkFields sets ContentLength. It refuses any framing that a proxy could read differently (RFC 9112 6.3).
func (h *parsedHead) checkFields() *protocol.Refusal {
	switch {
	case h.host.Count > 1 || h.host.Count == 0 && !h.isHTTP10:
		return protocol.NewMalformed("the request must have one Host header, got %d", h.host.Count)
	case !protocol.IsHost(h.host.Value):
		return protocol.NewMalformed("Host must be a host and an optional port, got %.64q", h.host.Value)
	case h.contentLength.Count+h.transferEncoding.Count > 1:
		return protocol.NewMalformed("the request must have at most one Content-Length or Transfer-Encoding header, got %d and %d",
			h.contentLength.Count, h.transferEncoding.Count)
	case h.contentLength.Count == 1:
		length, isValid := protocol.ParseContentLength(h.contentLength.Value)
		if !isValid {
			return protocol.NewMalformed("Content-Length must be a decimal number, got %.64q", h.contentLength.Value)
		}
		h.ContentLength = length
	case h.transferEncoding.Count == 1:
		if h.isHTTP10 || !equalsIgnoringCase(h.transferEncoding.Value, "chunked") {
			return protocol.NewMalformed("Transfer-Encoding needs HTTP/1.1 and must be chunked, got %.64q", h.transferEncoding.Value)
		}
		h.ContentLength = protocol.UnknownLength
	}
	return nil
}
