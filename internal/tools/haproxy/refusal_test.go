package haproxy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestHalfCloseIsNoRefusal(t *testing.T) {
	for _, isSingleHop := range []bool{false, true} {
		for _, target := range []string{checkoutTarget, "POST /v1/checkouts/batch", "POST /v1/skus", patchTarget} {
			received := make(chan struct{}, 100)
			conn := startProxy(t, Options{IsSingleHop: isSingleHop}, func(_ http.ResponseWriter, r *http.Request) {
				received <- struct{}{}
				<-r.Context().Done()
			}).dial()
			sendRequest(t, conn, target, keyHeader+"\r\n"+conditionHeader)
			waitForSignal(t, received)
			requireNoError(t, conn.CloseWrite())
			response, err := http.ReadResponse(bufio.NewReader(conn), nil)
			requireNoError(t, err)
			body, err := io.ReadAll(response.Body)
			requireNoError(t, errors.Join(err, response.Body.Close()))
			if response.StatusCode != http.StatusServiceUnavailable || !strings.Contains(string(body), `"code":"unavailable"`) {
				t.Errorf("%s with IsSingleHop %t returned %d %s, expected 503 unavailable", target, isSingleHop, response.StatusCode, body)
			}
		}
	}
}

// If a node dies, the router sometimes closes without a response. This stand-in always does.
func TestHalfCloseIsNoRefusalIfRouterCloses(t *testing.T) {
	router := newNodeServer(t, func(http.ResponseWriter, *http.Request) {
		time.Sleep(50 * time.Millisecond) // HAProxy reads the client's FIN.
		panic(http.ErrAbortHandler)
	})
	router.Start()
	p := startEditedProxy(t, Options{}, createConfig(t), func(text string) string {
		return regexp.MustCompile(`(?m)^(    server \S+) \S+`).ReplaceAllString(text, "$1 "+router.Listener.Addr().String())
	})
	for _, target := range []string{checkoutTarget, "POST /v1/skus"} {
		conn := p.dial()
		sendRequest(t, conn, target, keyHeader)
		requireNoError(t, conn.CloseWrite())
		if err := checkStatus(conn, http.StatusServiceUnavailable); err != nil {
			t.Errorf("%s: %v", target, err)
		}
	}
}

func TestRefusalOfResentWriteIsUnknown(t *testing.T) {
	for _, failureCount := range []int64{1, 3} { // One hop makes three attempts.
		var count atomic.Int64
		conn := startProxy(t, Options{}, func(w http.ResponseWriter, _ *http.Request) {
			if count.Add(1) <= failureCount {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				w.WriteHeader(http.StatusUnauthorized)
			}
		}).dial()
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusServiceUnavailable)
		sendRequest(t, conn, patchTarget, conditionHeader)
		expectStatus(t, conn, http.StatusUnauthorized)
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusUnauthorized)
	}
}

func TestMisdirectedCopyOfResentWriteIsUnknown(t *testing.T) {
	var count atomic.Int64
	conn := startProxy(t, Options{}, func(w http.ResponseWriter, _ *http.Request) {
		if count.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			w.WriteHeader(http.StatusMisdirectedRequest)
		}
	}).dial()
	for _, expected := range []int{http.StatusServiceUnavailable, http.StatusMisdirectedRequest} {
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, expected)
	}
}

func TestUpgradeHeaderIsIgnored(t *testing.T) {
	conn := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {}).dial()
	sendRequest(t, conn, "GET /v1/skus/tent", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk")
	expectStatus(t, conn, http.StatusOK)
}

// Over HTTP/2 without Content-Length, HAProxy does not answer the expectation itself.
func TestRequestWithExpectIsResent(t *testing.T) {
	for _, target := range []string{checkoutTarget, patchTarget} {
		t.Run(target, func(t *testing.T) {
			var count atomic.Int64
			p := startProxy(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
				if _, _ = io.Copy(io.Discard, r.Body); r.Method == http.MethodPost && count.Add(1) == 1 {
					w.WriteHeader(http.StatusServiceUnavailable)
				}
			})
			method, path, _ := strings.Cut(target, " ")
			request, err := http.NewRequestWithContext(t.Context(), method, "http://"+p.address+path, io.MultiReader(strings.NewReader("{}")))
			requireNoError(t, err)
			request.Header = http.Header{"Expect": {"100-continue"}, "Idempotency-Key": {"k"}, "If-Match": {`"1"`}}
			response, err := newHTTP2Client(t).Do(request)
			requireNoError(t, err)
			requireNoError(t, response.Body.Close())
			if response.StatusCode != http.StatusOK {
				t.Errorf("got the status %d, expected 200", response.StatusCode)
			}
		})
	}
}

func TestHTTP1ClientGetsContinueBeforeItsBody(t *testing.T) {
	conn := startProxy(t, Options{}, func(http.ResponseWriter, *http.Request) {}).dial()
	_, err := io.WriteString(conn, checkoutTarget+" HTTP/1.1\r\nHost: a\r\nContent-Length: 2\r\nExpect: 100-continue\r\n"+keyHeader+"\r\n\r\n")
	requireNoError(t, err)
	expectStatus(t, conn, http.StatusContinue)
	_, err = io.WriteString(conn, "{}")
	requireNoError(t, err)
	expectStatus(t, conn, http.StatusOK)
}

func TestStoppedWritesSayNothingAboutEarlierCopies(t *testing.T) {
	var count atomic.Int64
	conn := startProxy(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		if count.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Checkoutdb-Writes-Stopped", "true")
		if !strings.HasSuffix(r.URL.Path, "/batch") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, `"code":"writes_stopped"`)
	}).dial()
	for _, step := range [][2]string{{"POST /v1/checkouts/batch", "unavailable"}, {checkoutTarget, "unavailable"}, {patchTarget, "writes_stopped"}} {
		sendRequest(t, conn, step[0], keyHeader+"\r\n"+conditionHeader)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), `"code":"`+step[1]) {
			t.Errorf("%s returned %s, expected the code %s", step[0], body, step[1])
		}
	}
}

func TestStoppedWriteIsUnknownOnlyAfterResend(t *testing.T) {
	for _, isSingleHop := range []bool{false, true} {
		var failureCount atomic.Int64
		conn := startProxy(t, Options{IsSingleHop: isSingleHop}, func(w http.ResponseWriter, r *http.Request) {
			if failureCount.Add(-1) >= 0 || r.Header.Get("Checkoutdb-Resends-503") == "" {
				w.WriteHeader(http.StatusServiceUnavailable)
				_, _ = io.WriteString(w, `"code":"unavailable"`)
				return
			}
			w.Header().Set("Checkoutdb-Writes-Stopped", "true")
			w.WriteHeader(http.StatusLocked)
			_, _ = io.WriteString(w, `"code":"writes_stopped"`)
		}).dial()
		// One hop makes three attempts. A delay of 250 ms also causes a resend, so only the case without failures may be repeated.
		for count, expected := range map[int64]string{0: "writes_stopped", 1: "unavailable", 3: "unavailable"} {
			clustertest.WaitUntil(t, "the proxy returns "+expected, func() error {
				failureCount.Store(count)
				sendRequest(t, conn, checkoutTarget, keyHeader)
				response, err := http.ReadResponse(bufio.NewReader(conn), nil)
				requireNoError(t, err)
				body, err := io.ReadAll(response.Body)
				requireNoError(t, errors.Join(err, response.Body.Close()))
				isExpected := strings.Contains(string(body), `"code":"`+expected)
				if response.StatusCode != http.StatusServiceUnavailable || !isExpected && count > 0 {
					t.Fatalf("after %d failures got %d %s, expected 503 %s", count, response.StatusCode, body, expected)
				}
				if !isExpected {
					return errors.New(string(body))
				}
				return nil
			})
		}
	}
}

// net/http would send the patch again after REFUSED_STREAM.
func TestPatchToFailingNodeIsSentOnceWithSingleHop(t *testing.T) {
	var count atomic.Int64
	p := startProxy(t, Options{IsSingleHop: true}, func(http.ResponseWriter, *http.Request) {
		if count.Add(1) == 1 {
			panic(http.ErrAbortHandler)
		}
	})
	request, err := http.NewRequest(http.MethodPatch, "http://"+p.address+"/v1/skus/tent", strings.NewReader("{}"))
	requireNoError(t, err)
	request.Header.Set("If-Match", `"1"`)
	response, err := newHTTP2Client(t).Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable || count.Load() != 1 {
		t.Fatalf("got the status %d after %d copies, expected 503 after 1", response.StatusCode, count.Load())
	}
}

func TestRequestWithLargestHeadAndBodyIsResent(t *testing.T) {
	var count atomic.Int64
	conn := startProxy(t, Options{}, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		if count.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}).dial()
	text := strings.Repeat("a", 8<<10)
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\n%s\r\nCookie: %s\r\nContent-Length: %d\r\n\r\n%s", checkoutTarget, keyHeader, text[200:], len(text), text)
	requireNoError(t, err)
	expectStatus(t, conn, http.StatusOK)
}

func TestPatchThatExceedsTheBufferIsForwarded(t *testing.T) {
	conn := startProxy(t, Options{}, func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }).dial()
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\n%s\r\nContent-Length: 60000\r\n\r\n%60000s", patchTarget, conditionHeader, "{}")
	requireNoError(t, err)
	expectStatus(t, conn, http.StatusOK)
}

func TestEarlyRefusalOfUploadReachesClient(t *testing.T) {
	p := startProxy(t, Options{}, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) })
	for range 10 {
		conn := p.dial()
		go func() {
			_, _ = fmt.Fprintf(conn, "POST /v1/skus HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%[2]*[1]d", 1_000_000, 1_000_000)
		}()
		expectStatus(t, conn, http.StatusUnauthorized)
	}
}
