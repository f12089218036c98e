package transport

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestHandshakeRejectsWrongIdentity(t *testing.T) {
	for _, defect := range []string{"authority", "name", "cluster"} {
		t.Run(defect, func(t *testing.T) {
			nodes, authority := createNodes(t, "aaa")
			for i := range nodes {
				nodes[0].options.Peers[i].Neighbors = nil // no handshakes with a relay
			}
			switch options := &nodes[1].options; defect {
			case "authority":
				other := createCertificate(t, "authority", nil)
				options.Certificate = createCertificate(t, "node1", &other)
			case "name":
				options.Certificate = createCertificate(t, "node2", authority)
			case "cluster":
				options.ClusterID = "other"
			}
			startNodes(t, nodes...)
			for i, node := range nodes[:2] {
				if opened, err := node.OpenStream(t.Context(), nodes[1-i].options.Self); err == nil {
					if _, err = opened.Read(make([]byte, 1)); err == nil {
						t.Errorf("node %d read from a stream", i)
					}
				}
				node.sendSequence(nodes[1-i], 8)
			}
			for _, node := range nodes[:2] {
				requireCondition(t, "the message expires", func() bool { return node.GetStatistics().MessagesDropped == 1 })
			}
			if statistics := nodes[0].GetStatistics(); statistics.Handshakes+statistics.MessagesReceived != 0 {
				t.Fatalf("node 0 accepted node 1: %+v", statistics)
			}
			sendUntilDelivered(t, nodes[0], nodes[2])
			requireNoDuplicatesOrFailures(t, nodes...)
		})
	}
}

func TestSilentClientsAreEvicted(t *testing.T) {
	nodes := startCluster(t, "aa")
	clients := make([]net.Conn, spareHandshakeCount+len(nodes)+1)
	for i := range clients {
		client, err := net.Dial("tcp", nodes[1].listener.Addr().String())
		requireNoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		clients[i] = client
	}
	requireNoError(t, clients[0].SetReadDeadline(time.Now().Add(handshakeTimeout*2/3)))
	if _, err := clients[0].Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the oldest client's read returned %v, expected EOF", err)
	}
	sendUntilDelivered(t, nodes[0], nodes[1])
}

func TestIdleStreamReadFails(t *testing.T) {
	t.Parallel()
	nodes, _ := createNodes(t, "aa")
	nodes[1].options.HandleStream = func(layout.NodeID, io.ReadWriteCloser) {}
	startNodes(t, nodes...)
	opened, err := nodes[0].OpenStream(t.Context(), 1)
	requireNoError(t, err)
	if _, err = io.ReadAll(opened); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("error = %v, expected a timeout", err)
	}
}
