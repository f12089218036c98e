package operator

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const statusTimeout = 3 * time.Second

const replacedNodeProblem control.ProblemKind = "replaced_node"

// GetStatus returns one node's own view.
func (c *Client) GetStatus(ctx context.Context, node config.Node) (control.Status, error) {
	if c.retirements.getKeys().HasRetiredMachine(node.Name) { // c.Config lacks that while the cluster is down.
		return control.Status{}, fmt.Errorf("the machine is retired, according to %s", config.RetiredKeysFile)
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var status control.Status
	if err := c.exchangeJSON(ctx, node, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return control.Status{}, err
	}
	if status.Node != node.Name {
		return control.Status{}, fmt.Errorf("%s is node %q; expected %q", node.APIAddress, status.Node, node.Name)
	}
	return status, nil
}

// CollectStatus queries every node. An unreachable node is part of the report, not an error.
func (c *Client) CollectStatus(ctx context.Context) *Report {
	return c.CollectStatusFrom(ctx, c.Config.ListActiveNodes())
}

// CollectStatusFrom queries only the given nodes, and reports the others as unreachable.
func (c *Client) CollectStatusFrom(ctx context.Context, nodes []config.Node) *Report {
	report := &Report{ClusterID: c.Config.ClusterID}
	for _, node := range c.Config.Nodes {
		entry := NodeReport{Name: node.Name, Role: node.Role, Zone: node.Zone, APIAddress: node.APIAddress, IsSpare: c.Config.IsSpare(node), IsRetired: node.IsRetired}
		if !node.IsRetired {
			entry.Error = "not queried"
		}
		report.Nodes = append(report.Nodes, entry)
	}
	statuses := make([]control.Status, len(c.Config.Nodes))
	_ = RunInParallel(nodes, func(node config.Node) error {
		status, err := c.GetStatus(ctx, node)
		entry := &report.Nodes[node.ID]
		statuses[node.ID], entry.Version, entry.StorageError, entry.Error = status, status.Version, status.StorageError, ""
		entry.Disk, entry.Problems = status.Disk, append(status.Problems, c.listCredentialProblems(node, status, err)...)
		if err != nil {
			entry.Error = err.Error()
		}
		return nil
	})
	for _, group := range c.Config.Layout.ListActiveGroups() {
		groupReport := report.summarizeGroup(group, statuses)
		for _, member := range group.Members {
			if report.Nodes[member].Name == groupReport.Leader {
				report.Nodes[member].LeaderCount++
			}
		}
		report.Groups = append(report.Groups, groupReport)
	}
	for i := range c.Config.Layout.Groups {
		if group := &c.Config.Layout.Groups[i]; group.State == layout.RetiredGroup && group.Kind == layout.Order {
			report.RetiredGroups = append(report.RetiredGroups, report.summarizeGroup(group, statuses))
		}
	}
	for _, group := range listGroupsOfStandbySets(c.Config.Layout) {
		report.standbyGroups = append(report.standbyGroups, report.summarizeGroup(group, statuses))
	}
	report.summarizeTopology(c.Config, statuses)
	report.Topology.Assumption = c.DescribeAssumption()
	return report
}

// listGroupsOfStandbySets returns the importing and retired groups whose members host no active one.
func listGroupsOfStandbySets(l *layout.Layout) (groups []*layout.Group) {
	for i := range l.Groups {
		group := &l.Groups[i]
		if group.State.HasReplicas() && !slices.ContainsFunc(l.ListActiveGroups(), func(active *layout.Group) bool { return active.FindMember(group.Members[0]) >= 0 }) {
			groups = append(groups, group)
		}
	}
	return groups
}

// findGroup returns a report without replicas if r lacks the group. After a resize, a group's ID is not its index.
func (r *Report) findGroup(name string) *GroupReport {
	for _, groups := range [][]GroupReport{r.Groups, r.standbyGroups} {
		if i := slices.IndexFunc(groups, func(group GroupReport) bool { return group.Name == name }); i >= 0 {
			return &groups[i]
		}
	}
	return &GroupReport{Name: name}
}

// summarizeGroup takes the statuses by node.
func (r *Report) summarizeGroup(group *layout.Group, statuses []control.Status) GroupReport {
	groupReport := GroupReport{Name: group.Name, Kind: group.Kind.String()}
	for _, member := range group.Members {
		view := control.GroupStatus{Group: group.Name, Kind: groupReport.Kind, State: StateUnreachable}
		views := statuses[member].Groups
		if i := slices.IndexFunc(views, func(other control.GroupStatus) bool { return other.Group == group.Name }); i >= 0 {
			view = views[i]
		}
		groupReport.Replicas = append(groupReport.Replicas, ReplicaReport{Node: r.Nodes[member].Name, GroupStatus: view})
	}
	groupReport.summarizeReplicas()
	return groupReport
}

// listCredentialProblems returns the problems that a node cannot report itself, given the result of GetStatus.
func (c *Client) listCredentialProblems(node config.Node, status control.Status, err error) []control.Problem {
	if certificateError := (*tls.CertificateVerificationError)(nil); errors.As(err, &certificateError) {
		return []control.Problem{{Kind: control.InvalidAPICertificate, Detail: "clients refuse the node's API certificate; renew it, and distribute the configuration"}}
	}
	if isUnauthorized(err) {
		return []control.Problem{{Kind: control.OutdatedTokenProblem, Detail: "the node refuses this directory's admin token, so one of them has missed a rotation; distribute the configuration"}}
	}
	if slices.ContainsFunc(status.TokenHashes, func(hash string) bool { return slices.Contains(c.revokedTokens, hash) }) {
		return []control.Problem{{Kind: control.OutdatedTokenProblem, Detail: "the node accepts a revoked token; distribute the configuration"}}
	}
	if status.Generation != nil && *status.Generation < node.Generation {
		return []control.Problem{{Kind: replacedNodeProblem, Detail: fmt.Sprintf("the process has generation %d, but %s has %d; "+
			"distribute the configuration, and start the node with its new key", *status.Generation, config.FileName, node.Generation)}}
	}
	return nil
}

// FindLeader returns the name of the node that leads a group now.
func (c *Client) FindLeader(ctx context.Context, groupName string) (string, error) {
	group, err := c.Config.FindGroup(groupName)
	if err != nil {
		return "", err
	}
	var members []config.Node
	for _, member := range group.Members {
		members = append(members, c.Config.Nodes[member])
	}
	if leader := c.CollectStatusFrom(ctx, members).findGroup(group.Name).Leader; leader != "" {
		return leader, nil
	}
	return "", fmt.Errorf("group %s has no leader", groupName)
}
