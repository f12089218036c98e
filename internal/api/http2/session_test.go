package http2

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/http2"

	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

// exchanges complements h2spec, which package api runs against the server.
var exchanges = map[string]struct {
	send     func(f *fixture)
	expected string
}{
	"interleaved bodies": {func(f *fixture) {
		f.sendRequest(1, "POST /a?q", "idempotency-key", "k")
		f.sendRequest(3, "POST /b", "content-length", "1")
		f.sendData(1, false, "x")
		f.requireNoError(f.framer.WriteDataPadded(3, true, []byte("y"), make([]byte, 9)))
		f.sendFields(1, true, "checksum", "1")
	}, "3: 200; 3: POST /b? y.; 1: 200; 1: POST /a?q k x."},
	"HEAD":    {func(f *fixture) { f.sendRequest(1, "HEAD /") }, "1: 200."},
	"CONNECT": {func(f *fixture) { f.sendFields(1, true, ":method", "CONNECT", ":authority", "h:1") }, "1: 400; 1: the method CONNECT is not supported."},
	"expectation": {func(f *fixture) {
		f.sendRequest(1, "POST /", "expect", "100-continue")
		f.sendRequest(3, "POST /refuse", "expect", "100-continue", "content-length", "1")
	}, "1: 100; 3: 401; 3: refused."},
	"refusal before a small and a large body": {func(f *fixture) {
		f.sendRequest(1, "POST /refuse", "content-length", "1")
		f.sendRequest(3, "POST /refuse", "content-length", "1000000")
		f.sendData(1, true, "x")
		f.sendData(3, false, "x")
		f.sendFields(3, true, "checksum", "1")
	}, "1: 401; 1: refused.; 3: 401; 3: refused."},
	"refused body that ends early": {func(f *fixture) {
		f.sendRequest(1, "POST /refuse", "content-length", "1000")
		f.sendData(1, true, "x")
	}, "1: 401; 1: refused."},
	"key in a trailer": {func(f *fixture) {
		f.sendRequest(1, "POST /")
		f.sendFields(1, true, "idempotency-key", "k")
	}, "1: 400; 1: idempotency-key must be a header field, not a trailer field."},
	"malformed fields": {func(f *fixture) {
		f.sendRequest(1, "GET /", "x", "a\r\nb")
		f.sendRequest(3, "GET /", "x", "a\r\nb") // This one is in the dynamic table.
		f.sendRequest(5, "GET /", "x", " a")
		f.sendRequest(7, "GET /", "host", "other")
		f.sendRequest(9, "GET /", "content-length", "1")
		f.sendRequest(11, "GET /a b")
	}, "1: PROTOCOL_ERROR; 3: PROTOCOL_ERROR; 5: PROTOCOL_ERROR; 7: PROTOCOL_ERROR; 9: PROTOCOL_ERROR; 11: PROTOCOL_ERROR"},
	"large head": {func(f *fixture) {
		f.sendRequest(1, "HEAD /", "cookie", strings.Repeat("x", 2000), "idempotency-key", "k")
		f.sendRequest(3, "GET /", "idempotency-key", "k")
	}, "1: 413.; 3: 200; 3: GET /? k."},
	"head that expands": {func(f *fixture) {
		f.sendRequest(1, "GET /", slices.Repeat([]string{"cookie", strings.Repeat("x", 2000)}, 100)...)
	}, "GOAWAY 0 ENHANCE_YOUR_CALM; end"},
	"endless head": {func(f *fixture) { f.sendRequest(1, "GET /", "cookie", strings.Repeat("x", 1<<15)) }, "GOAWAY 0 ENHANCE_YOUR_CALM; end"},
}

func TestFramesDoNotDependOnHowInputIsSplit(t *testing.T) {
	for name, exchange := range exchanges {
		for _, partSize := range []int{1, 4, 9, 10, 33, 1 << 20} {
			f := newFixture(t)
			f.partSize = partSize
			exchange.send(f)
			protocoltest.ExpectEqual(t, fmt.Sprint(name, " in parts of ", partSize), exchange.expected, f.readFrames())
		}
	}
}

func TestResponsesShareTheWindow(t *testing.T) {
	f := newFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize})
	f.sendRequest(1, "GET /wait")
	f.sendRequest(3, "GET /wait")
	f.expectFrames("")
	f.handler.Requests[0].Respond(200, strings.Repeat("x", 70_000))
	f.handler.Requests[1].Respond(200, "small")
	f.expectFrames("1: 200; 3: 200")
	f.requireNoError(f.framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 20_000}))
	f.expectFrames("SETTINGS; 1: 16384 bytes; 3: small.; 1: 3616 bytes")
	f.requireNoError(f.framer.WriteWindowUpdate(1, 50_000))
	f.expectFrames("1: 16384 bytes; 1: 16384 bytes; 1: 12762 bytes")
	f.requireNoError(f.framer.WriteWindowUpdate(0, 10_000))
	f.expectFrames("1: 4470 bytes.")
	protocoltest.ExpectEqual(t, "IsIdle", true, f.GetState().IsIdle)
}

// HAProxy 2.6 never returns the window that the DATA of a reset stream has used.
func TestResetThatLeavesNoInitialWindowEndsConnection(t *testing.T) {
	for _, test := range []struct {
		bodySize  int
		increment uint32
		expected  string
	}{
		{70_000, 0, "GOAWAY 2147483647 NO_ERROR; PING"},
		{defaultWindowSize, 0, "GOAWAY 2147483647 NO_ERROR; PING"},
		{defaultWindowSize - 1, 0, ""},
		{70_000, 1, ""},
	} {
		f := newFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
		if test.increment > 0 {
			f.requireNoError(f.framer.WriteWindowUpdate(0, test.increment))
		}
		f.sendRequest(1, "GET /wait")
		f.expectFrames("")
		f.handler.Requests[0].Respond(200, strings.Repeat("x", test.bodySize))
		f.readFrames()
		f.requireNoError(f.framer.WriteRSTStream(1, http2.ErrCodeCancel))
		f.expectFrames(test.expected)
	}
}

// The client acts as HAProxy 2.6 does: it returns no window after its reset, and cannot retry once it has a head.
func TestRequestBesideResetStreamGetsNoBodyAsExpected(t *testing.T) {
	f := newFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	f.sendRequest(1, "GET /wait")
	f.sendRequest(3, "GET /wait")
	f.expectFrames("")
	f.handler.Requests[0].Respond(200, strings.Repeat("x", 70_000))
	f.readFrames()
	f.requireNoError(f.framer.WriteRSTStream(1, http2.ErrCodeCancel))
	f.readFrames()
	f.handler.Requests[1].Respond(200, "body")
	frames := f.readFrames()
	protocoltest.ExpectEqual(t, "whether "+frames+" is a head alone or a refusal", true, frames == "3: 200" || frames == "3: REFUSED_STREAM" || frames == "")
	knownissue.ExpectFailure(t, knownissue.Deterministic, frames == "3: 200", "the second request gets only %s", frames)
}

func TestMassCancellationKeepsTheConnection(t *testing.T) {
	f, id := newFixture(t), uint32(1)
	for range 5 {
		firstID := id
		for ; id <= firstID+2*maxStreamCount; id += 2 {
			f.sendRequest(id, "GET /wait")
		}
		f.expectFrames(fmt.Sprint(id-2, ": REFUSED_STREAM"))
		for resetID := firstID; resetID < id; resetID += 2 {
			f.requireNoError(f.framer.WriteRSTStream(resetID, http2.ErrCodeCancel))
			f.requireNoError(f.framer.WritePing(false, [8]byte{}))
		}
		f.expectFrames(strings.Repeat("PING; ", maxStreamCount) + "PING")
	}
	f.handler.Finish()
	f.sendRequest(id, "HEAD /")
	f.expectFrames(fmt.Sprint(id, ": 200."))
}

func TestSmallWindowUpdatesForResponsesAreNoFlood(t *testing.T) {
	const bodySize, increment = 32 << 10, 256
	f := newFixture(t)
	for i := range 4 * maxFrameDebt * increment / bodySize {
		id := uint32(2*i + 1)
		f.sendRequest(id, "GET /wait")
		f.expectFrames("")
		f.handler.Requests[i].Respond(200, strings.Repeat("x", bodySize))
		for range bodySize / increment {
			f.requireNoError(f.framer.WriteWindowUpdate(0, increment))
			f.requireNoError(f.framer.WriteWindowUpdate(id, increment))
		}
		if frames := f.readFrames(); strings.Contains(frames, "GOAWAY") {
			t.Fatalf("response %d got %s", i, frames)
		}
	}
}

func TestContentInTransitForRefusedUploadsIsNoFlood(t *testing.T) {
	f := newFixture(t)
	for i := range maxFrameDebt / 10 {
		id := uint32(2*i + 1)
		f.sendRequest(id, "POST /refuse", "content-length", "1000000")
		for range 50 {
			f.sendData(id, false, "x")
		}
		if frames := f.readFrames(); strings.Contains(frames, "GOAWAY") {
			t.Fatalf("upload %d got %s", i, frames)
		}
	}
}

func TestRefusedUploadIsResetOnlyAtItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(1, "POST /refuse")
	for range 100 {
		f.sendData(1, false, strings.Repeat("x", maxFrameSize))
	}
	f.expectFrames("1: 401; 1: refused." + strings.Repeat("; WINDOW_UPDATE", 100*maxFrameSize/(streamWindowSize/2)))
	f.advanceTime(protocoltest.Limits.TransferTimeout)
	f.expectFrames("1: NO_ERROR")
}

func TestRefusedExpectationIsResetOnlyAtItsTimeout(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(1, "POST /refuse", "expect", "100-continue")
	f.expectFrames("1: 401; 1: refused.")
	f.advanceTime(protocoltest.Limits.TransferTimeout)
	f.expectFrames("1: NO_ERROR")
}

func TestRefusedUploadIsResetAtItsSizeLimit(t *testing.T) {
	f := newFixture(t)
	f.sendRequest(1, "POST /refuse")
	content := strings.Repeat("x", maxFrameSize)
	for i := range maxDiscardedSize/maxFrameSize + 1 {
		f.sendData(1, false, content)
		protocoltest.ExpectEqual(t, "whether the stream is reset", i == maxDiscardedSize/maxFrameSize, strings.Contains(f.readFrames(), "1: NO_ERROR"))
	}
}

func TestFloodEndsTheConnection(t *testing.T) {
	for name, sendFrame := range map[string]func(*http2.Framer) error{
		"PING":          func(f *http2.Framer) error { return f.WritePing(false, [8]byte{}) },
		"SETTINGS":      func(f *http2.Framer) error { return f.WriteSettings() },
		"PRIORITY":      func(f *http2.Framer) error { return f.WritePriority(1, http2.PriorityParam{}) },
		"RST_STREAM":    func(f *http2.Framer) error { return f.WriteRSTStream(1, http2.ErrCodeCancel) },
		"WINDOW_UPDATE": func(f *http2.Framer) error { return f.WriteWindowUpdate(0, 1) },
		"DATA":          func(f *http2.Framer) error { return f.WriteData(1, false, nil) },
		"CONTINUATION":  func(f *http2.Framer) error { return f.WriteContinuation(3, false, nil) },
		"unknown":       func(f *http2.Framer) error { return f.WriteRawFrame(99, 0, 0, nil) },
	} {
		f := newFixture(t)
		f.sendRequest(1, "POST /")
		if name == "CONTINUATION" {
			f.requireNoError(f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 3}))
		}
		for range 3 * maxFrameDebt {
			f.requireNoError(sendFrame(f.framer))
		}
		protocoltest.ExpectEqual(t, name+" is a flood", true, strings.HasSuffix(f.readFrames(), "GOAWAY 1 ENHANCE_YOUR_CALM; end"))
	}
}

func TestStalledClientTimesOut(t *testing.T) {
	limits := protocoltest.Limits
	f := newFixture(t, http2.Setting{ID: http2.SettingInitialWindowSize})
	f.sendRequest(1, "POST /", "content-length", "1")
	f.sendRequest(3, "POST /")
	f.sendRequest(5, "GET /")
	f.sendRequest(7, "GET /wait")
	f.expectFrames("5: 200")
	f.advanceTime(limits.ReadTimeout - 1)
	f.expectFrames("")
	f.advanceTime(limits.ReadTimeout)
	f.expectFrames("1: 408.; 1: NO_ERROR")
	f.advanceTime(limits.TransferTimeout)
	f.expectFrames("3: 408.; 3: NO_ERROR")
	f.advanceTime(2 * limits.TransferTimeout)
	f.expectFrames("5: CANCEL")
	f.sent.WriteByte(0)
	f.expectFrames("")
	f.advanceTime(limits.ReadTimeout)
	f.expectFrames("GOAWAY 7 PROTOCOL_ERROR; end")
}

func TestShutdownServesTheRequestsInTransit(t *testing.T) {
	f := newFixture(t)
	f.Shutdown(protocoltest.Start)
	f.sendRequest(1, "GET /wait")
	f.expectFrames("GOAWAY 2147483647 NO_ERROR; PING")
	f.requireNoError(f.framer.WritePing(true, [8]byte([]byte(shutdownPingPayload))))
	f.sendRequest(3, "GET /")
	f.expectFrames("GOAWAY 1 NO_ERROR; 3: REFUSED_STREAM")
	f.handler.Requests[0].Respond(200, "")
	f.expectFrames("1: 200.; end")

	f = newFixture(t)
	f.Shutdown(protocoltest.Start)
	f.advanceTime(shutdownPingTimeout)
	f.expectFrames("GOAWAY 2147483647 NO_ERROR; PING; GOAWAY 0 NO_ERROR; end")
}

// FuzzSession checks the Handler's contract, that the output is valid HTTP/2, and that splitting changes nothing.
func FuzzSession(f *testing.F) {
	for _, exchange := range exchanges {
		client := newFixture(f)
		exchange.send(client)
		client.requireNoError(client.framer.WriteWindowUpdate(1, 5))
		client.requireNoError(client.framer.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: 100}))
		client.requireNoError(client.framer.WriteRSTStream(1, http2.ErrCodeCancel))
		f.Add(bytes.Clone(client.sent.Bytes()), uint8(6))
	}
	f.Fuzz(func(t *testing.T, input []byte, partSize uint8) {
		smallWindow := http2.Setting{ID: http2.SettingInitialWindowSize, Val: 12}
		whole, split := newFixture(t, smallWindow), newFixture(t, smallWindow)
		whole.sent.Write(input)
		split.sent.Write(input)
		split.partSize = 1 + int(partSize)
		split.expectFrames(whole.readFrames())
	})
}
