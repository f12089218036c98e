package operator

import (
	"context"
	"fmt"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// CheckBinaries returns an error if a node that answers lacks a cluster version that a member supports. The metadata group
// checks that too, but by forwarded reports, which a paused node can deliver after their process has ended.
func (c *Client) CheckBinaries(ctx context.Context) error {
	nodes, versions := c.Config.ListActiveNodes(), make([]version.Version, len(c.Config.Nodes))
	_ = RunInParallel(nodes, func(node config.Node) error {
		if status, err := c.GetStatus(ctx, node); err == nil {
			versions[node.ID] = max(status.MaxClusterVersion, version.Initial)
		}
		return nil
	})
	var target version.Version
	for _, node := range nodes {
		if !c.Config.IsSpare(node) {
			target = max(target, versions[node.ID])
		}
	}
	var outdated []string
	for _, node := range nodes {
		if versions[node.ID] != 0 && versions[node.ID] < target {
			outdated = append(outdated, node.Name)
		}
	}
	if outdated != nil {
		return fmt.Errorf("%s %s that supports cluster version %d", strings.Join(outdated, ", "), metadata.OutdatedBinaryText, target)
	}
	return nil
}
