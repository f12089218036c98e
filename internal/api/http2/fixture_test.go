package http2

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

// fixture is a client, built on golang.org/x/net/http2, and the Session that it talks to.
type fixture struct {
	*Session
	t       testing.TB
	handler protocoltest.Handler
	output  protocoltest.Output
	framer  *http2.Framer
	encoder *hpack.Encoder
	// sent has the frames that the Session has not yet received, in parts of partSize bytes.
	sent, received, block bytes.Buffer
	partSize              int
}

func newFixture(t testing.TB, settings ...http2.Setting) *fixture {
	f := &fixture{t: t, handler: protocoltest.Handler{T: t}, partSize: 1 << 20}
	f.Session = NewPool(protocoltest.Limits).NewSession(&f.handler, &f.output)
	f.framer, f.encoder = http2.NewFramer(&f.sent, &f.received), hpack.NewEncoder(&f.block)
	f.framer.ReadMetaHeaders, f.framer.AllowIllegalWrites = hpack.NewDecoder(defaultTableSize, nil), true
	t.Cleanup(func() {
		f.Close()
		f.handler.Finish()
		protocoltest.ExpectEqual(t, "BufferedBytes after Close", 0, f.GetState().BufferedBytes)
	})
	f.sent.WriteString(Preface)
	f.requireNoError(f.framer.WriteSettings(settings...))
	f.expectFrames("SETTINGS; WINDOW_UPDATE; SETTINGS")
	return f
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// sendFields sends pairs of a name and a value, in fragments of 100 bytes.
func (f *fixture) sendFields(id uint32, isLast bool, pairs ...string) {
	f.block.Reset()
	for pair := range slices.Chunk(pairs, 2) {
		f.requireNoError(f.encoder.WriteField(hpack.HeaderField{Name: pair[0], Value: pair[1]}))
	}
	fragment := f.block.Next(100)
	f.requireNoError(f.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: fragment, EndStream: isLast, EndHeaders: f.block.Len() == 0}))
	for f.block.Len() > 0 {
		fragment = f.block.Next(100)
		f.requireNoError(f.framer.WriteContinuation(id, f.block.Len() == 0, fragment))
	}
}

// sendRequest sends the head of "METHOD PATH". Only POST has a body.
func (f *fixture) sendRequest(id uint32, target string, pairs ...string) {
	method, path, _ := strings.Cut(target, " ")
	f.sendFields(id, method != "POST", append([]string{":method", method, ":scheme", "http", ":authority", "h", ":path", path}, pairs...)...)
}

func (f *fixture) sendData(id uint32, isLast bool, data string) {
	f.requireNoError(f.framer.WriteData(id, isLast, []byte(data)))
}

// readFrames returns a summary of each frame that the Session sends, and "end" if it has finished.
func (f *fixture) readFrames() string {
	for f.sent.Len() > 0 {
		part := f.sent.Next(f.partSize)
		f.Receive(protocoltest.Start, part)
		clear(part) // The Session must not keep the slice.
	}
	for f.Resume(protocoltest.Start); f.output.CountUnsentBytes() > 0; f.Resume(protocoltest.Start) {
		f.received.Write(f.output.TakeBytes())
	}
	var summaries []string
	for f.received.Len() > 0 {
		received, err := f.framer.ReadFrame()
		f.requireNoError(err)
		summaries = append(summaries, summarizeFrame(received))
	}
	if f.GetState().IsFinished {
		summaries = append(summaries, "end")
	}
	return strings.Join(summaries, "; ")
}

func summarizeFrame(received http2.Frame) string {
	id, endMarks := received.Header().StreamID, map[bool]string{true: "."}
	switch f := received.(type) {
	case *http2.MetaHeadersFrame:
		return fmt.Sprint(id, ": ", f.PseudoValue("status"), endMarks[f.StreamEnded()])
	case *http2.DataFrame:
		if len(f.Data()) > 100 {
			return fmt.Sprint(id, ": ", len(f.Data()), " bytes", endMarks[f.StreamEnded()])
		}
		return fmt.Sprint(id, ": ", strings.Join(strings.Fields(string(f.Data())), " "), endMarks[f.StreamEnded()])
	case *http2.RSTStreamFrame:
		return fmt.Sprint(id, ": ", f.ErrCode)
	case *http2.GoAwayFrame:
		return fmt.Sprint("GOAWAY ", f.LastStreamID, " ", f.ErrCode)
	}
	return received.Header().Type.String()
}

func (f *fixture) expectFrames(expected string) {
	f.t.Helper()
	protocoltest.ExpectEqual(f.t, "frames", expected, f.readFrames())
}

func (f *fixture) advanceTime(elapsed time.Duration) {
	f.CheckTimeouts(protocoltest.Start.Add(elapsed))
}
