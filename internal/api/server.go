// Package api serves the HTTP API: it authenticates, validates, selects the group of each request, and renders JSON.
// The groups trust every schema.Request that it sends.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"heathmoor.example/checkoutdb/internal/api/metrics"
	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/api/statuspage"
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/network/poller"
	"heathmoor.example/checkoutdb/internal/network/rawsocket"
)

const shutdownPollInterval = 5 * time.Millisecond

// Backend is the rest of the node. All methods are called concurrently.
type Backend interface {
	// Submit starts the calls of submissions without blocking. It routes, batches and resends.
	Submit(submissions ...*gateway.Submission)
	// IsOverloaded reports whether a new write would be shed. It precedes the parsing of every write.
	IsOverloaded() bool
	// GetMinPause returns the least time between two polls for requests, which is 0 unless the node lacks CPU.
	GetMinPause() time.Duration
	GetStatus() control.Status
	// GetLeader returns a hint. Its term is 0 unless this node is a member that follows, or is, that leader.
	GetLeader(layout.GroupID) (leader layout.NodeID, term uint64)
	// CheckReady returns an error while the node cannot reach the quorums that a checkout needs.
	CheckReady() error
	GetFaults() control.Faults
	SetFaults(control.Faults) error
	// TrustDisk ends a replica's wait for disk verification.
	TrustDisk(groupName string) error
	// WriteMetrics writes Prometheus text, which follows this package's own.
	WriteMetrics(io.Writer)
}

// Options configures a Server.
type Options struct {
	Config  *config.Config
	Node    layout.NodeID
	Backend Backend
	Logger  *slog.Logger
	// Problems receives the problems of the API. It may be nil.
	Problems *control.ProblemSet
	// CoreCount is the number of cores that the node may use.
	CoreCount int
	// EnableFaultInjection serves /v1/faults, which is otherwise 404.
	EnableFaultInjection bool
}

// Server is one node's HTTP API.
type Server struct {
	backend   Backend
	logger    *slog.Logger
	node      layout.NodeID
	layout    *layout.Layout
	settings  atomic.Pointer[settings]
	startedAt time.Time
	problems  *control.ProblemSet

	routes   []route
	unrouted route
	metrics  metrics.Registry
	// bufferedBytes is the sum of all requests' reservations against maxBufferedBytes.
	bufferedBytes atomic.Int64

	listener   *listener
	queue      *workQueue
	httpServer *fasthttp.Server
	timeouts   timeouts
	isStopping atomic.Bool
	// stopped is closed when the listener has closed.
	stopped chan struct{}
}

// settings is what Reload replaces.
type settings struct {
	config                                       *config.Config
	adminTokens, storefrontTokens, metricsTokens [][]byte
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
	address := options.Config.Nodes[options.Node].APIAddress
	socket, err := listenTCP(address)
	if err != nil {
		return nil, fmt.Errorf("listen on api_address %s: %w", address, err)
	}
	return s, s.serve(socket, computeConnectionLimit(rawsocket.GetDescriptorLimit(), len(options.Config.Nodes)))
}

func newServer(options Options) (*Server, error) {
	s := &Server{
		backend: options.Backend, logger: options.Logger, node: options.Node, layout: options.Config.Layout,
		startedAt: time.Now(), timeouts: defaultTimeouts, stopped: make(chan struct{}),
		problems: cmp.Or(options.Problems, new(control.ProblemSet)),
	}
	if s.logger == nil {
		s.logger = slog.Default()
	}
	s.queue = &workQueue{server: s, maxWorkerCount: max(1, options.CoreCount/2)}
	s.registerRoutes(options.EnableFaultInjection)
	return s, s.Reload(options.Config)
}

func (s *Server) serve(socket *poller.Listener, connectionLimit int) error {
	p, err := poller.New()
	if err != nil {
		return errors.Join(err, socket.Close())
	}
	s.listener = &listener{Listener: socket, server: s, poller: p, limit: connectionLimit}
	s.httpServer = &fasthttp.Server{
		Handler:      s.handleRequest,
		ErrorHandler: s.handleProtocolError,
		ConnState:    s.observeState,
		Logger:       debugLogger{s.logger},
		WriteTimeout: s.timeouts.transfer,
		// The header limit. An event cursor grows with the number of order groups.
		ReadBufferSize: 8<<10 + 16*len(s.layout.ListGroups(layout.Order)),
		// The handler reads the body, after authentication and against the endpoint's limit.
		StreamRequestBody:            true,
		DisablePreParseMultipartForm: true,
		NoDefaultServerHeader:        true,
		// Parse errors must not quote the headers, which have the token.
		SecureErrorLogMessage: true,
	}
	go s.queue.pollConnections(p)
	go s.monitorCertificate()
	go func() {
		defer close(s.stopped)
		s.listener.acceptConnections()
	}()
	go func() {
		for ticks := time.Tick(s.timeouts.idle / 10); ; {
			select {
			case now := <-ticks:
				s.listener.closeIdleConnections(now.Add(-s.timeouts.idle))
			case <-s.stopped:
				return
			}
		}
	}()
	return nil
}

// Reload applies new tokens, a new API certificate and new node addresses. Open connections stay open.
// After an error, the previous settings remain.
func (s *Server) Reload(config *config.Config) error {
	if int(s.node) >= len(config.Nodes) {
		return fmt.Errorf("node index %d is not among the configuration's %d nodes", s.node, len(config.Nodes))
	}
	tokens, err := config.LoadTokens()
	if err != nil {
		return fmt.Errorf("load API tokens: %w", err)
	}
	serverTLS, err := config.LoadAPIServerTLS(config.Nodes[s.node])
	if err != nil {
		return fmt.Errorf("load API certificate: %w", err)
	}
	loaded := &settings{
		config: config, serverTLS: serverTLS,
		adminTokens: convertTokens(tokens.Admin), storefrontTokens: convertTokens(tokens.Storefront), metricsTokens: convertTokens(tokens.Metrics),
		collector: statuspage.NewCollector(statuspage.Options{
			Config: config, Node: s.node, AdminTokens: tokens.Admin, GetReport: s.getReport, ReadStock: s.readStock,
		}),
	}
	if serverTLS != nil {
		loaded.validity, err = getValidity(serverTLS)
		if err != nil {
			return fmt.Errorf("load API certificate: %w", err)
		}
	}
	if err := loaded.checkReplacement(s.settings.Load(), time.Now()); err != nil {
		return err
	}
	s.settings.Store(loaded)
	return nil
}

// Shutdown stops accepting connections and waits for the requests in flight, or for the end of ctx.
func (s *Server) Shutdown(ctx context.Context) error {
	if s.isStopping.Swap(true) {
		return nil
	}
	err := s.listener.Close()
	<-s.stopped
	for ; s.listener.openCount.Load() > 0 && ctx.Err() == nil; time.Sleep(shutdownPollInterval) {
		s.listener.closeIdleConnections(time.Now())
	}
	for _, socket := range s.listener.poller.ListSockets() {
		socket.Owner.(*connection).release()
	}
	return errors.Join(err, ctx.Err(), s.listener.poller.Close())
}

// handleProtocolError answers a request that is not valid HTTP. The connection closes afterwards.
func (s *Server) handleProtocolError(ctx *fasthttp.RequestCtx, err error) {
	outcome, detail := render.Outcome(schema.InvalidRequest), "the request line or headers are not valid HTTP/1.1"
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		outcome, detail = render.RequestTooLarge, fmt.Sprintf("the request line and headers exceed %d bytes", s.httpServer.ReadBufferSize)
	}
	if isTimeout(err) {
		outcome, detail = render.RequestTimeout, ""
	} else {
		ctx.Conn().(*connection).hasUnreadInput = true
	}
	s.unrouted.metrics.Outcomes[outcome].Add(1)
	ctx.SetStatusCode(outcome.GetStatusCode())
	ctx.SetContentType(problemContentType)
	ctx.SetBody(render.AppendProblem(nil, outcome, detail))
}

// debugLogger keeps fasthttp's reports of clients' errors out of the default log, which clients could flood.
type debugLogger struct{ logger *slog.Logger }

func (l debugLogger) Printf(format string, arguments ...any) {
	l.logger.Debug("HTTP connection failed", "error", fmt.Sprintf(format, arguments...))
}
