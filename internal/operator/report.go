package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/cluster"
	"heathmoor.example/checkoutdb/internal/control"
	"heathmoor.example/checkoutdb/internal/layout"
)

// Replica states that this package interprets. StateUnreachable is its own addition to those that nodes report.
const (
	StateLeader      = "leader"
	StateFollower    = "follower"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
)

const statusTimeout = 3 * time.Second

// Report is the merged status of a cluster. Its slices are in the order of the cluster file.
type Report struct {
	ClusterID string        `json:"cluster_id"`
	Nodes     []NodeReport  `json:"nodes"`
	Groups    []GroupReport `json:"groups"`
}

// NodeReport describes one node.
type NodeReport struct {
	Name        string `json:"name"`
	Role        string `json:"role"`
	Zone        string `json:"zone"`
	APIAddress  string `json:"api_address"`
	Version     string `json:"version,omitempty"`
	LeaderCount int    `json:"leader_count"`
	// Error says why the node's status is unavailable.
	Error        string `json:"error,omitempty"`
	StorageError string `json:"storage_error,omitempty"`
}

// GroupReport describes one group.
type GroupReport struct {
	Name string `json:"name"`
	Kind string `json:"kind"`
	// Leader is the name of the leader's node, or empty if the group has none.
	Leader string `json:"leader"`
	Term   uint64 `json:"term"`
	// MaxLag is the largest Lag of the replicas.
	MaxLag uint64 `json:"max_lag"`
	// InDoubt and its age come from the replica with the highest applied index, the leader if there is one.
	InDoubt                   int             `json:"in_doubt"`
	OldestInDoubtMilliseconds int64           `json:"oldest_in_doubt_ms"`
	Replicas                  []ReplicaReport `json:"replicas"`
}

// ReplicaReport is one member's view of its group.
type ReplicaReport struct {
	Node string `json:"node"`
	control.GroupStatus
	// Lag counts committed entries that the replica has not applied. Nodes are not sampled at the same instant, so
	// it is rarely zero under load.
	Lag uint64 `json:"lag"`
}

// IsHealthy reports whether the replica votes and knows a leader.
func (r ReplicaReport) IsHealthy() bool {
	return r.State == StateLeader || r.State == StateFollower && r.Leader != ""
}

// GetStatus returns one node's own view.
func (c *Client) GetStatus(ctx context.Context, node cluster.Node) (control.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var status control.Status
	if err := c.sendRequest(ctx, node, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return control.Status{}, err
	}
	if status.Node != node.Name {
		return control.Status{}, fmt.Errorf("%s is node %q; expected %q", node.APIAddress, status.Node, node.Name)
	}
	return status, nil
}

// CollectStatus queries every node. An unreachable node is part of the report, not an error.
func (c *Client) CollectStatus(ctx context.Context) *Report {
	return c.CollectStatusFrom(ctx, c.Config.Nodes)
}

// CollectStatusFrom queries only the given nodes, and reports the others as unreachable.
func (c *Client) CollectStatusFrom(ctx context.Context, nodes []cluster.Node) *Report {
	report := &Report{ClusterID: c.Config.ClusterID}
	for _, node := range c.Config.Nodes {
		report.Nodes = append(report.Nodes, NodeReport{Name: node.Name, Role: node.Role, Zone: node.Zone, APIAddress: node.APIAddress, Error: "not queried"})
	}
	statuses := make([]control.Status, len(c.Config.Nodes))
	_ = RunInParallel(nodes, func(node cluster.Node) error {
		status, err := c.GetStatus(ctx, node)
		entry := &report.Nodes[node.ID]
		statuses[node.ID], entry.Version, entry.StorageError, entry.Error = status, status.Version, status.StorageError, ""
		if err != nil {
			entry.Error = err.Error()
		}
		return nil
	})
	for _, group := range c.Config.Layout.Groups {
		groupReport := GroupReport{Name: group.Name, Kind: group.Kind.String()}
		for _, member := range group.Members {
			view := control.GroupStatus{Group: group.Name, Kind: groupReport.Kind, State: StateUnreachable}
			views := statuses[member].Groups
			if i := slices.IndexFunc(views, func(other control.GroupStatus) bool { return other.Group == group.Name }); i >= 0 {
				view = views[i]
			}
			groupReport.Replicas = append(groupReport.Replicas, ReplicaReport{Node: report.Nodes[member].Name, GroupStatus: view})
		}
		groupReport.summarizeReplicas()
		for _, member := range group.Members {
			if report.Nodes[member].Name == groupReport.Leader {
				report.Nodes[member].LeaderCount++
			}
		}
		report.Groups = append(report.Groups, groupReport)
	}
	return report
}

// summarizeReplicas sets the fields that derive from Replicas.
func (g *GroupReport) summarizeReplicas() {
	// A leader counts if a majority names it, which excludes a deposed one and includes one whose API is unreachable.
	votesByLeader := map[string]int{}
	var commitIndex uint64
	for _, replica := range g.Replicas {
		g.Term, commitIndex = max(g.Term, replica.Term), max(commitIndex, replica.CommitIndex)
		leader := replica.Leader
		if replica.State == StateLeader {
			leader = replica.Node
		}
		if votesByLeader[leader]++; leader != "" && votesByLeader[leader] > layout.ReplicaCount/2 {
			g.Leader = leader
		}
	}
	var source ReplicaReport
	for i := range g.Replicas {
		replica := &g.Replicas[i]
		if replica.State == StateUnreachable {
			continue
		}
		replica.Lag = commitIndex - min(commitIndex, replica.AppliedIndex)
		g.MaxLag = max(g.MaxLag, replica.Lag)
		if replica.Node == g.Leader || source.Node == "" || source.Node != g.Leader && replica.AppliedIndex > source.AppliedIndex {
			source = *replica
		}
	}
	g.InDoubt, g.OldestInDoubtMilliseconds = source.InDoubt, source.OldestInDoubtMilliseconds
}

// FindLeader returns the name of the node that leads a group now.
func (c *Client) FindLeader(ctx context.Context, groupName string) (string, error) {
	group, err := c.Config.FindGroup(groupName)
	if err != nil {
		return "", err
	}
	var members []cluster.Node
	for _, member := range group.Members {
		members = append(members, c.Config.Nodes[member])
	}
	if leader := c.CollectStatusFrom(ctx, members).Groups[group.ID].Leader; leader != "" {
		return leader, nil
	}
	return "", fmt.Errorf("group %s has no leader", groupName)
}

// CheckLeaders returns an error if a group has no leader.
func (r *Report) CheckLeaders() error {
	var names []string
	for _, group := range r.Groups {
		if group.Leader == "" {
			names = append(names, group.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("%d of %d groups have no leader: %s", len(names), len(r.Groups), joinNames(names))
	}
	return nil
}

// CheckHealthy returns an error unless every group has a leader and, apart from ignoredNodes, every node and replica
// is in service. It is then safe to stop another node.
func (r *Report) CheckHealthy(ignoredNodes ...string) error {
	if err := r.CheckLeaders(); err != nil {
		return err
	}
	if problems := r.listProblems(ignoredNodes); len(problems) > 0 {
		return errors.New(problems[0])
	}
	return nil
}

// listProblems describes each node and replica that is out of service.
func (r *Report) listProblems(ignoredNodes []string) []string {
	var problems []string
	reportedNodes := map[string]bool{}
	for _, name := range ignoredNodes {
		reportedNodes[name] = true
	}
	for _, node := range r.Nodes {
		switch {
		case reportedNodes[node.Name]:
		case node.Error != "":
			reportedNodes[node.Name] = true
			problems = append(problems, fmt.Sprintf("node %s (zone %s) is unreachable: %s", node.Name, node.Zone, node.Error))
		case node.StorageError != "":
			problems = append(problems, fmt.Sprintf("node %s cannot write: %s", node.Name, node.StorageError))
		}
	}
	for _, group := range r.Groups {
		for _, replica := range group.Replicas {
			if replica.IsHealthy() || reportedNodes[replica.Node] {
				continue
			}
			problem := fmt.Sprintf("group %s on node %s is in state %s", group.Name, replica.Node, replica.State)
			if replica.WaitingFor != "" {
				problem += ", waiting for: " + replica.WaitingFor
			} else if replica.Leader == "" {
				problem += " and knows no leader"
			}
			problems = append(problems, problem)
		}
	}
	return problems
}
