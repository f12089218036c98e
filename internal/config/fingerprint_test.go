package config

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestFingerprintNamesEachChangedSetting(t *testing.T) {
	for _, test := range []struct {
		change   func(*Config)
		expected []string
	}{
		{func(c *Config) { c.ClusterID = "other" }, []string{"cluster_id"}},
		{func(c *Config) { c.Layout.HashSeed++ }, []string{"hash_seed"}},
		{func(c *Config) { c.Layout.Groups[0].Name = "other" }, []string{"groups.name"}},
		{func(c *Config) { c.Layout.Groups[0].Kind = layout.Inventory }, []string{"groups.kind"}},
		{func(c *Config) { c.Layout.Groups[0].FirstSlot++ }, []string{"groups.first_slot"}},
		{func(c *Config) { c.Layout.Groups[0].EndSlot-- }, []string{"groups.end_slot"}},
		{func(c *Config) { slices.Reverse(c.Layout.Groups[0].Members[:]) }, []string{"groups.members"}},
		{func(c *Config) { c.Nodes[0].Name = "other" }, []string{"groups.members", "nodes.name"}},
		{func(c *Config) {
			c.Nodes[0].PeerAddress, c.Nodes[0].Generation, c.isAPITLSDisabled = "other:1", 7, true
		}, nil},
	} {
		config := createTestConfig(t)
		original := config.ComputeFingerprint()
		test.change(config)
		if actual := config.ComputeFingerprint().ListDifferences(original); !slices.Equal(actual, test.expected) {
			t.Errorf("differences = %v, expected %v", actual, test.expected)
		}
	}
}
