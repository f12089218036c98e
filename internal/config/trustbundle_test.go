package config

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestTrustBundleGainsAddedNodes(t *testing.T) {
	config := createTestConfig(t)
	added := Node{Name: "spare", Role: RoleOrder, Zone: config.Nodes[0].Zone, PeerAddress: "spare.example:7100", APIAddress: "spare.example:7200"}
	addition, err := config.PlanAddition(Topology{Nodes: []Node{added}})
	requireNoError(t, err)
	requireNoError(t, addition.Save())
	if bundle, err := config.readTrustBundle(); err != nil || len(bundle) != len(config.Nodes)+1 || bundle[added.Name] == nil {
		t.Errorf("got %d certificates and the error %v, expected those of %d nodes and the spare", len(bundle), err, len(config.Nodes))
	}
}

func TestOnlyRefreshCreatesTrustBundleOfEarlierRelease(t *testing.T) {
	config := createTestConfig(t)
	requireNoError(t, os.Remove(config.GetTrustBundlePath()))
	updated, err := config.ReplaceNode("order-2", "", "")
	requireNoError(t, err)
	if _, err := config.readTrustBundle(); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("got the error %v, expected no bundle", err)
	}
	_, _, err = config.RefreshTrustBundle()
	expectError(t, err, "is not the certificate for generation 0 of node order-2")
	if _, names, err := updated.RefreshTrustBundle(); err != nil || len(names) != len(config.Nodes) {
		t.Errorf("got the names %v and the error %v, expected all nodes", names, err)
	}
	requireNoError(t, os.Remove(filepath.Join(getNodeDirectory(config.Directory, config.Nodes[0]), nodeCertificateFile)))
	_, _, err = updated.RefreshTrustBundle()
	expectError(t, err, "needs the certificate of every node")
}
