// Package transport carries messages and streams between nodes over mutual TLS 1.3.
//
// Each pair of nodes shares one lazily dialed connection. A message is delivered at most once, and in order
// unless its connection or route changes. A link whose pings go unanswered is bypassed through a relay and,
// if it appears stalled, replaced.
//
// Peers and their established connections belong to an event loop. Whatever blocks runs in goroutines: dials,
// handshakes, streams and the saving of generations.
package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

const (
	// closeTimeout bounds each phase of Close: the flush, and the wait for the peers to read it.
	closeTimeout = 250 * time.Millisecond
	// never is the deadline of a timer that is not set.
	never time.Duration = math.MaxInt64
)

// Peer describes one machine, and the node with the same index. A node's generation says which machine runs it.
type Peer struct {
	Name, Zone, Address string
	// AddressGeneration is the generation of the certificate to which Address belongs. Handshakes refuse earlier ones.
	AddressGeneration uint32
	// Generation is the node's highest one known at the start. That of Self is the generation of this process.
	Generation layout.Generation
	// Neighbors lists the other members of the node's replica set. They are the relay candidates.
	Neighbors []layout.NodeID
}

// Options configures a Transport.
type Options struct {
	Loop *eventloop.Loop
	// Fingerprint must be the same on all nodes.
	Fingerprint layout.Fingerprint
	// SupportedVersions defaults to version.Supported. ActiveVersion is the stored one, or 0.
	SupportedVersions version.Range
	ActiveVersion     version.Version
	Self              layout.NodeID
	// ListenAddress, unless it is empty, is bound instead of this machine's Address.
	ListenAddress string
	// Peers is indexed by NodeID and includes Self.
	Peers []Peer
	// Certificate has the machine's name as its CommonName and its generation as its subject's serialNumber.
	// It is signed by Authority.
	Certificate tls.Certificate
	Authority   *x509.CertPool
	// ZoneRoundTrip is added to each round trip between two zones, to emulate distance. It must be the same on all
	// nodes. Streams are not delayed.
	ZoneRoundTrip time.Duration
	Logger        *slog.Logger
	// Deliver receives the messages of one read, in Loop. It may retain the payloads, but not the slice.
	Deliver func([]message.Message)
	// OnPeerDown is called in Loop, once per outage, on evidence that a peer's process is gone: EOF, a reset or a
	// refused connection.
	OnPeerDown func(layout.NodeID)
	// HandleStream runs on its own goroutine and must close stream. Close closes stream but does not wait for it.
	HandleStream func(from layout.NodeID, stream io.ReadWriteCloser)
	// SaveGenerations must make generations durable for the Peers of the next start. Calls are outside
	// Loop and do not overlap. It may be nil on a node that has no replicas.
	SaveGenerations func(generations layout.Generations) error
	// OnReplaced is called when Self has a later generation. From then on the transport carries nothing. It must not block.
	OnReplaced func(cause error)
}

// Transport is one node's endpoint. Send must be called in its Loop. Close, OpenStream, RaiseGenerations, UpdatePeers and
// ActivateVersion block, so no Loop may call them. Any goroutine may call the other methods.
type Transport struct {
	options Options
	self    machine
	// incarnation distinguishes this process from earlier ones with the same NodeID.
	incarnation uint64
	epoch       time.Time
	listener    net.Listener

	// These fields belong to the Loop.
	peers []*peer
	// connections includes the retired ones.
	connections map[*connection]struct{}
	monitor     monitor
	emulator    emulator
	// frames and messages are the scratch space of one read.
	frames   []frame
	messages []message.Message
	// isClosing refuses new messages, and isClosed also new connections and goroutines.
	isClosing, isClosed bool

	// These fields are shared with goroutines.
	ctx             context.Context
	cancel          context.CancelFunc
	closeOnce       sync.Once
	goroutines      sync.WaitGroup
	counters        counters
	refusals        refusalTable
	unauthenticated socketList
	faults          atomic.Pointer[Faults]
	directory       atomic.Pointer[directory]
	versionGate     version.Gate
	generations     atomic.Pointer[generationTable]
	// generationMutex serializes the writers of generations.
	generationMutex sync.Mutex
}

// Listen starts a transport on ListenAddress or its own Address. It binds that address's host if the host is an IP
// literal or localhost, and all interfaces otherwise. The Loop may start later.
func Listen(options Options) (*Transport, error) {
	if err := validateOptions(&options); err != nil {
		return nil, err
	}
	self, _ := directory(options.Peers).findMachine(options.Self, options.Peers[options.Self].Generation)
	address := cmp.Or(options.ListenAddress, self.Address)
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, fmt.Errorf("transport: invalid peer address %q: %w", address, err)
	}
	if host != "localhost" && net.ParseIP(host) == nil {
		host = ""
	}
	config := net.ListenConfig{KeepAlive: -1}
	config.SetMultipathTCP(false)
	listener, err := config.Listen(context.Background(), "tcp", net.JoinHostPort(host, port))
	if err != nil {
		return nil, fmt.Errorf("transport: %w", err)
	}
	return startTransport(options, listener), nil
}

func validateOptions(options *Options) error {
	if int(options.Self) >= len(options.Peers) {
		return fmt.Errorf("transport: Self is %d, but Peers has %d entries", options.Self, len(options.Peers))
	}
	if options.Loop == nil || options.Deliver == nil || options.Authority == nil || len(options.Certificate.Certificate) == 0 {
		return errors.New("transport: Loop, Deliver, Authority and Certificate are required")
	}
	for _, description := range options.Peers {
		for _, neighbor := range description.Neighbors {
			if int(neighbor) >= len(options.Peers) {
				return fmt.Errorf("transport: peer %q has neighbor %d, but Peers has %d entries",
					description.Name, neighbor, len(options.Peers))
			}
		}
	}
	return nil
}

func startTransport(options Options, listener net.Listener) *Transport {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	options.SupportedVersions = cmp.Or(options.SupportedVersions, version.Supported)
	t := &Transport{
		options:     options,
		self:        machine{options.Self, options.Peers[options.Self].Generation},
		incarnation: rand.Uint64(),
		epoch:       time.Now().Add(-time.Hour),
		listener:    listener,
		connections: map[*connection]struct{}{},
		refusals:    refusalTable{byNode: map[layout.NodeID]refusal{}},
	}
	t.emulator.initialize(t)
	t.faults.Store(&Faults{})
	generations := make(layout.Generations, len(options.Peers))
	for id, description := range options.Peers {
		generations[id] = description.Generation
	}
	t.generations.Store(newGenerationTable(generations))
	t.setDirectory(options.Peers)
	t.versionGate.Activate(options.ActiveVersion)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	options.Loop.Post(func() { options.Loop.AddFlusher(t.runTimers) })
	t.goroutines.Go(t.acceptConnections)
	return t
}

// readClock returns monotonic time. The epoch is an hour before the start, so a zero timestamp has always expired.
func (t *Transport) readClock() time.Duration { return time.Since(t.epoch) }

func (t *Transport) runTimers(stepTime time.Time) time.Time {
	now := stepTime.Sub(t.epoch)
	releaseTime := t.emulator.releaseDueTraffic(now)
	return t.epoch.Add(min(releaseTime, t.monitorLinks(now)))
}

// scheduleTimers makes runTimers run no later than deadline.
func (t *Transport) scheduleTimers(deadline time.Duration) {
	t.options.Loop.ScheduleWake(t.epoch.Add(deadline))
}

// Close briefly flushes queued messages and closes all connections, which the peers report through OnPeerDown.
// Deliver and OnPeerDown are not called after it returns. The Loop must be running.
func (t *Transport) Close() (err error) {
	t.closeOnce.Do(func() {
		loop := t.options.Loop
		loop.Call(func() { t.isClosing = true })
		err = t.listener.Close()
		t.waitUntil(func() bool { return !slices.ContainsFunc(t.peers, (*peer).hasPendingOutput) })
		// Closing a socket that has unread input sends a reset, which can discard the flushed output.
		loop.Call(func() {
			t.isClosed = true
			for c := range t.connections {
				c.conn.CloseWrite()
			}
		})
		t.cancel()
		t.waitUntil(func() bool { return len(t.connections) == 0 })
		loop.Call(func() {
			for c := range t.connections {
				c.close()
			}
		})
		t.goroutines.Wait()
	})
	return err
}

// waitUntil evaluates condition in the Loop until it holds, for at most closeTimeout.
func (t *Transport) waitUntil(condition func() bool) {
	for start := time.Now(); time.Since(start) < closeTimeout; time.Sleep(time.Millisecond) {
		isMet := true
		t.options.Loop.Call(func() { isMet = condition() })
		if isMet {
			return
		}
	}
}

// startGoroutine runs function on a goroutine that Close waits for, unless the transport is closed. Only the Loop calls it.
func (t *Transport) startGoroutine(function func()) {
	if !t.isClosed {
		t.goroutines.Go(function)
	}
}
