package config

import (
	"fmt"
	"maps"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

// The previous binary refuses an unknown key, and a peer or a disk with another fingerprint.
func TestFormatsAreFrozen(t *testing.T) {
	values := golden.ListFields[clusterFile]("toml")
	maps.Copy(values, golden.ListFields[BootstrapRecord]("toml"))
	c := &Config{ClusterID: "cluster", Layout: layout.New([]layout.Group{{Name: "group", EndSlot: layout.SlotCount, Members: [...]layout.NodeID{4, 3, 2, 1, 0}}}, 11)}
	for id := range layout.NodeID(layout.ReplicaCount) {
		c.Nodes = append(c.Nodes, Node{ID: id, Name: fmt.Sprint("node-", id)})
	}
	for setting, digest := range c.ComputeFingerprint() {
		values["config.fingerprint "+setting] = digest
	}
	golden.Require(t, "config", values)
}
