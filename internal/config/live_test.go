package config

import (
	"crypto/tls"
	"crypto/x509"
	"maps"
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func newSpare(name string, template Node) Node {
	return Node{Name: name, Role: template.Role, Zone: template.Zone, PeerAddress: name + ":1", APIAddress: name + ":2"}
}

func addNodes(t *testing.T, c *Config, nodes ...Node) *Config {
	t.Helper()
	addition, err := c.PlanAddition(Topology{Nodes: nodes})
	requireNoError(t, err)
	requireNoError(t, addition.Save())
	loaded, err := Load(c.Directory)
	requireNoError(t, err)
	return loaded
}

// createReplacedMember returns the file before and after two spares were added, and a topology in which they have replaced node 0 in turn.
func createReplacedMember(t *testing.T) (original, file *Config, topology *layout.Topology) {
	original = createTestConfig(t)
	file = addNodes(t, original, newSpare("first", original.Nodes[0]), newSpare("second", original.Nodes[0]))
	topology = file.GetTopology()
	topology.Epoch, topology.Machines[10].Binding, topology.Machines[11].Binding = 3, layout.Binding{Number: 1}, layout.Binding{Number: 2}
	return original, file, topology
}

func TestLiveViewGivesMemberItsBoundMachine(t *testing.T) {
	original, file, topology := createReplacedMember(t)
	for _, base := range []*Config{original, file} {
		view, err := base.ApplyTopology(topology)
		requireNoError(t, err)
		if member := view.Nodes[0]; member.Name != "second" || member.ID != 0 || member.Machine != 11 || member.APIAddress != "second:2" || view.IsSpare(member) {
			t.Errorf("node 0 is %+v, expected the machine second", member)
		}
		if active := view.ListActiveNodes(); len(view.Nodes) != 12 || !slices.Equal(active[1:], original.Nodes[1:]) {
			t.Errorf("the active nodes are %+v, expected no retired one", active)
		}
		if !maps.Equal(view.ComputeFingerprint(), original.ComputeFingerprint()) {
			t.Error("the fingerprint has changed")
		}
	}
}

func TestLiveViewTakesAddressesOfLatestCertificate(t *testing.T) {
	_, file, topology := createReplacedMember(t)
	topology.Machines[1].APIAddress = "outdated:1"
	topology.Machines[2].APIAddress, topology.Machines[2].Generation = "moved:1", 5
	view, err := file.ApplyTopology(topology)
	requireNoError(t, err)
	if view.Nodes[1].APIAddress != file.Nodes[1].APIAddress || view.Nodes[2].APIAddress != "moved:1" {
		t.Errorf("the nodes are %+v and %+v", view.Nodes[1], view.Nodes[2])
	}
	topology.Machines[10].Name = "other"
	if _, err := file.ApplyTopology(topology); err == nil || !strings.Contains(err.Error(), "first as [[nodes]] table 11, but the cluster has other") {
		t.Errorf("error = %v, expected a conflict of names", err)
	}
}

func TestLiveViewRevokesCertificatesOfRetiredMachines(t *testing.T) {
	_, file, topology := createReplacedMember(t)
	view, err := file.ApplyTopology(topology)
	requireNoError(t, err)
	clientTLS, err := view.LoadAPIClientTLS()
	requireNoError(t, err)
	for _, node := range file.Nodes {
		certificate, _, err := file.LoadPeerCredentials(node)
		requireNoError(t, err)
		err = clientTLS.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{certificate.Leaf}})
		if isRetired := node.ID == 0 || node.Name == "first"; (err != nil) != isRetired {
			t.Errorf("node %s: error = %v, expected one: %t", node.Name, err, isRetired)
		}
	}
}

func TestAdditionIsRepeatableAndReusesRetiredAddresses(t *testing.T) {
	original, file, topology := createReplacedMember(t)
	view, err := file.ApplyTopology(topology)
	requireNoError(t, err)
	repaired := original.Nodes[0]
	repaired.Name = "repaired"
	file = addNodes(t, view, repaired)
	first, _, err := file.LoadPeerCredentials(file.Nodes[12])
	requireNoError(t, err)
	file = addNodes(t, file, repaired)
	second, _, err := file.LoadPeerCredentials(file.Nodes[12])
	requireNoError(t, err)
	if len(file.Nodes) != 13 || !file.IsSpare(file.Nodes[12]) || !first.Leaf.Equal(second.Leaf) {
		t.Errorf("a repeat has left %d nodes, or a new certificate", len(file.Nodes))
	}
}

func TestAdditionRefusesConflicts(t *testing.T) {
	original, file, topology := createReplacedMember(t)
	view, err := file.ApplyTopology(topology)
	requireNoError(t, err)
	copied, spare := original.Nodes[1], newSpare("third", original.Nodes[0])
	copied.Name = "copy"
	for expected, added := range map[string]Topology{
		"no [[nodes]] table":                {},
		"remove its group counts":           {GroupCounts: GroupCounts{OrderGroups: 8}, Nodes: []Node{spare}},
		`duplicate name "third"`:            {Nodes: []Node{spare, spare}},
		"node first is retired":             {Nodes: []Node{newSpare("first", original.Nodes[0])}},
		"node second exists with another":   {Nodes: []Node{newSpare("second", original.Nodes[9])}},
		"is also the peer_address of node ": {Nodes: []Node{copied}},
	} {
		if _, err := view.PlanAddition(added); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected one that contains %q", err, expected)
		}
	}
}
