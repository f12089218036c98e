package statuspage

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// TopologyOverview is the collecting node's copy of the live topology.
type TopologyOverview struct {
	// Epoch is 0 until that node has a committed topology.
	Epoch          uint64          `json:"epoch"`
	ClusterVersion version.Version `json:"cluster_version"`
	Operations     []string        `json:"operations"`
	RetiredNodes   []string        `json:"retired_nodes"`
	// missedEpoch is a later epoch that another node has had for two polls, or 0. hasMissedCutover means that it has other active groups.
	missedEpoch      uint64
	hasMissedCutover bool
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
			overview.hasMissedCutover = overview.hasMissedCutover || hasOtherActiveGroups(node.getLatest(), config.Layout)
		}
	}
	return overview
}

func hasOtherActiveGroups(report *Report, known *layout.Layout) bool {
	return slices.ContainsFunc(report.Status.Groups, func(replica control.GroupStatus) bool {
		isKnownActive := slices.ContainsFunc(known.ListActiveGroups(), func(group *layout.Group) bool { return group.Name == replica.Group })
		return replica.IsStandby == isKnownActive && (known.Metadata == nil || replica.Group != known.Metadata.Name)
	})
}
