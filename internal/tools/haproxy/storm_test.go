package haproxy

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// startProxyWithoutAttemptTimeouts leaves it to the client to end an attempt.
func startProxyWithoutAttemptTimeouts(t *testing.T, options Options, server *httptest.Server, replacements ...string) *proxy {
	server.Start()
	clusterConfig := createConfig(t)
	setAPIAddresses(clusterConfig, server.Listener.Addr().String())
	return startEditedProxy(t, options, clusterConfig, func(text string) string {
		return removeAttemptTimeouts(strings.NewReplacer(replacements...).Replace(text))
	})
}

func removeAttemptTimeouts(text string) string {
	text = regexp.MustCompile(`(?m)^ +http-request set-timeout .*\n`).ReplaceAllString(text, "")
	return regexp.MustCompile(`timeout (check|connect) \w+`).ReplaceAllString(text, "timeout $1 30s")
}

func writeProxyCertificate(t *testing.T) string {
	clusterConfig := createConfig(t)
	var keyPair []byte
	for _, name := range []string{"node.pem", "node.key"} {
		content, err := os.ReadFile(filepath.Join(clusterConfig.Directory, "nodes", clusterConfig.Nodes[0].Name, name))
		requireNoError(t, err)
		keyPair = append(keyPair, content...)
	}
	path := filepath.Join(t.TempDir(), "proxy.pem")
	requireNoError(t, os.WriteFile(path, keyPair, 0o600))
	return path
}

const pendingHandshakeCount = 60

// handshakeFixture has a proxy whose clock for the last client's timeout is frozen, so that its verdicts do not depend on the machine's load.
type handshakeFixture struct {
	*proxy
	received chan struct{}
}

// newHandshakeFixture takes the time for which a connection counts as recent, and the constant age of a client's timeout.
func newHandshakeFixture(t *testing.T, recentPeriod string, timeoutAgeSeconds int) *handshakeFixture {
	const statusRule = "http-after-response set-status 503 if { status 400 }"
	clockRule := fmt.Sprintf("http-after-response set-var(proc.frozen_date) date(%d) if { status 400 }\n    ", timeoutAgeSeconds)
	f := &handshakeFixture{received: make(chan struct{}, 100)}
	f.proxy = startProxyWithoutAttemptTimeouts(t, Options{CertificateFile: writeProxyCertificate(t), MaxConnectionCount: 1000}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "stalled") {
			f.received <- struct{}{}
			<-r.Context().Done()
		}
	}), statusRule, clockRule+statusRule, "{ date,sub(proc.client_left_at)", "{ var(proc.frozen_date),sub(proc.client_left_at)",
		"gpc0_rate(300ms)", "gpc0_rate("+recentPeriod+")")
	return f
}

func (f *handshakeFixture) dialTLS() (*tls.Conn, error) {
	socket, err := net.Dial("tcp", f.address) // A reset can precede its return.
	if err != nil {
		return nil, err
	}
	f.t.Cleanup(func() { _ = socket.Close() })
	conn := tls.Client(socket, &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test has started the proxy.
	return conn, errors.Join(socket.SetDeadline(time.Now().Add(time.Minute)), conn.Handshake())
}

func (f *handshakeFixture) requireHandshake() *tls.Conn {
	f.t.Helper()
	conn, err := f.dialTLS()
	requireNoError(f.t, err)
	return conn
}

func (f *handshakeFixture) openSilentConnections() (conns []net.Conn) {
	for range pendingHandshakeCount {
		conns = append(conns, f.dial())
	}
	return conns
}

func (f *handshakeFixture) abandonRequest(conn *tls.Conn) {
	sendRequest(f.t, conn, "POST /v1/customers/stalled/checkouts", keyHeader)
	waitForSignal(f.t, f.received)
	requireNoError(f.t, errors.Join(conn.CloseWrite(), conn.NetConn().(*net.TCPConn).CloseWrite()))
	expectStatus(f.t, conn, http.StatusServiceUnavailable)
}

// waitForIterations returns once the proxy has accepted or closed the earlier connections, of which it takes one per iteration.
func (f *handshakeFixture) waitForIterations(conn *tls.Conn) {
	for range pendingHandshakeCount {
		sendRequest(f.t, conn, checkoutTarget, keyHeader)
		expectStatus(f.t, conn, http.StatusOK)
	}
}

// To the proxy, recent silent connections look like handshakes that wait for the CPU.
func TestHandshakeQueueIsShortOnlyWhileClientsTimeOut(t *testing.T) {
	f := newHandshakeFixture(t, "1h", 2)
	pending := f.openSilentConnections()
	var established []*tls.Conn
	for range pendingHandshakeCount {
		established = append(established, f.requireHandshake())
	}
	pending = append(pending, f.openSilentConnections()...)
	f.waitForIterations(established[0])
	f.abandonRequest(established[1])
	if _, err := f.dialTLS(); err == nil {
		t.Fatalf("the proxy started a handshake behind %d others, although clients time out", pendingHandshakeCount)
	}
	for _, conn := range pending {
		requireNoError(t, conn.Close())
	}
	f.waitForIterations(established[0])
	if _, err := f.dialTLS(); err != nil {
		t.Errorf("the proxy counts established or closed connections as handshakes: %v", err)
	}
}

func TestSilentConnectionsBeforeFinishedHandshakeCauseNoReset(t *testing.T) {
	f := newHandshakeFixture(t, "1h", 2)
	f.openSilentConnections()
	f.abandonRequest(f.requireHandshake())
	for range pendingHandshakeCount {
		f.requireHandshake()
	}
}

func TestOldSilentConnectionsCauseNoReset(t *testing.T) {
	f := newHandshakeFixture(t, "300ms", 2)
	conn := f.requireHandshake()
	f.openSilentConnections()
	f.waitForIterations(conn)
	f.abandonRequest(conn)
	time.Sleep(700 * time.Millisecond) // A rate includes the previous period.
	f.requireHandshake()
}

func TestOldClientTimeoutCausesNoReset(t *testing.T) {
	f := newHandshakeFixture(t, "1h", 3)
	conn := f.requireHandshake()
	f.openSilentConnections()
	f.waitForIterations(conn)
	f.abandonRequest(conn)
	f.requireHandshake()
}

func TestAcceptQueueIsShorterThanConnectionLimit(t *testing.T) {
	const connectionLimit = 1000
	p := startProxy(t, Options{MaxConnectionCount: connectionLimit}, func(http.ResponseWriter, *http.Request) {})
	requireNoError(t, syscall.Kill(p.GetPID(), syscall.SIGSTOP))
	defer func() { requireNoError(t, syscall.Kill(p.GetPID(), syscall.SIGCONT)) }()
	for range connectionLimit * 3 / 4 {
		conn, err := net.DialTimeout("tcp", p.address, 500*time.Millisecond)
		if err != nil {
			return
		}
		requireNoError(t, conn.Close())
	}
	t.Errorf("a paused proxy queued %d connections", connectionLimit*3/4)
}

// By default, HAProxy closes a node's connection after each request once many descriptors are open. With TLS, that costs a handshake.
func TestCrowdedProxyReusesConnectionsToNodes(t *testing.T) {
	const requestCount = 100
	var mutex sync.Mutex
	sourceAddresses := map[string]bool{}
	p := startProxyWithoutAttemptTimeouts(t, Options{MaxConnectionCount: 400}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		defer mutex.Unlock()
		sourceAddresses[r.RemoteAddr] = true
	}), "maxconn 4400", "maxconn 500")
	for range 350 {
		p.dial()
	}
	conn := p.dial()
	for range requestCount {
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusOK)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if len(sourceAddresses) > requestCount/2 {
		t.Errorf("%d requests used %d connections", requestCount, len(sourceAddresses))
	}
}

// Idle connections have descriptors that the requests for other servers need.
func TestBurstLeavesFewIdleConnectionsToNodes(t *testing.T) {
	const requestCount, maxReusedCount = 450, 10 * maxIdleUnsharedCount
	var connections sync.Map
	var reusedCount atomic.Int32
	received, released := make(chan struct{}, requestCount), make(chan struct{}, requestCount)
	p := startProxyWithoutAttemptTimeouts(t, Options{MaxConnectionCount: 1000}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		// Each connection has its own pointer to its local address. Source ports repeat among connections to different nodes.
		if _, isReused := connections.LoadOrStore(r.Context().Value(http.LocalAddrContextKey), true); isReused {
			reusedCount.Add(1)
		}
		received <- struct{}{}
		select {
		case <-released:
		case <-r.Context().Done():
		}
	}))
	for range 2 {
		var conns []net.Conn
		for i := range requestCount {
			conns = append(conns, p.dial())
			sendRequest(t, conns[i], "GET /v1/events", keyHeader)
			waitForSignal(t, received)
		}
		for range conns {
			released <- struct{}{}
		}
		for _, conn := range conns {
			expectStatus(t, conn, http.StatusOK)
			requireNoError(t, conn.Close())
		}
	}
	if count := reusedCount.Load(); count > maxReusedCount {
		t.Errorf("%d connections to ten nodes stayed idle, expected at most %d", count, maxReusedCount)
	}
}

func TestIdleConnectionsDoNotLockOutNewClient(t *testing.T) {
	const connectionCount = 40
	p := startProxy(t, Options{MaxConnectionCount: connectionCount}, func(http.ResponseWriter, *http.Request) {})
	for range connectionCount + 5 {
		conn := p.dial()
		requireNoError(t, conn.SetDeadline(time.Now().Add(9*time.Second))) // Less than the timeout of an idle connection.
		sendRequest(t, conn, checkoutTarget, keyHeader)
		expectStatus(t, conn, http.StatusOK)
	}
}

// Each close admits a waiting client, whose handshake would slow the others until they too need new connections.
func TestFullProxyKeepsConnectionsWhileItAcceptsMany(t *testing.T) {
	const connectionCount = 40
	p := startProxyWithoutAttemptTimeouts(t, Options{MaxConnectionCount: connectionCount}, newNodeServer(t, func(http.ResponseWriter, *http.Request) {}),
		"fe_sess_rate lt 200", "fe_sess_rate lt 2") // Even a busy machine reaches this rate.
	for range connectionCount - 2 {
		p.dial()
	}
	for range connectionCount {
		conn := p.dial()
		sendRequest(t, conn, checkoutTarget, keyHeader)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		requireNoError(t, err)
		requireNoError(t, errors.Join(response.Body.Close(), conn.Close()))
		if !response.Close {
			return
		}
	}
	t.Error("every response closed its connection")
}

// The proxy otherwise keeps each request for over 10 s, so that a few hundred per second fill it.
func TestWaitingRequestsAreLimitedInOutageButNotInStall(t *testing.T) {
	const connectionCount = 40
	received := make(chan struct{}, connectionCount)
	p := startProxyWithoutAttemptTimeouts(t, Options{MaxConnectionCount: connectionCount}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "stalled") {
			received <- struct{}{}
			<-r.Context().Done()
		}
	}))
	resendCheckout := func(customer string, age time.Duration) net.Conn {
		return p.sendToRouter("POST /v1/customers/"+customer+"/checkouts", age)
	}
	for range connectionCount / 2 {
		resendCheckout("stalled", 500*time.Millisecond)
		waitForSignal(t, received)
	}
	expectStatus(t, resendCheckout("ann", 4100*time.Millisecond), http.StatusLocked)
	expectStatus(t, resendCheckout("ann", 500*time.Millisecond), http.StatusLocked)
	expectStatus(t, resendCheckout("ann", -time.Minute), http.StatusOK) // It is in its first round, however busy the machine is.
}

// A long response on a shared connection would stall it until its client reads.
func TestSingleHopPassesLookupsThroughSecondHop(t *testing.T) {
	p := startProxyWithoutAttemptTimeouts(t, Options{IsSingleHop: true}, newNodeServer(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Checkoutdb-Received-At") != "" { // The second hop removes it.
			w.WriteHeader(http.StatusConflict)
		}
	}))
	conn := p.dial()
	sendRequest(t, conn, "POST /v1/lookups/availability", keyHeader)
	expectStatus(t, conn, http.StatusOK)
}
