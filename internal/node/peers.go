package node

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/transport"
)

const (
	refusedPeerProblem       control.ProblemKind = "refused_peer"
	unsavedGenerationProblem control.ProblemKind = "unsaved_generation"
)

// listPeerProblems returns one problem for each reason for which peers are refused.
func (n *node) listPeerProblems() (problems []control.Problem) {
	peersByReason := map[string][]layout.NodeID{}
	for peer, reason := range n.router.transport.ListRefusedPeers() {
		peersByReason[reason] = append(peersByReason[reason], peer)
	}
	for _, reason := range slices.Sorted(maps.Keys(peersByReason)) {
		slices.Sort(peersByReason[reason])
		problems = append(problems, control.Problem{
			Kind:   refusedPeerProblem,
			Detail: fmt.Sprintf("refuses %s, whose %s; give all nodes the same release and cluster.toml", n.formatNodes(peersByReason[reason]), reason),
		})
	}
	return problems
}

// listPeers takes the machines of clusterConfig and the generations that were known at the start.
func (n *node) listPeers(clusterConfig *config.Config) []transport.Peer {
	peers := make([]transport.Peer, len(clusterConfig.Nodes))
	for i, peer := range clusterConfig.ListMachines() {
		peers[i] = transport.Peer{
			Name: peer.Name, Zone: peer.Zone, Address: peer.PeerAddress,
			AddressGeneration: clusterConfig.GetConfiguredGeneration(peer), Generation: n.generations.Get(peer.ID),
		}
	}
	// A binding also moves a retired machine to the index that its spare has left.
	isBound := func(node layout.NodeID) bool {
		return clusterConfig.Nodes[node].Machine != layout.MachineID(node) && !clusterConfig.Nodes[node].IsRetired
	}
	for node, neighbors := range listNeighbors(clusterConfig.Layout, isBound) {
		peers[node].Neighbors = neighbors
	}
	return peers
}

// listValidCertificates implements api.Options.ListGenerations.
func (n *node) listValidCertificates() []uint32 {
	return n.router.transport.ListGenerations().ListValidCertificates()
}

func (n *node) listenForPeers(certificate tls.Certificate, authority *x509.CertPool, onReplaced func(error)) (err error) {
	n.router.transport, err = transport.Listen(transport.Options{
		Fingerprint: n.config.ComputeFingerprint(), ActiveVersion: n.topology.gate.GetActive(), Self: n.self.ID, ListenAddress: n.Listen.Peer, Peers: n.listPeers(n.config), Certificate: certificate, Authority: authority,
		Loop: n.router.scheduler.GetPrimaryLoop(), ZoneRoundTrip: n.ZoneRoundTrip, Logger: n.Logger,
		Deliver: n.router.deliver, SaveGenerations: n.saveRaisedGenerations, OnReplaced: onReplaced,
		OnPeerDown: func(peer layout.NodeID) { n.router.post(message.ReplicationPort, message.PeerDown{Node: peer}) },
		HandleStream: func(from layout.NodeID, stream io.ReadWriteCloser) {
			if err := errors.Join(n.serveStream(from, stream), stream.Close()); err != nil {
				n.Logger.Warn("a snapshot or repair stream failed", "from", n.formatNodes([]layout.NodeID{from}), "error", err)
			}
		},
	})
	return err
}

// saveRaisedGenerations reports a failure as a problem, because the transport then closes its links to informed peers.
func (n *node) saveRaisedGenerations(generations layout.Generations) error {
	err := n.saveGenerations(generations)
	if err == nil {
		n.problems.Clear(unsavedGenerationProblem, "")
		return nil
	}
	n.problems.Set(control.Problem{Kind: unsavedGenerationProblem, Detail: fmt.Sprintf("%v; the node exchanges no messages with the peers that know of a "+
		"replaced machine until it has saved that; make its data directory writable and free space in it, or distribute the configuration if it is a gateway", err)})
	return err
}

func (n *node) buildNetworkFaults(faults control.Faults) (transport.Faults, error) {
	dropTo, dropToErr := n.findNodeSet(faults.DropTo)
	dropFrom, dropFromErr := n.findNodeSet(faults.DropFrom)
	return transport.Faults{
		DropTo:          dropTo,
		DropFrom:        dropFrom,
		Delay:           time.Duration(faults.DelayMilliseconds * float64(time.Millisecond)),
		LossProbability: faults.LossPercent / 100,
		BytesPerSecond:  faults.MegabitsPerSecond * 1e6 / 8,
	}, cmp.Or(dropToErr, dropFromErr)
}

func (n *node) findNodeSet(names []string) (map[layout.NodeID]bool, error) {
	set := map[layout.NodeID]bool{}
	for _, name := range names {
		peer, err := n.getConfig().FindNode(name)
		if err != nil {
			return nil, err
		}
		set[peer.ID] = true
	}
	return set, nil
}
