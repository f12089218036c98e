package httpclient

import (
	"bufio"
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestQueuedExchangeTimesOutOnlyWithoutProgressOrAfterItsDeadline(t *testing.T) {
	const now = 10 * time.Second
	for name, test := range map[string]struct {
		sentAt, answeredAt, queueDeadline time.Duration
		isTimedOut                        bool
	}{
		"the server answers":      {0, now, time.Minute, false},
		"the server has stalled":  {0, now - time.Second, time.Minute, true},
		"the deadline has passed": {0, now, now, true},
		"the exchange was sent":   {time.Second, now, time.Minute, true},
	} {
		s := sweep{now: now, answeredAt: test.answeredAt}
		e := &Exchange{Handler: resultChannel(nil), Timeout: time.Second, QueueDeadline: test.queueDeadline, sentAt: test.sentAt}
		if actual := s.inspect(e, false); actual != test.isTimedOut {
			t.Errorf("%s: got isTimedOut %v, expected %v", name, actual, test.isTimedOut)
		}
	}
}

func TestLaterConnectionResumesTheTLSSession(t *testing.T) {
	h, _ := startServer(t, &Pool{DisableHTTP2: true, MaxConnections: 1}, nil, func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Connection", "close")
		_, _ = fmt.Fprint(w, r.TLS.DidResume)
	})
	for _, expected := range []string{"false", "true"} {
		if actual := <-sendRequest(t.Context(), h, getRequest); string(actual.Body) != expected {
			t.Fatalf("got DidResume %q and error %v, expected %s", actual.Body, actual.err, expected)
		}
	}
}

func TestSweepOfLongBacklogRemovesExpiredExchangesAndKeepsOrder(t *testing.T) {
	h := new(Pool).NewHost("http", "")
	h.dialCount = 1 // The host starts no further dial.
	var expected []*Exchange
	for i := range 6 * maxInspectedWaiting {
		e := new(Exchange)
		if i%4 == 0 || i >= 3*maxInspectedWaiting {
			e.Timeout = time.Minute
			expected = append(expected, e)
		}
		h.waiting = append(h.waiting, e)
	}
	var s sweep
	h.sweepWaiting(&s)
	if !slices.Equal(h.waiting, expected) || len(s.failures) != 6*maxInspectedWaiting-len(expected) {
		t.Errorf("got %d waiting and %d failed exchanges, expected %d waiting in their order", len(h.waiting), len(s.failures), len(expected))
	}
}

const usualResponse = "HTTP/1.1 201 Created\r\nContent-Type: application/json\r\nIdempotent-Replayed: true\r\nContent-Length: 2\r\n\r\n{}"

func TestSurplusBytesEndTheConnection(t *testing.T) {
	for input, expected := range map[string]bool{usualResponse: true, usualResponse + usualResponse: false} {
		c := &http1Connection{exchange: &Exchange{Handler: make(resultChannel, 1)}}
		if isReusable, err := c.readResponse(bufio.NewReader(strings.NewReader(input))); isReusable != expected || err != nil {
			t.Errorf("%q gave isReusable %v and error %v, expected %v", input, isReusable, err, expected)
		}
	}
}

func TestUsualResponseIsParsedWithoutAllocation(t *testing.T) {
	input, isParsed := []byte(usualResponse), false
	if count := testing.AllocsPerRun(100, func() { _, isParsed = parseBufferedResponse(input) }); count > 0 || !isParsed {
		t.Errorf("got isParsed %v with %v allocations, expected true with none", isParsed, count)
	}
}

func FuzzBufferedResponseAgreesWithNetHTTP(f *testing.F) {
	for size := range len(usualResponse) + 2 {
		f.Add((usualResponse + "H")[:size])
	}
	for _, field := range []string{"connection: close", "Transfer-Encoding: chunked", "Content-Length: 3", "ETAG:\t\"1\" ", " folded: x"} {
		f.Add(strings.Replace(usualResponse, "Content-Length", field+"\r\nContent-Length", 1))
	}
	for _, status := range []string{"1.0 201", "1.1 103", "1.1 204", "1.1 304"} {
		f.Add(strings.Replace(usualResponse, "1.1 201", status, 1))
	}
	f.Fuzz(func(t *testing.T, input string) {
		actual, isParsed := parseBufferedResponse([]byte(input))
		if !isParsed {
			return
		}
		expected, isLast, err := readGeneralResponse(bufio.NewReader(strings.NewReader(input)), new(bytes.Buffer))
		if err != nil && strings.Contains(err.Error(), "malformed MIME header") {
			return // Only net/http validates the characters of the fields that the client ignores.
		}
		if err != nil || isLast || fmt.Sprint(actual) != fmt.Sprint(expected) {
			t.Errorf("got %v, expected %v with isLast %v and error %v", actual, expected, isLast, err)
		}
	})
}
