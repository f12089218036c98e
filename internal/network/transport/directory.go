package transport

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// directory is the current Options.Peers. It is immutable, and each one is at least as long as the previous.
type directory []Peer

// findMachine returns the zero value if the machine of node is not known yet.
func (d directory) findMachine(node layout.NodeID, generation layout.Generation) (machine Peer, isKnown bool) {
	if id := generation.GetMachine(node); int(id) < len(d) {
		return d[id], true
	}
	return Peer{}, false
}

func (t *Transport) getDirectory() directory { return *t.directory.Load() }

// findCurrentMachine returns the machine of the highest known generation of node.
func (t *Transport) findCurrentMachine(node layout.NodeID) (machine Peer, isKnown bool) {
	return t.getDirectory().findMachine(node, t.generations.Load().byNode.Get(node))
}

// UpdatePeers replaces Options.Peers, adds the new ones, and reconnects to those whose address has changed. It ignores
// Peer.Generation, and keeps the entries beyond the length of peers.
func (t *Transport) UpdatePeers(peers []Peer) {
	peers = slices.Clone(peers)
	t.options.Loop.Call(func() {
		known := t.getDirectory()
		t.setDirectory(append(peers, known[min(len(peers), len(known)):]...))
	})
}

func (t *Transport) setDirectory(d directory) {
	t.directory.Store(&d)
	for id := len(t.peers); id < len(d); id++ {
		t.peers = append(t.peers, newPeer(t, layout.NodeID(id)))
	}
	t.refreshAddresses()
}

// refreshAddresses points each peer at the machine of its highest known generation.
func (t *Transport) refreshAddresses() {
	d, generations := t.getDirectory(), t.generations.Load().byNode
	for _, p := range t.peers {
		generation := generations.Get(p.id)
		if machine, isKnown := d.findMachine(p.id, generation); isKnown {
			p.name = machine.Name
			p.setAddress(machine.Address, layout.NewGeneration(generation.GetBindingNumber(), generation.GetMachine(p.id), machine.AddressGeneration))
		}
	}
}

// hasNodesOf reports whether every node that f names is a peer. A neighbor may learn of an added node earlier.
func (t *Transport) hasNodesOf(f *frame) bool {
	relay, hasRelay := f.otherRelay.getNode()
	return int(max(f.origin.Node, f.From.Node, f.To.Node)) < len(t.peers) && (!hasRelay || int(relay) < len(t.peers))
}
