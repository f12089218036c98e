package haproxy

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

// startProxy returns a connection to HAProxy. handler stands in for every node, except for health checks.
func startProxy(t *testing.T, handler http.HandlerFunc) *net.TCPConn {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			handler(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	directory, address := t.TempDir(), devcluster.FormatLoopbackAddress(clustertest.ReservePorts(t, 1))
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 7100, OrderNodeCount: 5, PaymentNodeCount: 5})
	requireNoError(t, err)
	clusterConfig, err := config.Create(directory, topology)
	requireNoError(t, err)
	for i := range clusterConfig.Nodes {
		clusterConfig.Nodes[i].APIAddress = server.Listener.Addr().String()
	}
	text, err := Generate(clusterConfig, Options{BindAddress: address, MaxConnectionCount: 100})
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(text), 0o600))
	clustertest.StartProgram(t, directory, clustertest.FindTool(t, "haproxy"), "-q", "-db", "-f", "haproxy.cfg")
	var conn *net.TCPConn
	tcpAddress, err := net.ResolveTCPAddr("tcp", address)
	requireNoError(t, err)
	clustertest.WaitUntil(t, "HAProxy listens", func() (err error) {
		conn, err = net.DialTCP("tcp", nil, tcpAddress)
		return err
	})
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

func sendRequest(t *testing.T, conn net.Conn, target, header string) {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n%s\r\n\r\n", target, header)
	requireNoError(t, err)
}

func expectStatus(t *testing.T, conn net.Conn, expected int) {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	requireNoError(t, err)
	requireNoError(t, response.Body.Close())
	if response.StatusCode != expected {
		t.Fatalf("got the status %d, expected %d", response.StatusCode, expected)
	}
}

const checkoutTarget, patchTarget, keyHeader = "POST /v1/customers/ann/checkouts", "PATCH /v1/skus/tent", "Idempotency-Key: k"

func TestHalfCloseIsNoRefusal(t *testing.T) {
	for target, expected := range map[string]int{checkoutTarget: http.StatusOK, patchTarget: http.StatusServiceUnavailable} {
		received := make(chan struct{}, 100)
		conn := startProxy(t, func(_ http.ResponseWriter, r *http.Request) {
			received <- struct{}{}
			time.Sleep(100 * time.Millisecond)
			if r.Method == http.MethodPatch {
				<-r.Context().Done()
			}
		})
		sendRequest(t, conn, target, keyHeader)
		select {
		case <-received:
		case <-time.After(time.Minute):
			t.Fatal("the node did not get", target)
		}
		requireNoError(t, conn.CloseWrite())
		expectStatus(t, conn, expected)
	}
}

func TestRefusalOfResentWriteIsUnknown(t *testing.T) {
	for _, failureCount := range []int64{1, 3} { // One hop makes three attempts.
		var count atomic.Int64
		conn := startProxy(t, func(w http.ResponseWriter, _ *http.Request) {
			if count.Add(1) <= failureCount {
				w.WriteHeader(http.StatusServiceUnavailable)
			} else {
				w.WriteHeader(http.StatusUnauthorized)
			}
		})
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusServiceUnavailable)
		sendRequest(t, conn, patchTarget, keyHeader)
		expectStatus(t, conn, http.StatusUnauthorized)
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusUnauthorized)
	}
}

func TestUpgradeHeaderIsIgnored(t *testing.T) {
	conn := startProxy(t, func(http.ResponseWriter, *http.Request) {})
	sendRequest(t, conn, "GET /v1/skus/tent", "Connection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\nHTTP2-Settings: AAMAAABk")
	expectStatus(t, conn, http.StatusOK)
}

func TestStoppedWritesSayNothingAboutEarlierCopies(t *testing.T) {
	var count atomic.Int64
	conn := startProxy(t, func(w http.ResponseWriter, r *http.Request) {
		if count.Add(1) == 1 {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		w.Header().Set("Checkoutdb-Writes-Stopped", "true")
		if !strings.HasSuffix(r.URL.Path, "/batch") {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, `"code":"writes_stopped"`)
	})
	for _, step := range [][2]string{{"POST /v1/checkouts/batch", "unavailable"}, {checkoutTarget, "unavailable"}, {patchTarget, "writes_stopped"}} {
		sendRequest(t, conn, step[0], keyHeader)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		requireNoError(t, err)
		body, err := io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if !strings.Contains(string(body), `"code":"`+step[1]) {
			t.Errorf("%s returned %s, expected the code %s", step[0], body, step[1])
		}
	}
}
