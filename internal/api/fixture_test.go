package api

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

type respondFunc func(group layout.GroupID, request *schema.Request) schema.Response

type fakeBackend struct {
	mutex        sync.Mutex
	respond      respondFunc
	callCount    atomic.Int64
	isFlooded    atomic.Bool
	isOverloaded atomic.Bool
	// onSubmit, if set, runs before a submission is answered.
	onSubmit atomic.Pointer[func(*gateway.Submission)]
	// diverted, if set, gets the submissions, which the test completes.
	diverted atomic.Pointer[chan *gateway.Submission]
}

func (b *fakeBackend) Submit(_ int, submissions ...*gateway.Submission) {
	for _, submission := range submissions {
		if diverted := b.diverted.Load(); diverted != nil {
			*diverted <- submission
			continue
		}
		go func() {
			if onSubmit := b.onSubmit.Load(); onSubmit != nil {
				(*onSubmit)(submission)
			}
			if submission.IsCancelled.Load() {
				for i := range submission.Calls {
					submission.Calls[i].Response = schema.Response{Code: schema.Unavailable}
				}
			} else {
				b.answerCalls(submission.Calls)
			}
			submission.OnDone()
		}()
	}
}

func (b *fakeBackend) answerCalls(calls []gateway.Call) {
	b.callCount.Add(int64(len(calls)))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for i := range calls {
		var request schema.Request
		if err := request.Decode([]byte(string(calls[i].Request))); err != nil {
			panic(err)
		}
		calls[i].Response = b.respond(calls[i].Group, &request)
	}
}

func (b *fakeBackend) setResponder(respond respondFunc) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.respond = respond
}

func (b *fakeBackend) IsShedding(int, admission.Priority, layout.GroupID, admission.Work) bool {
	return b.isOverloaded.Load()
}
func (b *fakeBackend) IsFlooded(int, admission.Work) bool             { return b.isFlooded.Load() }
func (*fakeBackend) GetLeader(layout.GroupID) (layout.NodeID, uint64) { return 0, 7 }
func (*fakeBackend) ProbeReadiness() control.Readiness                { return control.Readiness{{Group: "order-0"}} }
func (*fakeBackend) CheckQuorumContact() error                        { return nil }
func (*fakeBackend) CheckVoting() error                               { return nil }
func (*fakeBackend) GetFaults() control.Faults                        { return control.Faults{} }
func (*fakeBackend) SetFaults(control.Faults) error                   { return nil }
func (*fakeBackend) GiveUpDisks([]layout.NodeID) error                { return nil }
func (*fakeBackend) CreateGroups(control.Bootstrap) error             { return nil }
func (*fakeBackend) WriteMetrics(output *bytes.Buffer) {
	output.WriteString("backend_metric 1\ncheckoutdb_group_store_runs{group=\"order-1\"} 0\n")
}

func (*fakeBackend) GetStatus() control.Status {
	return control.Status{Node: "order-0", Groups: []control.GroupStatus{{Group: "order-0", Kind: "order", State: "leader", Term: 4}}}
}

// testCreatedAt is 2023-11-14T22:13:20.007Z.
const testCreatedAt = 1_700_000_000_007

func newRecord(code schema.Code, request *schema.Request) *schema.Record {
	return &schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: 2}, Code: code, CreatedAt: testCreatedAt, Request: request.Append(nil)}
}

func respondWithCommit(_ layout.GroupID, request *schema.Request) schema.Response {
	return schema.Response{Body: newRecord(schema.OK, request).Append(nil)}
}

// newConfig returns a cluster of 3 order, 2 inventory and 2 payment groups. No test dials its addresses.
func newConfig(t testing.TB) *config.Config { return newConfigWithOrderGroups(t, 3) }

func newConfigWithOrderGroups(t testing.TB, groupCount int) *config.Config {
	topology := config.Topology{GroupCounts: config.GroupCounts{OrderGroups: groupCount, InventoryGroups: 2, PaymentGroups: 2}}
	for i := range 10 {
		role := []string{config.RoleOrder, config.RolePayment}[i/5]
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: fmt.Sprint(role, "-", i%5), Role: role, Zone: fmt.Sprint("zone-", i%3),
			PeerAddress: fmt.Sprint("127.0.0.1:", 7100+i), APIAddress: fmt.Sprint("127.0.0.1:", 7200+i),
		})
	}
	clusterConfig, err := config.Create(t.TempDir(), topology)
	requireNoError(t, err)
	return clusterConfig
}

type fixture struct {
	t       *testing.T
	server  *Server
	backend *fakeBackend
	config  *config.Config
	tokens  config.Tokens
	address string
	scheme  string
	client  *http.Client
}

const testConnectionLimit = 8

func newFixture(t *testing.T, respond respondFunc) *fixture {
	return newFixtureWithTimeouts(t, respond, defaultTimeouts)
}

func newFixtureWithTimeouts(t *testing.T, respond respondFunc, timeouts timeouts) *fixture {
	t.Parallel()
	return startFixture(t, newConfig(t), respond, timeouts)
}

func startFixture(t *testing.T, clusterConfig *config.Config, respond respondFunc, timeouts timeouts) *fixture {
	protocols := new(http.Protocols)
	protocols.SetUnencryptedHTTP2(strings.HasSuffix(t.Name(), "/HTTP2"))
	protocols.SetHTTP1(!protocols.UnencryptedHTTP2())
	f := &fixture{t: t, backend: &fakeBackend{respond: respond}, config: clusterConfig, client: &http.Client{Transport: &http.Transport{Protocols: protocols}}}
	var err error
	f.tokens, err = f.config.LoadTokens()
	requireNoError(t, err)
	f.server = startServer(t, f.config, f.backend, timeouts)
	f.address = f.server.listener.Addr().String()
	t.Cleanup(f.client.CloseIdleConnections)
	return f
}

// runWithBothProtocols selects the protocol of a fixture's client by the name of the test.
func runWithBothProtocols(t *testing.T, test func(*testing.T)) {
	t.Run("HTTP1", test)
	t.Run("HTTP2", test)
}

// TestMain adds a processor for each test that can run at once, because a waiting Loop keeps its own.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(4 * runtime.GOMAXPROCS(0))
	m.Run()
}

func startServer(t testing.TB, clusterConfig *config.Config, backend Backend, timeouts timeouts) *Server {
	scheduler, err := eventloop.NewScheduler(2)
	requireNoError(t, err)
	options := Options{Config: clusterConfig, Backend: backend, Logger: slog.New(slog.DiscardHandler)}
	for range 2 {
		loop, err := scheduler.AddLoop()
		requireNoError(t, err)
		options.Loops = append(options.Loops, loop)
	}
	scheduler.Start()
	t.Cleanup(func() { requireNoError(t, scheduler.Stop()) })
	server, err := newServer(options)
	requireNoError(t, err)
	socket, err := listenTCP("127.0.0.1:0")
	requireNoError(t, err)
	server.timeouts = timeouts
	server.serve(socket, testConnectionLimit)
	t.Cleanup(func() {
		requireNoError(t, server.Shutdown(context.Background()))
		waitUntil(t, "no bytes are reserved", func() bool { return server.bufferedBytes.Load() == 0 })
	})
	return server
}

func waitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[T comparable](t testing.TB, subject string, expected, actual T) {
	t.Helper()
	if expected != actual {
		t.Errorf("%s:\nexpected %v\n     got %v", subject, expected, actual)
	}
}

type reply struct {
	*http.Response
	t    *testing.T
	body string
}

// sendStream sends "METHOD PATH" with the admin token and the key "k". headers has pairs that override those.
func (f *fixture) sendStream(target string, body io.Reader, headers ...string) reply {
	f.t.Helper()
	method, path, _ := strings.Cut(target, " ")
	request, err := http.NewRequestWithContext(f.t.Context(), method, cmp.Or(f.scheme, "http")+"://"+f.address+path, body)
	requireNoError(f.t, err)
	headers = append([]string{"Authorization", "Bearer " + f.tokens.Admin[0], "Idempotency-Key", "k"}, headers...)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	response, err := f.client.Do(request)
	requireNoError(f.t, err)
	content, err := io.ReadAll(response.Body)
	requireNoError(f.t, errors.Join(err, response.Body.Close()))
	return reply{response, f.t, string(content)}
}

func (f *fixture) send(target, body string, headers ...string) reply {
	f.t.Helper()
	return f.sendStream(target, strings.NewReader(body), headers...)
}

func (f *fixture) dial() net.Conn {
	conn, err := net.Dial("tcp", f.address)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// expectResponse checks the status, the content type of a problem, and parts of the body.
func (r reply) expectResponse(statusCode int, parts ...string) reply {
	r.t.Helper()
	isExpected := r.StatusCode == statusCode && (statusCode >= 400) == (r.Header.Get("Content-Type") == problemContentType)
	for _, part := range parts {
		isExpected = isExpected && strings.Contains(r.body, part)
	}
	if !isExpected {
		r.t.Fatalf("%s %s: expected %d with %q, got %d, %v and %.1000s", r.Request.Method, r.Request.URL, statusCode, parts, r.StatusCode, r.Header, r.body)
	}
	return r
}

func (r reply) decodeBody(document any) {
	r.t.Helper()
	requireNoError(r.t, json.Unmarshal([]byte(r.body), document))
}

func (*fakeBackend) IsBusy() bool { return false }

func (*fakeBackend) GetAvoidedMembers(layout.GroupID) layout.MemberSet { return 0 }

func (b *fakeBackend) ProbeHostedReadiness() control.Readiness {
	return control.Readiness{{Group: "order-1"}}
}
