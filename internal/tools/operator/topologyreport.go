package operator

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// TopologyReport summarizes the live topology. No check of a Report depends on it, because no checkout does.
type TopologyReport struct {
	// Epoch is 0 if no node has a committed topology.
	Epoch          uint64          `json:"epoch"`
	ClusterVersion version.Version `json:"cluster_version"`
	Operations     []string        `json:"operations,omitempty"`
	MetadataGroup  GroupReport     `json:"metadata_group"`
	// Assumption is empty unless no node has sent its topology.
	Assumption string `json:"assumption,omitempty"`
}

func (r *Report) summarizeTopology(clusterConfig *config.Config, statuses []control.Status) {
	if clusterConfig.Layout.Metadata == nil {
		return
	}
	topology := clusterConfig.GetTopology()
	r.Topology = TopologyReport{
		Epoch: topology.Epoch, ClusterVersion: topology.ClusterVersion, MetadataGroup: r.summarizeGroup(clusterConfig.Layout.Metadata, statuses),
		Operations: clusterConfig.DescribeOperations(),
	}
}

func (r *Report) formatTopology() string {
	t := &r.Topology
	if t.Assumption != "" {
		return "\n" + t.Assumption + "\n"
	}
	if t.Epoch == 0 {
		return ""
	}
	var spareCount, runningCount int
	for _, node := range r.Nodes {
		if node.IsSpare {
			if spareCount++; node.Error == "" && !node.isCutOff {
				runningCount++
			}
		}
	}
	leader := "no leader, so the topology cannot change"
	if t.MetadataGroup.Leader != "" {
		leader = "leader " + t.MetadataGroup.Leader
	}
	return fmt.Sprintf("\nTopology: epoch %d, cluster version %d, %d/%d spares up. Metadata group: %d/%d healthy, %s.\n", t.Epoch, t.ClusterVersion,
		runningCount, spareCount, t.MetadataGroup.countHealthyReplicas(), len(t.MetadataGroup.Replicas), leader)
}
