package http2

import (
	"net/http"
	"testing"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

// keyShedder sheds every request that has an idempotency key.
type keyShedder struct{ shedCount int }

func (s *keyShedder) ShedRequest(head *protocol.Head) *protocol.Response {
	if head.IdempotencyKey.Count == 0 {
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
