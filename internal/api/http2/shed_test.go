package http2

import (
	"net/http"
	"testing"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

// keyShedder sheds every write but those to /admitted.
type keyShedder struct{ shedCount int }

func (s *keyShedder) ShedWrite(target []byte) *protocol.Response {
	if string(target) == "/admitted" {
		return nil
	}
	s.shedCount++
	return &protocol.Response{StatusCode: http.StatusTooManyRequests, Body: []byte("shed")}
}

func (f *fixture) sendKeyedWrite(id uint32) {
	f.sendRequest(id, "POST /", "idempotency-key", "k", "content-length", "2")
	f.sendData(id, true, "{}")
}

func TestShedRequestsKeepHeaderTablesAndWindowsInStep(t *testing.T) {
	f := newFixture(t)
	f.shedder = new(keyShedder)
	f.sendKeyedWrite(1)
	f.sendKeyedWrite(3)
	f.sendKeyedWrite(5)
	f.requireNoError(f.framer.WriteRSTStream(5, http2.ErrCodeCancel))
	f.expectFrames("1: 429; 1: shed.; 3: 429; 3: shed.; 5: 429; 5: shed.")
	protocoltest.ExpectEqual(t, "sendWindow", defaultWindowSize-3*int64(len("shed")), f.sendWindow)
	f.sendKeyedWrite(7)
	f.sendRequest(9, "GET /") // Its response shifts the indexes of the table.
	f.sendKeyedWrite(11)
	f.expectFrames("7: 429; 7: shed.; 9: 200; 9: GET /?.; 11: 429; 11: shed.")
	protocoltest.ExpectEqual(t, "IsIdle", true, f.GetState().IsIdle)
}

func TestShedResponseNeedsSendWindow(t *testing.T) {
	f, shedder := newFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1}), new(keyShedder)
	f.shedder = shedder
	f.sendKeyedWrite(1)
	f.readFrames()
	protocoltest.ExpectEqual(t, "shedCount", 0, shedder.shedCount)
}

func TestMalformedRequestIsResetWhileOthersAreShed(t *testing.T) {
	f := newFixture(t)
	f.shedder = new(keyShedder)
	f.sendRequest(1, "POST /", "idempotency-key", "k", "content-length", "2", "content-length", "2000000")
	f.expectFrames("1: PROTOCOL_ERROR")
}

// encodeLiteralWrite encodes a request as the Go client does.
func encodeLiteralWrite(method byte, path string) []byte {
	return []byte(string([]byte{method, 0x86, 0x04, byte(len(path))}) + path + "\x00\x0fidempotency-key\x01k\x0f\x0d\x012")
}

func TestRunOfShedWritesSparesOtherRequests(t *testing.T) {
	const post, get = 0x83, 0x82
	f := newFixture(t)
	f.shedder = new(keyShedder)
	for i, block := range [][]byte{
		encodeLiteralWrite(post, "/"), encodeLiteralWrite(post, "/"), encodeLiteralWrite(get, "/"),
		encodeLiteralWrite(post, "/"), encodeLiteralWrite(post, "/admitted"), encodeLiteralWrite(post, "/"),
	} {
		id := uint32(2*i + 1)
		f.requireNoError(f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block, EndHeaders: true}))
		f.sendData(id, true, "{}")
	}
	f.expectFrames("1: 429; 1: shed.; 3: 429; 3: shed.; 5: 200; 5: GET /? k {}.; 7: 429; 7: shed.; 9: 200; 9: POST /admitted? k {}.; 11: 429; 11: shed.")
}

// A block that the scan accepts must leave the table unchanged, or skipping it would corrupt the later ones.
func FuzzFindWriteTarget(f *testing.F) {
	f.Add(encodeLiteralWrite(0x83, "/v1/customers/c/checkouts"))
	f.Add(append(encodeLiteralWrite(0x83, "/"), "\x40\x01a\x01b"...))
	f.Add(append(encodeLiteralWrite(0x83, "/"), "\x0f\x7f"...))
	f.Fuzz(func(t *testing.T, block []byte) {
		decoder := headerDecoder{maxSize: defaultTableSize}
		if decoder.findWriteTarget(block) == nil {
			return
		}
		for reader := (blockReader{rest: block}); len(reader.rest) > 0; {
			decoder.readField(&reader, new(field))
		}
		protocoltest.ExpectEqual(t, "entries", 0, len(decoder.entries))
	})
}
