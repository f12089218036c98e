package transport

import (
	"bytes"
	"context"
	"crypto/x509/pkix"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// observationDuration is how long a node is watched for a message that it must not receive.
const observationDuration = 300 * time.Millisecond

// createReplacement returns generation 1 of old's node, on another port.
func createReplacement(t *testing.T, old *testNode) *testNode {
	replacement := &testNode{options: old.options, listener: listenOnLoopback(t)}
	options := &replacement.options
	options.Peers, options.Deliver, options.OnPeerDown, options.OnReplaced = slices.Clone(options.Peers), replacement.recordMessages, nil, nil
	options.Peers[options.Self].Generation, options.Peers[options.Self].Address = 1, replacement.listener.Addr().String()
	options.Certificate = createCertificate(t, pkix.Name{CommonName: options.Peers[options.Self].Name, SerialNumber: "1"}, old.authority)
	return replacement
}

// requireNoDelivery sends repeatedly, and fails if one of these messages arrives.
func requireNoDelivery(t *testing.T, from, to *testNode) {
	t.Helper()
	marker := from.newMessage(to, []byte("must not arrive"))
	for start := time.Now(); time.Since(start) < observationDuration; time.Sleep(2 * time.Millisecond) {
		from.sendMessages([]message.Message{marker})
	}
	if slices.ContainsFunc(to.getReceived(), func(m message.Message) bool { return slices.Equal(m.Payload, marker.Payload) }) {
		t.Fatalf("node %d received a message from node %d", to.options.Self, from.options.Self)
	}
}

func TestOpenConnectionCarriesNothingAfterReplacement(t *testing.T) {
	for _, direction := range []string{"from the old process", "to the old process"} {
		t.Run(direction, func(t *testing.T) {
			nodes, _ := createNodes(t, "aa")
			old, other := nodes[0], nodes[1]
			var isReplaced atomic.Bool
			old.options.OnReplaced = func(error) { isReplaced.Store(true) }
			startNodes(t, nodes...)
			sendUntilDelivered(t, old, other)
			requireNoError(t, other.RaiseGenerations(layout.Generations{1, 0}))
			if direction == "from the old process" {
				requireNoDelivery(t, old, other)
			} else {
				requireNoDelivery(t, other, old)
			}
			requireCondition(t, "the old process learns of its replacement", func() bool {
				old.sendSequence(other, 8)
				return isReplaced.Load()
			})
		})
	}
}

func TestReplacedProcessDoesNotDisplaceItsReplacement(t *testing.T) {
	nodes, _ := createNodes(t, "aa")
	old, other, replacement := nodes[0], nodes[1], createReplacement(t, nodes[0])
	startNodes(t, old, other, replacement)
	sendUntilDelivered(t, replacement, other)
	requireNoDelivery(t, old, other)
	sendUntilDelivered(t, other, replacement)
	if count := other.GetStatistics().Handshakes; count != 1 {
		t.Fatalf("the peer established %d connections, expected 1", count)
	}
}

func TestReplacedKeyCannotClaimLaterGeneration(t *testing.T) {
	for _, claimedGeneration := range []layout.Generation{1, 2} {
		nodes, _ := createNodes(t, "aa")
		old, other, replacement := nodes[0], nodes[1], createReplacement(t, nodes[0])
		old.options.Peers = slices.Clone(old.options.Peers)
		old.options.Peers[0].Generation = claimedGeneration
		startNodes(t, old, other, replacement)
		requireNoError(t, other.RaiseGenerations(layout.Generations{1, 0}))
		requireNoDelivery(t, old, other)
		if _, err := old.OpenStream(t.Context(), 1); err == nil {
			t.Fatalf("the certificate of generation 0 opened a stream as generation %d", claimedGeneration)
		}
		sendUntilDelivered(t, replacement, other)
	}
}

func TestGenerationsAreSavedBeforeLaterMessagesAreDelivered(t *testing.T) {
	for _, route := range []string{"new connection", "open connection", "relay"} {
		t.Run(route, func(t *testing.T) {
			nodes, _ := createNodes(t, "abca")
			sender, receiver := nodes[0], nodes[1]
			var canSave, isSaved atomic.Bool
			receiver.options.SaveGenerations = func(generations layout.Generations) error {
				if !canSave.Load() {
					return syscall.ENOSPC
				}
				isSaved.Store(slices.Equal(generations, layout.Generations{0, 0, 0, 7}))
				return nil
			}
			startNodes(t, nodes[:3]...)
			if route != "new connection" {
				sendUntilDelivered(t, sender, receiver)
			}
			if route == "relay" {
				sender.cutLinks([]layout.NodeID{1}, []layout.NodeID{1})
				receiver.cutLinks([]layout.NodeID{0}, []layout.NodeID{0})
				sendUntilDelivered(t, sender, receiver)
			}
			requireNoError(t, sender.RaiseGenerations(layout.Generations{0, 0, 0, 7}))
			requireNoDelivery(t, sender, receiver)
			canSave.Store(true)
			sendUntilDelivered(t, sender, receiver)
			if !isSaved.Load() {
				t.Fatal("a message was delivered before the generations were saved")
			}
		})
	}
}

func TestUninformedRelayCarriesNothingFromReplacedProcess(t *testing.T) {
	nodes, _ := createNodes(t, "abc")
	old, receiver, relay := nodes[0], nodes[1], nodes[2]
	var streamCount atomic.Int64
	receiver.options.HandleStream = func(layout.NodeID, io.ReadWriteCloser) { streamCount.Add(1) }
	startNodes(t, nodes...)
	sendUntilDelivered(t, relay, receiver)
	sendUntilDelivered(t, old, relay)
	// The receiver discards its output, so no announcement reaches the relay.
	receiver.cutLinks([]layout.NodeID{0, 2}, nil)
	requireNoError(t, receiver.RaiseGenerations(layout.Generations{1, 0, 0}))
	receivedCount := len(receiver.getReceived())
	old.options.Loop.Call(func() {
		old.peers[2].sendFrame(frame{Message: old.newMessage(receiver, []byte("replaced"))}, old.readClock())
	})
	requireCondition(t, "the receiver drops the relayed message", func() bool { return receiver.GetStatistics().MessagesDropped > 0 })
	if slices.ContainsFunc(receiver.getReceived()[receivedCount:], func(m message.Message) bool { return m.From.Node == 0 }) {
		t.Fatal("the relayed message was delivered")
	}

	receiver.cutLinks(nil, nil)
	if opened, err := old.dialStream(t.Context(), 2, hello{IsStream: true, Destination: 1}); err == nil {
		_, _ = io.ReadAll(opened) // The relay closes the stream.
	}
	if count := streamCount.Load(); count != 0 {
		t.Fatalf("the receiver handled %d relayed streams, expected 0", count)
	}
}

func TestRelayInformedBetweenHandshakesOpensNoStreamOfReplacedProcess(t *testing.T) {
	nodes := startCluster(t, "abc")
	old, relay := nodes[0], nodes[2]
	_, err := relay.dialRelayedStream(old.self, 1)
	requireNoError(t, err)
	requireNoError(t, relay.RaiseGenerations(layout.Generations{1, 0, 0}))
	if _, err := relay.dialRelayedStream(old.self, 1); err == nil {
		t.Fatal("the receiver accepted a stream from generation 0, expected a rejection")
	}
}

func TestOpenStreamFailsAfterReplacement(t *testing.T) {
	nodes := startCluster(t, "aaa")
	opened, err := nodes[0].OpenStream(t.Context(), 1)
	requireNoError(t, err)
	requireNoError(t, nodes[0].RaiseGenerations(layout.Generations{0, 0, 1}))
	_, writeErr := opened.Write([]byte{1})
	_, readErr := opened.Read(make([]byte, 1))
	if !errors.Is(writeErr, errGenerationsChanged) || !errors.Is(readErr, errGenerationsChanged) {
		t.Fatalf("write error = %v and read error = %v, expected %v", writeErr, readErr, errGenerationsChanged)
	}
}

func TestDecodeGenerationsRejectsMalformedTables(t *testing.T) {
	for _, encoded := range [][]byte{{0, 0, 1}, bytes.Repeat(newGenerationTable(layout.Generations{0, 0, 1}).encoded, 2)} {
		if generations, err := decodeGenerations(encoded); err == nil {
			t.Errorf("%v decodes to %v, expected an error", encoded, generations)
		}
	}
}

func TestReplacementAtUnknownAddressIsReachedThroughRelay(t *testing.T) {
	nodes, _ := createNodes(t, "abc")
	sender, relay, replacement := nodes[1], nodes[2], createReplacement(t, nodes[0])
	requireNoError(t, nodes[0].listener.Close())
	startNodes(t, sender, relay, replacement)
	sendUntilDelivered(t, replacement, relay)
	sendUntilDelivered(t, relay, sender)
	sendUntilDelivered(t, sender, replacement)
}

func TestStalledSaveHoldsOnlyItsConnection(t *testing.T) {
	nodes, _ := createNodes(t, "aaaa")
	informed, receiver, other := nodes[0], nodes[1], nodes[2]
	for i := range nodes {
		receiver.options.Peers[i].Neighbors = nil // A relay would be informed too.
	}
	stalled, endStall := context.WithCancel(t.Context())
	defer endStall()
	receiver.options.SaveGenerations = func(layout.Generations) error {
		<-stalled.Done()
		return nil
	}
	startNodes(t, nodes[:3]...)
	sendUntilDelivered(t, informed, receiver)
	requireNoError(t, informed.RaiseGenerations(layout.Generations{0, 0, 0, 7}))
	requireNoDelivery(t, informed, receiver)
	sendUntilDelivered(t, other, receiver)
	endStall()
	requireReceivedCount(t, receiver, int(informed.GetStatistics().MessagesSent+other.GetStatistics().MessagesSent))
}
