package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestGenerationNeedsCertificateOfOwnAuthority(t *testing.T) {
	replaced, err := createTestConfig(t).ReplaceNode("order-2", "moved:1", "moved:2")
	requireNoError(t, err)
	exported, generation := *replaced, replaced.Nodes[1].Generation
	exported.Directory = t.TempDir()
	requireNoError(t, replaced.ExportNode("order-1", exported.Directory))
	if actual := exported.OmitUncertifiedGenerations().Nodes[1].Generation; actual != generation {
		t.Errorf("the export certifies generation %d, expected %d", actual, generation)
	}

	foreign := createTestConfig(t)
	foreign.Nodes[1].Generation = generation
	issuer, err := loadAuthority(foreign.Directory)
	requireNoError(t, err)
	requireNoError(t, issuer.issueNodeCertificate(foreign.Directory, foreign.Nodes[1]))
	requireNoError(t, foreign.exportGenerationCertificates(foreign.Nodes[0], exported.Directory))
	if actual := exported.OmitUncertifiedGenerations().Nodes[1].Generation; actual != 0 {
		t.Errorf("another authority certifies generation %d", actual)
	}

	// The exports of the release 67b5aa4f lack the file.
	requireNoError(t, os.Remove(filepath.Join(exported.Directory, generationsFile)))
	topology := foreign.GetTopology()
	topology.Epoch, topology.Machines[1].Generation = 2, 5
	view, err := exported.OmitUncertifiedGenerations().ApplyTopology(topology)
	requireNoError(t, err)
	if node := view.Nodes[1]; node.Generation != 5 || node.PeerAddress != "moved:1" || view.GetConfiguredGeneration(node) != generation {
		t.Errorf("the node is %+v, expected the file's address and the topology's generation", node)
	}
}

func TestOutdatedDirectoryTrustsOnlyLatestGeneration(t *testing.T) {
	config := createTestConfig(t)
	node := config.Nodes[1]
	node.Generation = 9
	if name, err := config.selectNodeCertificateName(node); err != nil || name != formatGenerationName(node) {
		t.Errorf("got the name %q and the error %v, expected that of generation 9", name, err)
	}
}
