package haproxy

import (
	"bufio"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

type proxy struct {
	*clustertest.Program
	t       *testing.T
	address string
}

// newNodeServer returns an unstarted server that passes every health check.
func newNodeServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			handler(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetHTTP2(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(server.Close)
	return server
}

func createConfig(t *testing.T) *config.Config {
	topology, err := devcluster.BuildTopology(devcluster.Options{BasePort: 7100, OrderNodeCount: 5, PaymentNodeCount: 5})
	requireNoError(t, err)
	clusterConfig, err := config.Create(t.TempDir(), topology)
	requireNoError(t, err)
	return clusterConfig
}

func setAPIAddresses(clusterConfig *config.Config, address string) {
	for i := range clusterConfig.Nodes {
		clusterConfig.Nodes[i].APIAddress = address
	}
}

// startProxy runs HAProxy. handler stands in for every node, except for health checks.
func startProxy(t *testing.T, options Options, handler http.HandlerFunc) *proxy {
	server := newNodeServer(t, handler)
	server.Start()
	clusterConfig := createConfig(t)
	setAPIAddresses(clusterConfig, server.Listener.Addr().String())
	return startProxyForConfig(t, options, clusterConfig, server)
}

// startProxyForConfig replaces the API address, which all nodes share, with that of server.
func startProxyForConfig(t *testing.T, options Options, clusterConfig *config.Config, server *httptest.Server) *proxy {
	return startEditedProxy(t, options, clusterConfig, strings.NewReplacer(clusterConfig.Nodes[0].APIAddress+" ", server.Listener.Addr().String()+" ").Replace)
}

func startEditedProxy(t *testing.T, options Options, clusterConfig *config.Config, editText func(string) string) *proxy {
	options.BindAddress = devcluster.FormatLoopbackAddress(clustertest.ReservePorts(t, 1))
	options.MaxConnectionCount = cmp.Or(options.MaxConnectionCount, 100)
	text, err := Generate(clusterConfig, options)
	requireNoError(t, err)
	text = editText(strings.Replace(text, "\nglobal\n", "\nglobal\n    nbthread 1\n", 1)) // Otherwise chance decides which requests share a connection.
	directory := t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(directory, "haproxy.cfg"), []byte(text), 0o600))
	p := &proxy{startHAProxy(t, directory), t, options.BindAddress}
	requireNoError(t, p.dial().Close())
	return p
}

func startHAProxy(t *testing.T, directory string, arguments ...string) *clustertest.Program {
	return clustertest.StartProgram(t, directory, clustertest.FindTool(t, "haproxy"), append([]string{"-db", "-f", "haproxy.cfg"}, arguments...)...)
}

func (p *proxy) dial() (conn *net.TCPConn) {
	tcpAddress, err := net.ResolveTCPAddr("tcp", p.address)
	requireNoError(p.t, err)
	clustertest.WaitUntil(p.t, "HAProxy listens", func() (err error) {
		conn, err = net.DialTCP("tcp", nil, tcpAddress)
		return err
	})
	p.t.Cleanup(func() { _ = conn.Close() })
	requireNoError(p.t, conn.SetDeadline(time.Now().Add(50*time.Second))) // Less than the proxy's timeouts.
	return conn
}

// sendToRouter takes the first hop's part for a request that it received age ago.
func (p *proxy) sendToRouter(target string, age time.Duration) net.Conn {
	conn := (&proxy{t: p.t, address: getRouterAddress(p.address)}).dial()
	sendRequest(p.t, conn, target, fmt.Sprint(keyHeader, "\r\nCheckoutdb-Received-At: ", time.Now().Add(-age).UnixMilli()))
	return conn
}

func newHTTP2Client(t *testing.T) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols), MaxConnsPerHost: 1, HTTP2: &http.HTTP2Config{StrictMaxConcurrentRequests: true}}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return &http.Client{Transport: transport, Timeout: 50 * time.Second}
}

func waitForSignal(t *testing.T, signals <-chan struct{}) {
	t.Helper()
	select {
	case <-signals:
	case <-time.After(30 * time.Second):
		t.Fatal("the node got no request within 30 s")
	}
}

func sendRequest(t *testing.T, conn net.Conn, target, header string) {
	_, err := fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: a\r\nContent-Length: 0\r\n%s\r\n\r\n", target, header)
	requireNoError(t, err)
}

func checkStatus(conn net.Conn, expected int) error {
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != expected {
		return fmt.Errorf("got the status %d, expected %d", response.StatusCode, expected)
	}
	return nil
}

func expectStatus(t *testing.T, conn net.Conn, expected int) {
	t.Helper()
	requireNoError(t, checkStatus(conn, expected))
}

const checkoutTarget, patchTarget, keyHeader = "POST /v1/customers/ann/checkouts", "PATCH /v1/skus/tent", "Idempotency-Key: k"

const conditionHeader = `If-Match: "1"`
