package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// CheckCanStop returns nil if every group keeps a quorum without the named nodes. Unlike CheckHealthy it tolerates
// unreachable nodes. Every other member must vote and have caught up, so a rolling restart waits for its previous step.
func (c *Client) CheckCanStop(ctx context.Context, report *Report, names []string) error {
	if err := report.checkQuorumsWithout(names); err != nil {
		return err
	}
	remaining := slices.DeleteFunc(c.Config.ListActiveNodes(), func(node config.Node) bool {
		return slices.Contains(names, node.Name) || report.Nodes[node.ID].Error != "" || len(c.Config.Layout.ListHostedGroups(node.ID)) == 0
	})
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return RunInParallel(remaining, func(node config.Node) error {
		err := c.Call(ctx, node, http.MethodGet, "/readyz?voting=true", nil, nil)
		if concernsOnlyRetiredGroups(err, c.Config.Layout) {
			return nil
		}
		return err
	})
}

// concernsOnlyRetiredGroups recognizes the refusal of a node of the fourth release, during an upgrade from it or back.
// Its detail has a line for each replica that has not caught up, and a retired group commits nothing.
func concernsOnlyRetiredGroups(err error, l *layout.Layout) bool {
	response, isResponse := errors.AsType[*ResponseError](err)
	if !isResponse {
		return false
	}
	for line := range strings.SplitSeq(response.Detail, "\n") {
		if !slices.ContainsFunc(l.Groups, func(g layout.Group) bool {
			return g.State == layout.RetiredGroup && line == "the replica of "+g.Name+" receives no new commits"
		}) {
			return false
		}
	}
	return true
}

// CheckReachable returns an error unless the named nodes have answered. No other check tells one that fails to start from a dead one.
func (r *Report) CheckReachable(names []string) error {
	for _, node := range r.Nodes {
		if node.Error != "" && slices.Contains(names, node.Name) {
			return fmt.Errorf("node %s is not up: %s", node.Name, node.Error)
		}
	}
	return nil
}

func (r *Report) checkQuorumsWithout(names []string) error {
	if err := r.CheckLeaders(); err != nil {
		return err
	}
	isOut := map[string]bool{}
	for _, node := range r.Nodes {
		isOut[node.Name] = node.Error != "" || slices.Contains(names, node.Name)
	}
	for _, group := range r.Groups {
		var outNames []string
		for _, replica := range group.Replicas {
			if isOut[replica.Node] {
				outNames = append(outNames, replica.Node)
			} else if !replica.IsHealthy() {
				return fmt.Errorf("node %s does not vote in group %s; wait for it, or name it too", replica.Node, group.Name)
			}
		}
		if len(outNames) > layout.ReplicaCount/2 {
			return fmt.Errorf("group %s would have no quorum without %s", group.Name, joinNames(outNames))
		}
		remaining := slices.DeleteFunc(slices.Clone(group.Replicas), func(replica ReplicaReport) bool { return isOut[replica.Node] })
		if !hasConnectedQuorum(remaining) {
			return fmt.Errorf("group %s would be cut in two without %s: its other members lack direct links; repair the network first", group.Name, joinNames(outNames))
		}
	}
	return nil
}

// hasConnectedQuorum reports whether one of replicas has direct links to enough of the others, for which it can relay.
func hasConnectedQuorum(replicas []ReplicaReport) bool {
	return slices.ContainsFunc(replicas, func(center ReplicaReport) bool {
		linkedCount := 0
		for _, other := range replicas {
			if !slices.Contains(center.RelayedMembers, other.Node) && !slices.Contains(other.RelayedMembers, center.Node) {
				linkedCount++
			}
		}
		return linkedCount >= layout.QuorumSize
	})
}
