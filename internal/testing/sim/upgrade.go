package sim

import (
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A run with a topology starts at the lowest cluster version, so a log command that ignores its gate fails the run.
// The next binary has this one's code, and supports one more version.

func getNextVersions() version.Range {
	return version.Range{Min: version.Supported.Min, Max: version.Supported.Max + 1}
}

// getClusterVersion returns the highest version that any node has ever stored.
func (s *Simulation) getClusterVersion() version.Version {
	if !s.hasTopology {
		return version.Supported.Max
	}
	return max(s.storedVersion, version.Supported.Min)
}

func (n *Node) getStoredVersion() version.Version {
	if n.Disk.Topology == nil {
		return version.Supported.Min
	}
	return n.Disk.Topology.ClusterVersion
}

// checkBinary reports whether the node's binary accepts its disk. Otherwise an operator soon installs the next one.
func (n *Node) checkBinary() bool {
	n.hasRunNextBinary = n.hasRunNextBinary || n.Versions == getNextVersions()
	if !n.hasTopology || n.Versions.Contains(n.getStoredVersion()) {
		return true
	}
	n.Counters["refused binaries"]++
	n.Schedule(time.Second, func() { n.installBinary(getNextVersions()) })
	return false
}

func (n *Node) installBinary(versions version.Range) {
	if n.Versions != versions {
		n.StopProcess(false)
		n.Versions = versions
		n.StartProcess()
	}
}

// acceptsVersionsOf applies the transport's handshake to a running node.
func (n *Node) acceptsVersionsOf(sender layout.NodeID) bool {
	if int(sender) >= len(n.Nodes) {
		return true
	}
	peer := n.Nodes[sender]
	if peer.Versions != n.Versions {
		n.Counters["messages between versions"]++
	}
	own := version.Offer{Supported: n.Versions, Active: n.Process.versionGate.GetActive()}
	return own.CheckPeer(version.Offer{Supported: peer.Versions, Active: peer.getStoredVersion()}) == nil
}

// activateVersion stores topology on a running node, which stops if its binary lacks the version.
func (n *Node) activateVersion(topology *layout.Topology) {
	if previous := n.getStoredVersion(); topology.ClusterVersion < previous {
		Failf("reverted upgrade: node %d stores cluster version %d after %d", n.ID, topology.ClusterVersion, previous)
	}
	if topology.ClusterVersion > max(n.storedVersion, version.Supported.Max) {
		for _, member := range n.Nodes[:n.Layout.CountStorageNodes()] {
			if !member.hasRunNextBinary {
				Failf("early upgrade: cluster version %d is active, but node %d has never supported it", topology.ClusterVersion, member.ID)
			}
		}
	}
	n.Disk.Topology, n.storedVersion = topology, max(n.storedVersion, topology.ClusterVersion)
	if n.checkBinary() {
		n.Process.versionGate.Activate(topology.ClusterVersion)
	} else {
		n.StopProcess(false)
	}
}

// rollingUpgrade is a careless operator, who changes binaries in both directions and finalizes at any time.
type rollingUpgrade struct {
	*Simulation
	confirmed version.Version
}

func (u *rollingUpgrade) advance() {
	for _, n := range u.Nodes {
		if u.DrawChance(40) {
			n.installBinary(getNextVersions())
		} else if u.DrawChance(3) {
			n.installBinary(version.Supported)
		}
	}
	u.SubmitChange(metadata.FinalizeUpgrade, u.recordFinalization)
}

func (u *rollingUpgrade) recordFinalization(topology *layout.Topology, err error) {
	switch {
	case err != nil && !metadata.IsTransient(err):
		u.Counters["refused finalizations"]++
	case err == nil && topology.ClusterVersion > max(u.confirmed, version.Supported.Max):
		u.confirmed = topology.ClusterVersion
		u.Counters["finalized upgrades"]++
	}
}

// settle upgrades every node. A finalization may still commit, and would lock the others out.
func (u *rollingUpgrade) settle() {
	for _, n := range u.Nodes {
		n.installBinary(getNextVersions())
	}
}

func (u *rollingUpgrade) check() {
	if active := u.AwaitTopology(1).ClusterVersion; active < u.confirmed {
		Failf("reverted upgrade: cluster version %d is active, after %d was confirmed", active, u.confirmed)
	}
}
