// Package transport carries messages and streams between nodes over mutual TLS 1.3.
//
// Each pair of nodes shares one lazily dialed connection. A message is delivered at most once, and in order
// unless its connection or route changes. A link whose pings go unanswered is bypassed through a relay and,
// if it appears stalled, replaced.
package transport

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// closeTimeout bounds each phase of Close: the flush, and the wait for the peers to read it.
const closeTimeout = 250 * time.Millisecond

// Peer describes one node of the cluster.
type Peer struct {
	Name, Zone, Address string
	// Generation is the highest one known at the start. That of Self is the generation of this process.
	Generation uint32
	// AddressGeneration is the generation to which Address belongs.
	AddressGeneration uint32
	// Neighbors lists the other members of the node's replica set. They are the relay candidates.
	Neighbors []layout.NodeID
}

// Options configures a Transport.
type Options struct {
	// Fingerprint must be the same on all nodes.
	Fingerprint layout.Fingerprint
	Self        layout.NodeID
	// Peers is indexed by NodeID and includes Self.
	Peers []Peer
	// Certificate has the node's name as its CommonName and its generation as its subject's serialNumber.
	// It is signed by Authority.
	Certificate tls.Certificate
	Authority   *x509.CertPool
	// ZoneDelay is added to each message sent to another zone, to emulate distance. Streams are not delayed.
	ZoneDelay time.Duration
	Logger    *slog.Logger
	// Deliver receives the messages of one read, on a reader goroutine. It must not block or retain the
	// slice; it may retain the payloads.
	Deliver func([]message.Message)
	// OnPeerDown is called once per outage on evidence that a peer's process is gone: EOF, a reset or a refused
	// connection. It must not block.
	OnPeerDown func(layout.NodeID)
	// HandleStream runs on its own goroutine and must close stream. Close closes stream but does not wait for it.
	HandleStream func(from layout.NodeID, stream io.ReadWriteCloser)
	// SaveGenerations must make generations, indexed by NodeID, durable for the Peers of the next start. Calls do not
	// overlap. It may be nil on a node that has no replicas.
	SaveGenerations func(generations []uint32) error
	// OnReplaced is called when Self has a later generation. From then on the transport carries nothing. It must not block.
	OnReplaced func(cause error)
}

// Transport is one node's endpoint. Its methods are safe for concurrent use.
type Transport struct {
	options Options
	// incarnation distinguishes this process from earlier ones with the same NodeID.
	incarnation uint64
	epoch       time.Time
	peers       []*peer
	listener    net.Listener
	delayQueue  *delayQueue // nil without ZoneDelay
	monitor     monitor
	counters    counters
	ctx         context.Context
	cancel      context.CancelFunc
	closing     atomic.Bool
	closeOnce   sync.Once
	goroutines  sync.WaitGroup

	self     machine
	refusals refusalTable
	// generationMutex serializes the writers of generations.
	generations     atomic.Pointer[generationTable]
	generationMutex sync.Mutex

	mutex           sync.Mutex
	sockets         map[*socket]struct{} // nil once closed
	unauthenticated []*socket            // oldest first
}

// Listen starts a transport on the port of its own Address. It binds that address's host if the host is an IP
// literal or localhost, and all interfaces otherwise.
func Listen(options Options) (*Transport, error) {
	if err := validateOptions(&options); err != nil {
		return nil, err
	}
	address := options.Peers[options.Self].Address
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
	return startTransport(options, listener)
}

func validateOptions(options *Options) error {
	if int(options.Self) >= len(options.Peers) {
		return fmt.Errorf("transport: Self is %d, but Peers has %d entries", options.Self, len(options.Peers))
	}
	if options.Deliver == nil || options.Authority == nil || len(options.Certificate.Certificate) == 0 {
		return errors.New("transport: Deliver, Authority and Certificate are required")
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

func startTransport(options Options, listener net.Listener) (*Transport, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	t := &Transport{
		options:     options,
		incarnation: rand.Uint64(),
		epoch:       time.Now().Add(-time.Hour),
		listener:    listener,
		monitor:     monitor{wake: make(chan struct{}, 1)},
		refusals:    refusalTable{byNode: map[layout.NodeID]refusal{}},
		sockets:     map[*socket]struct{}{},
	}
	generations := make([]uint32, len(options.Peers))
	for id, description := range options.Peers {
		t.peers = append(t.peers, newPeer(t, layout.NodeID(id)))
		generations[id] = description.Generation
	}
	t.self = machine{options.Self, generations[options.Self]}
	t.generations.Store(newGenerationTable(generations))
	if options.ZoneDelay > 0 {
		timer, err := newPreciseTimer()
		if err != nil {
			return nil, errors.Join(fmt.Errorf("transport: create the ZoneDelay timer: %w", err), listener.Close())
		}
		t.delayQueue = &delayQueue{transport: t, timer: timer}
		t.goroutines.Go(t.delayQueue.run)
	}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	t.goroutines.Go(t.runMonitor)
	return t, nil
}

// readClock returns monotonic time. The epoch is an hour before the start, so a zero timestamp has always expired.
func (t *Transport) readClock() time.Duration { return time.Since(t.epoch) }

// SetFaults replaces the injected faults: direct traffic to dropTo and from dropFrom is silently discarded, as on
// a cut link. Relays still apply.
func (t *Transport) SetFaults(dropTo, dropFrom []layout.NodeID) {
	for _, p := range t.peers {
		p.dropTo.Store(slices.Contains(dropTo, p.id))
		p.dropFrom.Store(slices.Contains(dropFrom, p.id))
	}
}

// UpdateAddresses sets the peers' addresses and the generations to which they belong, both indexed by NodeID, and
// reconnects to those that changed.
func (t *Transport) UpdateAddresses(addresses []string, generations []uint32) {
	for id, address := range addresses[:min(len(addresses), len(t.peers))] {
		t.peers[id].setAddress(address, generations[id])
	}
}

// Close briefly flushes queued messages and closes all connections, which the peers report through OnPeerDown.
// Deliver and OnPeerDown are not called after it returns.
func (t *Transport) Close() (err error) {
	t.closeOnce.Do(func() {
		t.closing.Store(true)
		err = t.listener.Close()
		waitUntil(closeTimeout+t.options.ZoneDelay, t.isFlushed)
		t.cancel()
		// Closing a socket that has unread input sends a reset, which can discard the flushed output.
		for _, p := range t.peers {
			p.closeWrite()
		}
		waitUntil(closeTimeout, func() bool { return t.counters.connections.Load() == 0 })

		t.mutex.Lock()
		sockets := t.sockets
		t.sockets = nil
		t.mutex.Unlock()
		for s := range sockets {
			_ = s.Close()
		}
		if t.delayQueue != nil {
			t.delayQueue.timer.close()
		}
		t.goroutines.Wait()
	})
	return err
}

func (t *Transport) isFlushed() bool {
	if t.delayQueue != nil && t.delayQueue.byteCount.Load() > 0 {
		return false
	}
	return !slices.ContainsFunc(t.peers, (*peer).hasPendingOutput)
}

func waitUntil(timeout time.Duration, condition func() bool) {
	for start := time.Now(); !condition() && time.Since(start) < timeout; {
		time.Sleep(time.Millisecond)
	}
}

// startGoroutine runs function on a goroutine that Close waits for. It does nothing once the transport is closed.
func (t *Transport) startGoroutine(function func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sockets != nil {
		t.goroutines.Go(function)
	}
}
