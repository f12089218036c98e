package config

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// ClusterIDSetting is the key of the cluster ID in a Fingerprint.
const ClusterIDSetting = "cluster_id"

// ComputeFingerprint covers every setting of the cluster file that decides where data is stored or how it is encoded.
func (c *Config) ComputeFingerprint() layout.Fingerprint {
	return c.computeFingerprint(c.getFileLayout().Groups)
}

// ComputeDiskFingerprint omits the groups that node does not host, for which its data is no evidence.
func (c *Config) ComputeDiskFingerprint(node Node) layout.Fingerprint {
	isRemote := func(group layout.Group) bool { return group.FindMember(node.ID) < 0 }
	return c.computeFingerprint(slices.DeleteFunc(slices.Clone(c.getFileLayout().Groups), isRemote))
}

// computeFingerprint must keep its encoding, because data directories store the result.
func (c *Config) computeFingerprint(groups []layout.Group) layout.Fingerprint {
	values := map[string][]byte{}
	add := func(setting string, fields ...any) { values[setting] = fmt.Appendln(values[setting], fields...) }
	add(ClusterIDSetting, c.ClusterID)
	add("hash_seed", c.Layout.HashSeed)
	nodes := c.ListMachines()
	isMember := make([]bool, len(nodes))
	for _, group := range groups {
		add("groups.name", group.ID, group.Name)
		add("groups.kind", group.Kind)
		add("groups.first_slot", group.FirstSlot)
		add("groups.end_slot", group.EndSlot)
		for _, member := range group.Members {
			add("groups.members", nodes[member].Name)
			isMember[member] = true
		}
	}
	for _, node := range nodes {
		if isMember[node.ID] {
			add("nodes.name", node.ID, node.Name)
		}
	}
	fingerprint := layout.Fingerprint{}
	for setting, value := range values {
		digest := sha256.Sum256(value)
		fingerprint[setting] = hex.EncodeToString(digest[:12])
	}
	return fingerprint
}
