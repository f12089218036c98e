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
		text = regexp.MustCompile(`(?m)^ +http-request set-timeout .*\n`).ReplaceAllString(strings.NewReplacer(replacements...).Replace(text), "")
		return regexp.MustCompile(`timeout (check|connect) \w+`).ReplaceAllString(text, "timeout $1 30s")
	})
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

func TestHandshakeQueueIsShortOnlyWhileClientsTimeOut(t *testing.T) {
	const pendingCount = 60
	received := make(chan struct{}, 100)
	p := startProxyWithoutAttemptTimeouts(t, Options{CertificateFile: writeProxyCertificate(t), MaxConnectionCount: 1000}, newNodeServer(t, func(_ http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "stalled") {
			received <- struct{}{}
			<-r.Context().Done()
		}
	}))
	dialTLS := func() (*tls.Conn, error) {
		conn := tls.Client(p.dial(), &tls.Config{InsecureSkipVerify: true}) //nolint:gosec // The test has started the proxy.
		return conn, conn.Handshake()
	}
	var pending []net.Conn
	for range pendingCount {
		pending = append(pending, p.dial())
	}
	var established []*tls.Conn
	for range pendingCount {
		conn, err := dialTLS()
		requireNoError(t, err)
		established = append(established, conn)
	}
	abandonRequest := func() {
		conn := established[len(established)-1]
		established = established[:len(established)-1]
		sendRequest(t, conn, "POST /v1/customers/stalled/checkouts", keyHeader)
		waitForSignal(t, received)
		requireNoError(t, errors.Join(conn.CloseWrite(), conn.NetConn().(*net.TCPConn).CloseWrite()))
		expectStatus(t, conn, http.StatusServiceUnavailable)
	}
	// The proxy forgets a timeout after 2 s, which a busy machine can need for the dial.
	for err := error(nil); err == nil; _, err = dialTLS() {
		if len(established) == pendingCount-5 {
			t.Fatalf("the proxy started a handshake behind %d others, although clients time out", pendingCount)
		}
		abandonRequest()
	}
	sendRequest(t, established[0], checkoutTarget, keyHeader)
	expectStatus(t, established[0], http.StatusOK)
	for _, conn := range pending {
		requireNoError(t, conn.Close())
	}
	for range 5 {
		abandonRequest()
		if _, err := dialTLS(); err == nil {
			return
		}
	}
	t.Error("the proxy counts established or closed connections as handshakes")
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
	router := &proxy{t: t, address: getRouterAddress(p.address)}
	// resendCheckout takes the first hop's part.
	resendCheckout := func(customer string, age time.Duration) net.Conn {
		conn := router.dial()
		sendRequest(t, conn, "POST /v1/customers/"+customer+"/checkouts", fmt.Sprint(keyHeader, "\r\nCheckoutdb-Received-At: ", time.Now().Add(-age).UnixMilli()))
		return conn
	}
	for range connectionCount / 2 {
		resendCheckout("stalled", 500*time.Millisecond)
		waitForSignal(t, received)
	}
	expectStatus(t, resendCheckout("ann", 4100*time.Millisecond), http.StatusServiceUnavailable)
	expectStatus(t, resendCheckout("ann", 500*time.Millisecond), http.StatusServiceUnavailable)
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
