// Package api serves the HTTP API: it authenticates, validates, selects the group of each request, and renders JSON.
// The groups trust every schema.Request that it sends.
//
// Each event loop has a worker, which runs its connections' protocol.Sessions and the short requests. Requests that
// block or take long run in goroutines (background.go). Handlers see only an exchange.
package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/protocol"
	"heathmoor.example/checkoutdb/internal/api/statuspage"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/trace"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

const shutdownPollInterval = 5 * time.Millisecond

// Backend is the rest of the node. All methods are called concurrently.
type Backend interface {
	// Submit starts the calls of submissions without blocking. The gateway of one of Options.Loops routes, batches and resends them.
	Submit(loopIndex int, submissions ...*gateway.Submission)
	// IsShedding is gateway.Gateway.IsShedding.
	IsShedding(loopIndex int, priority admission.Priority, group layout.GroupID, precedingWork admission.Work) bool
	// IsFlooded is gateway.Gateway.IsFlooded. Only that gateway's Loop may call it.
	IsFlooded(loopIndex int, precedingWork admission.Work) bool
	GetStatus() control.Status
	// IsBusy reports whether clients should reach the groups that this node leads through their followers.
	IsBusy() bool
	// GetAvoidedMembers returns the followers that have no room for that. Only a member of group knows any.
	GetAvoidedMembers(group layout.GroupID) layout.MemberSet
	// GetLeader returns a hint. Its term is 0 unless this node is a member that follows, or is, that leader.
	GetLeader(layout.GroupID) (leader layout.NodeID, term uint64)
	// ProbeReadiness tests the path of a checkout. It blocks for up to a second.
	ProbeReadiness() control.Readiness
	// ProbeHostedReadiness does that only for the order groups that the node's own replicas serve.
	ProbeHostedReadiness() control.Readiness
	// CheckQuorumContact returns an error while the node is cut off from the majority of its replica set.
	CheckQuorumContact() error
	// CheckVoting returns nil if all replicas vote and have caught up. It blocks for up to two seconds.
	CheckVoting() error
	GetFaults() control.Faults
	SetFaults(control.Faults) error
	// CreateGroups starts the creation of the node's empty groups, which ends when their status is no longer empty.
	CreateGroups(control.Bootstrap) error
	// GiveUpDisks makes the node's replicas give up the disks of nodes, which the status shows afterwards.
	GiveUpDisks(nodes []layout.NodeID) error
	// WriteMetrics writes Prometheus text, which follows this package's own.
	WriteMetrics(*bytes.Buffer)
}

// Options configures a Server.
type Options struct {
	Config  *config.Config
	Node    layout.NodeID
	Backend Backend
	Logger  *slog.Logger
	// ListenAddress, unless it is empty, is bound instead of the node's api_address.
	ListenAddress string
	// Problems receives the problems of the API. It may be nil.
	Problems *control.ProblemSet
	// Loops serve the connections. They are running.
	Loops []*eventloop.Loop
	// NodeCertificateExpiry is exported as a metric.
	NodeCertificateExpiry time.Time
	// RevokedTokens are those of a topology that Config does not have yet.
	RevokedTokens []string
	// ListGenerations is as in statuspage.Options.
	ListGenerations func() []uint32
	// CoreCount is the number of cores that the node may use.
	CoreCount int
	// IsCPUContended reports whether those cores are saturated. One goroutine calls it. If it is nil, handshakes are never paced.
	IsCPUContended func(now time.Time) bool
	// EnableFaultInjection serves /v1/faults, which is otherwise 404.
	EnableFaultInjection bool
	// CaptureTrace starts Recorder, which can be nil, and stops it at the end of its context.
	Recorder     *trace.Recorder
	CaptureTrace func(context.Context) (*trace.Trace, error)
}

// Server is one node's HTTP API.
type Server struct {
	// isBootstrapped caches a true result of checkBootstrapped.
	isBootstrapped atomic.Bool

	backend Backend
	logger  *slog.Logger
	node    layout.NodeID
	// layout is that of settings, with one pointer less on a checkout's path.
	layout    atomic.Pointer[layout.Layout]
	settings  atomic.Pointer[settings]
	startedAt time.Time
	problems  *control.ProblemSet
	// boundAddress is that of the listener. A reload does not move it.
	boundAddress          string
	nodeCertificateExpiry time.Time
	listGenerations       func() []uint32
	revokedTokens         []string
	recorder              *trace.Recorder
	captureTrace          func(context.Context) (*trace.Trace, error)

	routes   []*route
	unrouted *route
	metrics  metrics.Registry
	// checkoutMetrics are those of the route of single checkouts.
	checkoutMetrics *metrics.Operation
	// bufferedBytes is the sum of all requests' reservations against maxBufferedBytes.
	bufferedBytes atomic.Int64
	// bulkShedUntil counts from startedAt. Until then, large bodies are refused.
	bulkShedUntil atomic.Int64

	listener    *listener
	loops       []*eventloop.Loop
	workers     []*worker
	cpuSlots    cpuSlots
	feedWatcher feedWatcher
	// successors maps a layout.GroupID to its *successorState.
	successors sync.Map
	handshakes handshakeSet
	pacer      handshakePacer
	timeouts   timeouts
	isStopping atomic.Bool
	// stopped is closed when the listener has closed.
	stopped chan struct{}
}

// settings is what Reload replaces.
type settings struct {
	config *config.Config
	// tokens are those of the files, and validTokens omits the revoked ones.
	tokens, validTokens                                        config.Tokens
	adminTokens, storefrontTokens, metricsTokens, eventsTokens [][]byte
	topologyTokens                                             [][]byte
	// serverTLS is nil for plain HTTP.
	serverTLS *tls.Config
	validity  validity
	collector *statuspage.Collector
}

// Listen binds the node's API address and serves in the background.
func Listen(options Options) (*Server, error) {
	s, err := newServer(options)
	if err != nil {
		return nil, err
	}
	socket, err := listenTCP(s.boundAddress)
	if err != nil {
		return nil, fmt.Errorf("listen on the API address %s: %w", s.boundAddress, err)
	}
	s.serve(socket, computeConnectionLimit(rawsocket.GetDescriptorLimit(), len(options.Config.Nodes)))
	return s, nil
}

func newServer(options Options) (*Server, error) {
	s := &Server{
		backend: options.Backend, logger: options.Logger, node: options.Node,
		boundAddress:          options.ListenAddress,
		nodeCertificateExpiry: options.NodeCertificateExpiry, listGenerations: options.ListGenerations, revokedTokens: options.RevokedTokens,
		startedAt: time.Now(), timeouts: defaultTimeouts, stopped: make(chan struct{}),
		problems: cmp.Or(options.Problems, new(control.ProblemSet)), cpuSlots: newCPUSlots(options.CoreCount),
		recorder: options.Recorder, captureTrace: options.CaptureTrace, pacer: handshakePacer{isCPUContended: options.IsCPUContended},
		loops: options.Loops, handshakes: handshakeSet{slots: make(chan struct{}, maxHandshakeCount)},
	}
	if s.logger == nil {
		s.logger = slog.Default()
	}
	s.registerRoutes(options.EnableFaultInjection)
	s.checkoutMetrics = s.routes[slices.IndexFunc(s.routes, func(r *route) bool { return r.isCheckout })].metrics
	return s, s.Reload(options.Config)
}

func (s *Server) serve(socket net.Listener, connectionLimit int) {
	s.listener = &listener{TCPListener: socket.(*net.TCPListener), server: s, limit: connectionLimit, evictionSlots: make(chan struct{}, maxEvictionCount)}
	limits := protocol.Limits{
		MaxHeadSize: computeMaxHeadSize(s.settings.Load().config),
		ReadTimeout: s.timeouts.read, TransferTimeout: s.timeouts.transfer,
	}
	for _, loop := range s.loops {
		w := newWorker(s, loop, limits)
		s.workers = append(s.workers, w)
		loop.Post(func() { loop.AddFlusher(w.flush) })
	}
	go s.monitorCertificate()
	go func() {
		defer close(s.stopped)
		s.listener.acceptConnections()
	}()
}

// Reload applies new tokens, a new API certificate and new node addresses. Open connections stay open.
// Each part is applied even if another fails, and a part that fails keeps its previous value.
func (s *Server) Reload(config *config.Config) error {
	if int(s.node) >= len(config.Nodes) {
		return fmt.Errorf("node index %d is not among the configuration's %d nodes", s.node, len(config.Nodes))
	}
	previous := s.settings.Load()
	loaded := *cmp.Or(previous, new(settings))
	tokens, err := config.ReloadTokens(loaded.tokens)
	if err != nil {
		err = fmt.Errorf("load API tokens: %w", err)
	}
	loaded.config, loaded.tokens = config, tokens
	node := config.Nodes[s.node]
	if previous == nil {
		s.boundAddress = cmp.Or(s.boundAddress, node.APIAddress)
	} else if !config.UsesAPITLS(node) {
		node.APIAddress = s.boundAddress // Plain HTTP must be permitted on the listener's address too.
	}
	if candidate, certificateErr := loadCertificate(config, node, previous); certificateErr == nil {
		loaded.serverTLS, loaded.validity = candidate.serverTLS, candidate.validity
	} else {
		err = errors.Join(err, fmt.Errorf("load API certificate: %w", certificateErr))
	}
	if err != nil && previous == nil {
		return err
	}
	s.storeSettings(&loaded)
	return err
}

// SetConfig is Reload for the nodes of a new live view, and reads no file. Calls of the two must not overlap.
func (s *Server) SetConfig(config *config.Config) {
	loaded := *s.settings.Load()
	loaded.config = config
	s.storeSettings(&loaded)
}

func (s *Server) storeSettings(loaded *settings) {
	s.selectValidTokens(loaded)
	loaded.collector = statuspage.NewCollector(statuspage.Options{
		Config: loaded.config, Node: s.node, AdminTokens: loaded.validTokens.Admin, GetReport: s.getReport, ReadStock: s.readStock, Previous: loaded.collector,
		ListGenerations: s.listGenerations,
	})
	s.settings.Store(loaded)
	s.layout.Store(loaded.config.Layout)
}

// getLayout returns the node's latest layout. A later one has at least the same groups.
func (s *Server) getLayout() *layout.Layout { return s.layout.Load() }

// Shutdown stops accepting connections and requests, and waits for the requests in flight, or for the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.isStopping.Swap(true) {
		return nil
	}
	err := s.listener.Close()
	<-s.stopped
	for ; s.listener.openCount.Load() > 0 && ctx.Err() == nil; time.Sleep(shutdownPollInterval) {
		s.listener.abortHandshakes()
		for _, w := range s.workers {
			w.visitConnections(func(c *connection) { c.checkTimeouts(w.loop.Now(), true) })
		}
	}
	for _, w := range s.workers {
		w.visitConnections((*connection).close)
	}
	return errors.Join(err, ctx.Err())
}
