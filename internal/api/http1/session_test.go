package http1

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/api/protocol/protocoltest"
)

const (
	getRequest  = "GET /next HTTP/1.1\r\nHost: h\r\n\r\n"
	postHead    = "POST /p HTTP/1.1\r\nHost: h\r\n"
	chunkedHead = postHead + "Transfer-Encoding: chunked\r\n\r\n"
	refusedHead = "POST /refuse HTTP/1.1\r\nHost: h\r\n"
	waitRequest = "GET /wait HTTP/1.1\r\nHost: h\r\n\r\n"
)

type fixture struct {
	*Session
	t       testing.TB
	handler protocoltest.Handler
	output  protocoltest.Output
}

func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, handler: protocoltest.Handler{T: t}}
	f.Session = NewPool(protocoltest.Limits).NewSession(&f.handler, &f.output)
	t.Cleanup(func() {
		f.Close()
		f.handler.Finish()
	})
	return f
}

func (f *fixture) sendInput(input string, partSize int) {
	for part := range slices.Chunk([]byte(input), max(partSize, 1)) {
		f.Receive(protocoltest.Start, part)
		clear(part) // The Session must not keep the slice.
	}
}

func (f *fixture) readOutput() (output []byte) {
	for f.Resume(protocoltest.Start); f.output.CountUnsentBytes() > 0; f.Resume(protocoltest.Start) {
		output = append(output, f.output.TakeBytes()...)
	}
	return output
}

// readResponses returns the status of each response, the body of each 200, and "end" if the Session has finished.
func (f *fixture) readResponses() string {
	var summaries []string
	for reader := bufio.NewReader(bytes.NewReader(f.readOutput())); ; {
		if _, err := reader.Peek(1); err != nil {
			break
		}
		response, err := http.ReadResponse(reader, nil)
		if err != nil {
			f.t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		if err != nil || response.Body.Close() != nil {
			f.t.Fatal(err)
		}
		summaries = append(summaries, fmt.Sprint(response.StatusCode))
		if response.StatusCode == http.StatusOK {
			summaries[len(summaries)-1] = strings.Join(strings.Fields(string(body)), " ")
		}
	}
	if f.GetState().IsFinished {
		summaries = append(summaries, "end")
	}
	return strings.Join(summaries, "; ")
}

func (f *fixture) expectResponses(expected string) {
	f.t.Helper()
	protocoltest.ExpectEqual(f.t, "responses", expected, f.readResponses())
}

// exchanges maps an input, which getRequest follows, to its responses.
var exchanges = map[string]string{
	"\r\nGET /a?b=c HTTP/1.1\r\nhOST:h\r\nIDEMPOTENCY-key: \t k \r\n\r\n":       "GET /a?b=c k; GET /next?",
	"GET HTTP://h:1/a?b HTTP/1.1\r\nHost: h\r\n\r\n":                            "GET /a?b; GET /next?",
	"GET http://h?b HTTP/1.1\r\nHost: h\r\n\r\n":                                "GET /?b; GET /next?",
	"OPTIONS * HTTP/1.1\r\nHost: h\r\n\r\n":                                     "OPTIONS *?; GET /next?",
	"OTHER PROTOCOL\r\n":                                                        "end",
	getRequest + "GET /\r\n":                                                    "GET /next?; 400; end",
	"GET / HTTP/1.0\r\n\r\n":                                                    "GET /?; end",
	"GET / HTTP/1.0\r\nConnection: Keep-Alive\r\n\r\n":                          "GET /?; GET /next?",
	postHead + "Connection: upgrade, Close\r\nUpgrade: h2c\r\n\r\n":             "POST /p?; end",
	postHead + "Content-Length: 003\r\n\r\nabc":                                 "POST /p? abc; GET /next?",
	postHead + "Content-Length: 3\r\nExpect: 100-Continue\r\n\r\nabc":           "100; POST /p? abc; GET /next?",
	chunkedHead + "1 ;a=\"b\"\r\na\r\n0A\r\n0123456789\r\n0\r\nX: y\r\n\r\n":    "POST /p? a0123456789; GET /next?",
	refusedHead + "Content-Length: 3\r\n\r\nabc":                                "401; GET /next?",
	refusedHead + "\r\n":                                                        "401; GET /next?",
	refusedHead + "Content-Length: 300000\r\n\r\n":                              "401; end",
	refusedHead + "Content-Length: 3\r\nExpect: 100-continue\r\n\r\n":           "401; end",
	refusedHead + "Transfer-Encoding: chunked\r\n\r\n":                          "401; end",
	postHead + "X: " + strings.Repeat("x", 1000) + "\r\n\r\n":                   "413; end",
	chunkedHead + strings.Repeat("1;extension\r\na\r\n", 200) + "0\r\n\r\n":     "413; end",
	chunkedHead + "0\r\n" + strings.Repeat("Trailer-Name: y\r\n", 100) + "\r\n": "413; end",
}

var malformedInputs = []string{
	"GET / HTTP/1.1\r\n\r\n", "GET / HTTP/1.1\nHost: h\n\n", "GET  / HTTP/1.1\r\nHost: h\r\n\r\n", "GET /a b HTTP/1.1\r\nHost: h\r\n\r\n",
	"GET /#a HTTP/1.1\r\nHost: h\r\n\r\n", "GET a HTTP/1.1\r\nHost: h\r\n\r\n", "GET * HTTP/1.1\r\nHost: h\r\n\r\n", "GET / HTTP/2.0\r\nHost: h\r\n\r\n",
	"GET http://u@h/ HTTP/1.1\r\nHost: h\r\n\r\n", "GET HTTP/1.1\r\nHost: h\r\n\r\n", "GET  HTTP/1.0\r\n\r\n", "GET / HTTP/1.1\r\nHost: a b\r\n\r\n",
	"POST / HTTP/1.0\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	postHead + "Host: h\r\n\r\n", postHead + "X : y\r\n\r\n", postHead + "X: y\r\n z\r\n\r\n", postHead + ": y\r\n\r\n",
	postHead + "X: a\rb\r\n\r\n", postHead + "X: \x00\r\n\r\n", postHead + "Expect: other\r\n\r\n",
	postHead + "Content-Length: +1\r\n\r\na", postHead + "Content-Length:\r\n\r\n", postHead + "Content-Length: 1, 1\r\n\r\na",
	postHead + "Content-Length: 18446744073709551617\r\n\r\na", postHead + "Content-Length: 1\r\nContent-Length: 1\r\n\r\na",
	postHead + "Transfer-Encoding: identity\r\n\r\n", postHead + "Transfer-Encoding: gzip, chunked\r\n\r\n0\r\n\r\n",
	postHead + "Transfer-Encoding: chun\u212aed\r\n\r\n0\r\n\r\n", postHead + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n",
	chunkedHead + "1\r\nab\r\n0\r\n\r\n", chunkedHead + "1\na\r\n0\r\n\r\n", chunkedHead + "0x1\r\na\r\n0\r\n\r\n", chunkedHead + "-1\r\n",
	chunkedHead + "1 \r\na\r\n0\r\n\r\n", chunkedHead + "\r\n", chunkedHead + "ffffffffffffffff\r\n", chunkedHead + "1;a\rb\r\na\r\n0\r\n\r\n",
	chunkedHead + "0\r\nIdempotency-Key: k\r\n\r\n", chunkedHead + "0\r\nIf-Match: \"1\"\r\n\r\n", chunkedHead + "0\r\nno colon\r\n\r\n",
}

func TestResponsesDoNotDependOnHowInputIsSplit(t *testing.T) {
	checkExchange := func(input, expected string) {
		for _, partSize := range []int{1, 2, 3, 7, 50, 1 << 20} {
			f := newFixture(t)
			f.sendInput(input+getRequest, partSize)
			protocoltest.ExpectEqual(t, fmt.Sprintf("%.200q in parts of %d bytes", input, partSize), expected, f.readResponses())
		}
	}
	for input, expected := range exchanges {
		checkExchange(input, expected)
	}
	for _, input := range malformedInputs {
		checkExchange(input, "400; end")
	}
}

func TestHeadResponseHasLengthAndNoBody(t *testing.T) {
	f := newFixture(t)
	f.sendInput("HEAD / HTTP/1.1\r\nHost: h\r\n\r\n", 100)
	protocoltest.ExpectEqual(t, "output", "HTTP/1.1 200 OK\r\nContent-Type: text/plain\r\nContent-Length: 9\r\n\r\n", string(f.readOutput()))
}

func TestPipelinedRequestsWaitForTheResponseAndForRoom(t *testing.T) {
	const requestCount = 10_000
	f, body := newFixture(t), strings.Repeat("x", 1<<20)
	f.sendInput(waitRequest+strings.Repeat(getRequest, requestCount), 1<<20)
	protocoltest.ExpectEqual(t, "IsInputFull", true, f.GetState().IsInputFull)
	f.handler.Requests[0].Respond(200, body)
	for !f.GetState().IsIdle {
		f.output.TakeBytes()
		f.Resume(protocoltest.Start)
		protocoltest.ExpectEqual(t, "the output is bounded", true, f.output.CountUnsentBytes() < 257<<10)
	}
	protocoltest.ExpectEqual(t, "requests", 1+requestCount, len(f.handler.Requests))
	protocoltest.ExpectEqual(t, "BufferedBytes", 0, f.GetState().BufferedBytes)
}

func TestStalledClientTimesOut(t *testing.T) {
	limits := protocoltest.Limits
	for input, timeout := range map[string]time.Duration{
		"G": limits.ReadTimeout, postHead + "Content-Length: 2\r\n\r\na": limits.ReadTimeout,
		chunkedHead: limits.TransferTimeout, postHead + "Content-Length: 70000\r\n\r\n": limits.TransferTimeout,
	} {
		f := newFixture(t)
		f.sendInput(input, 1)
		f.CheckTimeouts(protocoltest.Start.Add(timeout - 1))
		f.expectResponses("")
		f.CheckTimeouts(protocoltest.Start.Add(timeout))
		f.expectResponses("408; end")
	}
	f := newFixture(t)
	f.sendInput(waitRequest, 100)
	f.handler.Requests[0].Respond(200, strings.Repeat("x", 1<<20))
	f.Resume(protocoltest.Start)
	f.CheckTimeouts(protocoltest.Start.Add(limits.TransferTimeout))
	protocoltest.ExpectEqual(t, "an unread response is released", true, f.GetState().IsFinished && f.handler.Requests[0].IsReleased)
}

func TestEndOfInputAndShutdownLetTheRequestFinish(t *testing.T) {
	endTwice := func(s *Session) {
		s.EndInput()
		s.EndInput()
	}
	for probe, end := range map[string]func(*Session){"H": (*Session).EndInput, "HT": endTwice, "": func(s *Session) { s.Shutdown(protocoltest.Start) }} {
		f := newFixture(t)
		f.sendInput(waitRequest+getRequest, 100)
		end(f.Session)
		protocoltest.ExpectEqual(t, "bytes before the response", len(probe), f.output.CountUnsentBytes())
		protocoltest.ExpectEqual(t, "IsCancelled", false, f.handler.Requests[0].IsCancelled)
		f.handler.Requests[0].Respond(200, "done")
		f.expectResponses("done; end")
	}
}

// FuzzSession checks the Handler's contract, that splitting changes nothing, and that net/http frames each accepted
// request in the same way, so that no request can hide in another.
func FuzzSession(f *testing.F) {
	for input := range exchanges {
		f.Add(input+getRequest, 1)
	}
	for _, input := range malformedInputs {
		f.Add(input, 3)
	}
	f.Fuzz(func(t *testing.T, input string, partSize int) {
		whole, split := newFixture(t), newFixture(t)
		whole.sendInput(input, len(input))
		split.sendInput(input, partSize)
		whole.EndInput()
		split.EndInput()
		split.expectResponses(whole.readResponses())
		reader := bufio.NewReader(strings.NewReader(input))
		for _, request := range whole.handler.Requests {
			for prefix, _ := reader.Peek(2); string(prefix) == "\r\n"; prefix, _ = reader.Peek(2) {
				_, _ = reader.Discard(2)
			}
			expected, err := http.ReadRequest(reader)
			if err != nil {
				return // net/http also refuses invalid percent-encoding, which is the Handler's concern.
			}
			body, err := io.ReadAll(expected.Body)
			if err != nil {
				return
			}
			if request.IsComplete && (!strings.HasPrefix(request.Summary, expected.Method+" ") || !strings.HasSuffix(request.Summary, " "+string(body))) {
				t.Fatalf("expected the method %s and the body %q, got %q", expected.Method, body, request.Summary)
			}
		}
	})
}
