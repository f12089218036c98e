package statuspage

import (
	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// TopologyOverview is the collecting node's copy of the live topology.
type TopologyOverview struct {
	// Epoch is 0 until that node has a committed topology.
	Epoch          uint64          `json:"epoch"`
	ClusterVersion version.Version `json:"cluster_version"`
	Operations     []string        `json:"operations"`
	RetiredNodes   []string        `json:"retired_nodes"`
	// missedEpoch is a later epoch that another node has had for rateWindow, or 0.
	missedEpoch uint64
}

func summarizeTopology(config *config.Config, nodes []nodeState) TopologyOverview {
	topology := config.GetTopology()
	overview := TopologyOverview{Epoch: topology.Epoch, ClusterVersion: topology.ClusterVersion, Operations: config.DescribeOperations()}
	for _, node := range config.Nodes {
		if node.IsRetired {
			overview.RetiredNodes = append(overview.RetiredNodes, node.Name)
		}
	}
	for _, node := range nodes {
		if len(node.reports) > 2 && node.reports[0].Epoch > topology.Epoch {
			overview.missedEpoch = max(overview.missedEpoch, node.reports[0].Epoch)
		}
	}
	return overview
}
