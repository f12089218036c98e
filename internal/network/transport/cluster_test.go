package transport

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"fmt"
	"io"
	"math/big"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCondition(t testing.TB, description string, condition func() bool) {
	t.Helper()
	for start := time.Now(); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Since(start) > 30*time.Second {
			t.Fatalf("timeout waiting until %s", description)
		}
	}
}

// createCertificate returns a self-signed authority if issuer is nil. Every certificate has expired, so all tests
// verify that the wall clock is ignored.
func createCertificate(t testing.TB, subject pkix.Name, issuer *tls.Certificate) tls.Certificate {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	requireNoError(t, err)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: subject,
		NotBefore: time.Unix(1e9, 0), NotAfter: time.Unix(1e9+3600, 0),
		IsCA: issuer == nil, BasicConstraintsValid: true,
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, publicKey, issuer.PrivateKey)
	requireNoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	requireNoError(t, err)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: privateKey, Leaf: leaf}
}

type testNode struct {
	*Transport
	options   Options
	authority *tls.Certificate
	scheduler *eventloop.Scheduler
	listener  net.Listener
	downCount atomic.Int64
	mutex     sync.Mutex
	received  []message.Message
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// createNodes configures one replica set with a node for each letter of zones, without starting it.
func createNodes(t testing.TB, zones string) ([]*testNode, *tls.Certificate) {
	authority := createCertificate(t, pkix.Name{CommonName: "authority"}, nil)
	pool := x509.NewCertPool()
	pool.AddCert(authority.Leaf)
	peers := make([]Peer, len(zones))
	nodes := make([]*testNode, len(zones))
	for i := range nodes {
		node := &testNode{authority: &authority, listener: listenOnLoopback(t)}
		peers[i] = Peer{Name: fmt.Sprint("node", i), Zone: zones[i : i+1], Address: node.listener.Addr().String()}
		for neighbor := range nodes {
			if neighbor != i {
				peers[i].Neighbors = append(peers[i].Neighbors, layout.NodeID(neighbor))
			}
		}
		node.options = Options{
			Fingerprint: layout.Fingerprint{"cluster_id": "test", "hash_seed": "1"}, Self: layout.NodeID(i), Peers: peers,
			Certificate: createCertificate(t, pkix.Name{CommonName: peers[i].Name}, &authority), Authority: pool,
			Deliver:    node.recordMessages,
			OnPeerDown: func(layout.NodeID) { node.downCount.Add(1) },
			// The handler writes the origin and then echoes.
			HandleStream: func(from layout.NodeID, stream io.ReadWriteCloser) {
				_, _ = stream.Write([]byte{byte(from)})
				_, _ = io.Copy(stream, stream)
				_ = stream.Close()
			},
		}
		nodes[i] = node
	}
	return nodes, &authority
}

func startNodes(t testing.TB, nodes ...*testNode) {
	for _, node := range nodes {
		scheduler, err := eventloop.NewScheduler(1)
		requireNoError(t, err)
		node.options.Loop = scheduler.GetPrimaryLoop()
		started := startTransport(node.options, node.listener)
		node.Transport, node.scheduler = started, scheduler
		scheduler.Start()
		t.Cleanup(func() { _, _ = started.Close(), scheduler.Stop() })
	}
}

// TestMain provides a processor for each node's Loop, which keeps it while it waits.
func TestMain(m *testing.M) {
	runtime.GOMAXPROCS(max(runtime.GOMAXPROCS(0), 16))
	os.Exit(m.Run())
}

func (n *testNode) sendMessages(messages []message.Message) {
	n.options.Loop.Call(func() { n.Send(messages) })
}

func (n *testNode) cutLinks(dropTo, dropFrom []layout.NodeID) {
	faults := Faults{DropTo: map[layout.NodeID]bool{}, DropFrom: map[layout.NodeID]bool{}}
	for _, id := range dropTo {
		faults.DropTo[id] = true
	}
	for _, id := range dropFrom {
		faults.DropFrom[id] = true
	}
	n.SetFaults(faults)
}

func (n *testNode) getRelay(to layout.NodeID) (relay *peer) {
	n.options.Loop.Call(func() { relay = n.peers[to].relay })
	return relay
}

func (n *testNode) retireConnections() {
	n.options.Loop.Call(func() { n.retireIdleConnections(n.readClock() + 2*idleTimeout) })
}

func startCluster(t testing.TB, zones string) []*testNode {
	nodes, _ := createNodes(t, zones)
	startNodes(t, nodes...)
	return nodes
}

func (n *testNode) recordMessages(messages []message.Message) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.received = append(n.received, messages...)
}

func (n *testNode) getReceived() []message.Message {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.received
}

func (n *testNode) newMessage(to *testNode, payload []byte) message.Message {
	return message.Message{
		From:    message.Address{Node: n.options.Self, Port: 3},
		To:      message.Address{Node: to.options.Self, Port: 7},
		Payload: payload,
	}
}

var lastSequence atomic.Uint64

// sendSequence sends a message that starts with a unique, increasing number, and returns the number.
func (n *testNode) sendSequence(to *testNode, size int) uint64 {
	sequence, payload := lastSequence.Add(1), make([]byte, size)
	binary.LittleEndian.PutUint64(payload, sequence)
	n.sendMessages([]message.Message{n.newMessage(to, payload)})
	return sequence
}

// sendUntilDelivered sends repeatedly until one of these messages arrives.
func sendUntilDelivered(t testing.TB, from, to *testNode) {
	t.Helper()
	first := from.sendSequence(to, 8)
	requireCondition(t, "a message is delivered", func() bool {
		for _, m := range to.getReceived() {
			if m.From.Node == from.options.Self && binary.LittleEndian.Uint64(m.Payload) >= first {
				return true
			}
		}
		from.sendSequence(to, 8)
		return false
	})
}

func requireNoDuplicatesOrFailures(t testing.TB, nodes ...*testNode) {
	t.Helper()
	for _, node := range nodes {
		seen := map[uint64]bool{}
		for _, m := range node.getReceived() {
			sequence := binary.LittleEndian.Uint64(m.Payload)
			if seen[sequence] {
				t.Fatalf("node %d received message %d twice", node.options.Self, sequence)
			}
			seen[sequence] = true
		}
		if count := node.downCount.Load(); count != 0 {
			t.Fatalf("node %d called OnPeerDown %d times, expected 0", node.options.Self, count)
		}
	}
}

func requireReceivedCount(t testing.TB, node *testNode, expected int) {
	t.Helper()
	requireCondition(t, fmt.Sprintf("node %d has received %d messages", node.options.Self, expected),
		func() bool { return len(node.getReceived()) == expected })
}
