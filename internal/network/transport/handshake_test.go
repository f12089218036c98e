package transport

import (
	"crypto/tls"
	"crypto/x509/pkix"
	"errors"
	"io"
	"net"
	"os"
	"strings"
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
				other := createCertificate(t, pkix.Name{CommonName: "authority"}, nil)
				options.Certificate = createCertificate(t, pkix.Name{CommonName: "node1"}, &other)
			case "name":
				options.Certificate = createCertificate(t, pkix.Name{CommonName: "node2"}, authority)
			case "cluster":
				options.Fingerprint = layout.Fingerprint{"cluster_id": "other", "hash_seed": "1"}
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

func TestBothNodesNameTheSettingThatDiffers(t *testing.T) {
	nodes, _ := createNodes(t, "aa")
	corrected := &testNode{options: nodes[1].options, listener: listenOnLoopback(t)}
	nodes[1].options.Fingerprint = layout.Fingerprint{"cluster_id": "test", "hash_seed": "2"}
	startNodes(t, nodes...)
	nodes[0].sendSequence(nodes[1], 8)
	for i, node := range nodes {
		requireCondition(t, "the node names the setting", func() bool {
			return node.ListRefusedPeers()[layout.NodeID(1-i)] == "cluster.toml differs from this node's in hash_seed"
		})
	}
	requireNoError(t, nodes[1].Close())
	startNodes(t, corrected)
	sendUntilDelivered(t, corrected, nodes[0])
	if refused := nodes[0].ListRefusedPeers(); len(refused) > 0 {
		t.Fatalf("refused peers after the correction = %v, expected none", refused)
	}
}

func TestEarlierProtocolVersionIsReported(t *testing.T) {
	nodes := startCluster(t, "aa")
	conn, err := tls.Dial("tcp", nodes[0].listener.Addr().String(), nodes[1].newTLSConfig("node0"))
	requireNoError(t, err)
	defer conn.Close()
	_, err = conn.Write(append([]byte{4, 0}, make([]byte, 66)...))
	requireNoError(t, err)
	requireCondition(t, "the node names the version", func() bool {
		return strings.HasPrefix(nodes[0].ListRefusedPeers()[1], "peer protocol version 4 differs")
	})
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
