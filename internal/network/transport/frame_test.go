package transport

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/message"
)

func encodeFrames(frames ...frame) []byte {
	var data []byte
	for i := range frames {
		data = append(appendFrameHeader(data, &frames[i]), frames[i].Payload...)
	}
	return data
}

func TestParserRejectsInvalidHeaders(t *testing.T) {
	for expected, data := range map[string][]byte{
		"size 33554433": append([]byte{1, 0, 0, 2}, make([]byte, frameHeaderSize-4)...),
		"kind 99":       encodeFrames(frame{kind: 99}),
	} {
		var parser frameParser
		if _, err := parser.parseFrames(nil, data); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}

// FuzzParseFrames checks that parsing inverts encoding and does not depend on how the input is split.
func FuzzParseFrames(f *testing.F) {
	valid := encodeFrames(
		frame{kind: pingFrame, timestamp: 3},
		frame{origin: machine{1, 2}, Message: message.Message{To: message.Address{Node: 2, Port: 9}, Payload: []byte("payload")}},
		frame{kind: closeFrame})
	f.Add(valid, uint8(0))
	f.Add(valid, uint8(16))
	f.Add(valid[:2*frameHeaderSize+3], uint8(4))
	f.Add(slices.Concat(valid, bytes.Repeat([]byte{0xff}, frameHeaderSize)), uint8(200))
	f.Fuzz(func(t *testing.T, data []byte, chunkSize uint8) {
		var whole, split frameParser
		expected, expectedErr := whole.parseFrames(nil, data)
		if !bytes.HasPrefix(data, encodeFrames(expected...)) {
			t.Fatal("the parsed frames do not encode to a prefix of the input")
		}
		var actual []frame
		var err error
		for chunk := range slices.Chunk(data, int(chunkSize)+1) {
			buffer := bytes.Clone(chunk)
			if actual, err = split.parseFrames(actual, buffer); err != nil {
				break
			}
			clear(buffer) // payloads must not alias the input
		}
		if (err == nil) != (expectedErr == nil) || !bytes.Equal(encodeFrames(actual...), encodeFrames(expected...)) {
			t.Fatalf("split input gave %v, %v; expected %v, %v", actual, err, expected, expectedErr)
		}
	})
}
