package transport

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestMessagesArriveIntactAndInOrder(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Millisecond} {
		nodes, _ := createNodes(t, "ab")
		nodes[0].options.ZoneRoundTrip = delay
		startNodes(t, nodes...)
		var expected []message.Message
		for _, size := range []int{0, 1, 100, maxRecordSize, 2 * maxRecordSize, maxUnsentBytes + 1, MaxPayloadSize, 5, 0} {
			payload := make([]byte, size)
			_, _ = rand.Read(payload)
			expected = append(expected, nodes[0].newMessage(nodes[1], payload))
		}
		nodes[0].sendMessages(expected)
		requireReceivedCount(t, nodes[1], len(expected))
		for i, actual := range nodes[1].getReceived() {
			if actual.From != expected[i].From || actual.To != expected[i].To || !bytes.Equal(actual.Payload, expected[i].Payload) {
				t.Errorf("ZoneRoundTrip %v: message %d differs", delay, i)
			}
		}
	}
}

func TestInvalidMessagesAreDropped(t *testing.T) {
	nodes := startCluster(t, "aa")
	nodes[0].sendMessages([]message.Message{
		nodes[0].newMessage(nodes[1], make([]byte, MaxPayloadSize+1)),
		nodes[0].newMessage(nodes[0], nil),
		{To: message.Address{Node: 2}},
	})
	if count := nodes[0].GetStatistics().MessagesDropped; count != 3 {
		t.Fatalf("MessagesDropped = %d, expected 3", count)
	}
	sendUntilDelivered(t, nodes[0], nodes[1])
}

func TestSimultaneousDialsLoseNothing(t *testing.T) {
	const messageCount = 50
	nodes := startCluster(t, "aabbcc")
	var senders sync.WaitGroup
	for _, from := range nodes {
		for _, to := range nodes {
			if from != to {
				senders.Go(func() {
					for range messageCount {
						from.sendSequence(to, 1000)
						time.Sleep(time.Millisecond)
					}
				})
			}
		}
	}
	senders.Wait()
	for _, node := range nodes {
		requireReceivedCount(t, node, messageCount*(len(nodes)-1))
		requireCondition(t, "each pair has one connection", func() bool {
			return node.GetStatistics().Connections == int64(len(nodes)-1)
		})
	}
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestIdleCloseLosesNothing(t *testing.T) {
	const messageCount = 600
	nodes := startCluster(t, "aa")
	for i := range messageCount {
		nodes[0].sendSequence(nodes[1], 20000)
		nodes[1].sendSequence(nodes[0], 8)
		if i%20 == 0 {
			requireReceivedCount(t, nodes[0], i+1)
			nodes[i/20%2].retireConnections()
		}
	}
	requireReceivedCount(t, nodes[0], messageCount)
	requireReceivedCount(t, nodes[1], messageCount)
	requireCondition(t, "all connections are closed", func() bool {
		nodes[0].retireConnections()
		return nodes[0].GetStatistics().Connections+nodes[1].GetStatistics().Connections == 0
	})
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestZoneDelayIsALowerBound(t *testing.T) {
	const delay, messageCount = 3 * time.Millisecond, 300
	nodes, _ := createNodes(t, "ab")
	nodes[0].options.ZoneRoundTrip = 2 * (delay - maxZoneShift)
	start := time.Now()
	nodes[1].options.Deliver = func(messages []message.Message) {
		for _, m := range messages {
			if latency := time.Since(start) - time.Duration(binary.LittleEndian.Uint64(m.Payload)); latency < delay {
				t.Errorf("latency = %v, expected at least %v", latency, delay)
			}
		}
		nodes[1].recordMessages(messages)
	}
	startNodes(t, nodes...)
	for range messageCount {
		payload := binary.LittleEndian.AppendUint64(nil, uint64(time.Since(start)))
		nodes[0].sendMessages([]message.Message{nodes[0].newMessage(nodes[1], payload)})
		time.Sleep(100 * time.Microsecond)
	}
	requireReceivedCount(t, nodes[1], messageCount)
}

func TestCloseFlushesAndPeerRestarts(t *testing.T) {
	nodes, _ := createNodes(t, "ab")
	startNodes(t, nodes...)
	nodes[1].SetFaults(Faults{Delay: 5 * time.Millisecond})
	sendUntilDelivered(t, nodes[0], nodes[1])
	nodes[1].sendSequence(nodes[0], 8)
	requireNoError(t, nodes[1].Close())
	requireReceivedCount(t, nodes[0], 1)
	requireCondition(t, "OnPeerDown is called", func() bool { return nodes[0].downCount.Load() == 1 })

	restarted, err := Listen(nodes[1].options)
	requireNoError(t, err)
	defer func() { _ = restarted.Close() }()
	sendUntilDelivered(t, nodes[0], nodes[1])
}

func TestRefusedPeerIsReportedAndItsQueueExpires(t *testing.T) {
	nodes, _ := createNodes(t, "aa")
	requireNoError(t, nodes[1].listener.Close())
	startNodes(t, nodes[0])
	nodes[0].sendSequence(nodes[1], 8)
	requireCondition(t, "the message expires", func() bool { return nodes[0].GetStatistics().MessagesDropped == 1 })
	if count := nodes[0].downCount.Load(); count != 1 {
		t.Fatalf("OnPeerDown was called %d times, expected 1", count)
	}

	nodes[1].listener = listenOnLoopback(t)
	startNodes(t, nodes[1])
	peers := slices.Clone(nodes[0].options.Peers)
	peers[1].Address = nodes[1].listener.Addr().String()
	nodes[0].UpdatePeers(peers)
	sendUntilDelivered(t, nodes[0], nodes[1])
}

func TestSlowHandshakeLosesNothing(t *testing.T) {
	nodes, _ := createNodes(t, "aa")
	startNodes(t, nodes[0])
	nodes[0].sendSequence(nodes[1], 8)
	time.Sleep(queueTimeout * 3 / 2)
	startNodes(t, nodes[1])
	requireReceivedCount(t, nodes[1], 1)
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestBlockedReceiverBoundsTheQueue(t *testing.T) {
	const messageCount = 120
	nodes, _ := createNodes(t, "aa")
	var gate sync.RWMutex
	var receivedCount atomic.Uint64
	nodes[1].options.Deliver = func(messages []message.Message) {
		gate.RLock()
		defer gate.RUnlock()
		receivedCount.Add(uint64(len(messages)))
	}
	startNodes(t, nodes...)
	m := []message.Message{nodes[0].newMessage(nodes[1], make([]byte, 1<<20))}
	nodes[0].sendMessages(m)
	requireCondition(t, "the first message arrives", func() bool { return receivedCount.Load() == 1 })
	gate.Lock()
	for range messageCount {
		nodes[0].sendMessages(m)
	}
	time.Sleep(300 * time.Millisecond)
	gate.Unlock()
	dropCount := nodes[0].GetStatistics().MessagesDropped
	if dropCount == 0 || dropCount > messageCount-63 {
		t.Fatalf("MessagesDropped = %d, expected 1 to %d", dropCount, messageCount-63)
	}
	requireCondition(t, "the queued messages arrive", func() bool { return receivedCount.Load()+dropCount == messageCount+1 })
	if count := nodes[0].GetStatistics().Handshakes; count != 1 {
		t.Fatalf("Handshakes = %d, expected 1", count)
	}
}

// startProxy forwards connections to address. Incrementing the result makes the existing ones discard their data.
func startProxy(t *testing.T, address string) (string, *atomic.Int64) {
	listener, generation := listenOnLoopback(t), new(atomic.Int64)
	forward := func(destination, source net.Conn, initial int64) {
		defer func() { _ = destination.Close() }()
		buffer := make([]byte, 4096)
		for {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			if generation.Load() == initial {
				_, _ = destination.Write(buffer[:count])
			}
		}
	}
	go func() {
		for {
			incoming, err := listener.Accept()
			if err != nil {
				return
			}
			outgoing, err := net.Dial("tcp", address)
			if err != nil {
				_ = incoming.Close()
				continue
			}
			go forward(incoming, outgoing, generation.Load())
			go forward(outgoing, incoming, generation.Load())
		}
	}()
	return listener.Addr().String(), generation
}

func TestStalledConnectionIsReplaced(t *testing.T) {
	nodes, _ := createNodes(t, "aa")
	address, generation := startProxy(t, nodes[1].options.Peers[1].Address)
	nodes[0].options.Peers[1].Address = address
	startNodes(t, nodes...)
	sendUntilDelivered(t, nodes[0], nodes[1])
	generation.Add(1)
	sendUntilDelivered(t, nodes[0], nodes[1])
	sendUntilDelivered(t, nodes[1], nodes[0])
	requireNoDuplicatesOrFailures(t, nodes...)
}

func TestIdlePeerIsNotMonitored(t *testing.T) {
	nodes := startCluster(t, "aa")
	sendUntilDelivered(t, nodes[0], nodes[1])
	for i, node := range nodes {
		p := node.peers[1-i]
		requireCondition(t, "monitoring stops", func() bool {
			var isMonitored bool
			node.options.Loop.Call(func() { isMonitored = p.isMonitored })
			return !isMonitored
		})
	}
	sendUntilDelivered(t, nodes[1], nodes[0])
}
