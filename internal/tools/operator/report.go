package operator

import (
	"errors"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// Replica states that this package interprets. StateUnreachable is its own addition to those that nodes report.
const (
	StateLeader      = "leader"
	StateFollower    = "follower"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
)

// Report is the merged status of a cluster. Its slices are in the order of the cluster file.
type Report struct {
	ClusterID string        `json:"cluster_id"`
	Nodes     []NodeReport  `json:"nodes"`
	Groups    []GroupReport `json:"groups"`
	// RetiredGroups has the order groups that a resize has replaced, and that still serve their events.
	RetiredGroups []GroupReport `json:"retired_groups,omitempty"`
	// standbyGroups has those of listGroupsOfStandbySets, on which no checkout depends.
	standbyGroups []GroupReport
	Topology      TopologyReport `json:"topology"`
	// FailedPaths is set by CheckPaths.
	FailedPaths []string `json:"failed_paths,omitempty"`
}

// NodeReport describes one node.
type NodeReport struct {
	Name       string `json:"name"`
	Role       string `json:"role"`
	Zone       string `json:"zone"`
	APIAddress string `json:"api_address"`
	IsSpare    bool   `json:"spare,omitzero"`
	// IsRetired means that the machine was replaced or removed, and is not queried.
	IsRetired   bool   `json:"retired,omitzero"`
	Version     string `json:"version,omitempty"`
	LeaderCount int    `json:"leader_count"`
	// Error says why the node's status is unavailable.
	Error        string             `json:"error,omitempty"`
	StorageError string             `json:"storage_error,omitempty"`
	Disk         *control.DiskSpace `json:"disk,omitempty"`
	Problems     []control.Problem  `json:"problems,omitempty"`
	// isCutOff is set by CheckSpares.
	isCutOff bool
}

// listProblems describes the node's repaired problems, or its other problems.
func (n *NodeReport) listProblems(isRepaired bool) []string {
	var lines []string
	if n.StorageError != "" && !isRepaired {
		lines = append(lines, fmt.Sprintf("node %s cannot write: %s", n.Name, n.StorageError))
	}
	for _, problem := range n.Problems {
		if problem.IsRepaired == isRepaired {
			lines = append(lines, fmt.Sprintf("node %s: %s", n.Name, problem))
		}
	}
	return lines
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
	// Disagreement says how the group's view contradicts that of the replica.
	Disagreement string `json:"disagreement,omitempty"`
}

// IsHealthy reports whether the replica votes, and exchanges messages with its group's leader.
func (r ReplicaReport) IsHealthy() bool {
	return r.Disagreement == "" && (r.State == StateLeader || r.State == StateFollower && r.Leader != "")
}

// getLeader returns the name of the leader in the replica's own view, or "".
func (r ReplicaReport) getLeader() string {
	if r.State == StateLeader {
		return r.Node
	}
	return r.Leader
}

// findDisagreements needs g.Leader. A deposed leader, or a follower whose messages are lost, does not notice that itself.
func (g *GroupReport) findDisagreements() {
	var unresponsiveMembers []string
	for _, replica := range g.Replicas {
		if replica.Node == g.Leader {
			unresponsiveMembers = replica.UnresponsiveMembers
		}
	}
	for i := range g.Replicas {
		switch replica := &g.Replicas[i]; {
		case g.Leader == "" || replica.getLeader() == "":
		case replica.getLeader() != g.Leader:
			replica.Disagreement = "the majority follows " + g.Leader
		case slices.Contains(unresponsiveMembers, replica.Node):
			replica.Disagreement = fmt.Sprintf("its leader %s receives nothing from it", g.Leader)
		}
	}
}

// summarizeReplicas sets the fields that derive from Replicas.
func (g *GroupReport) summarizeReplicas() {
	// A leader counts if a majority names it, which excludes a deposed one and includes one whose API is unreachable.
	votesByLeader := map[string]int{}
	var commitIndex uint64
	for _, replica := range g.Replicas {
		g.Term, commitIndex = max(g.Term, replica.Term), max(commitIndex, replica.CommitIndex)
		leader := replica.getLeader()
		votesByLeader[leader]++
		if leader != "" && votesByLeader[leader] > layout.ReplicaCount/2 {
			g.Leader = leader
		}
	}
	g.findDisagreements()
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

// CheckRetiredGroups returns an error if a retired group cannot serve its events. No checkout depends on one.
func (r *Report) CheckRetiredGroups() error {
	if problems := r.listRetiredGroupProblems(); len(problems) > 0 {
		return errors.New(problems[0])
	}
	return nil
}

func (r *Report) listRetiredGroupProblems() (problems []string) {
	for _, group := range r.RetiredGroups {
		if group.Leader != "" {
			continue
		}
		var members []string
		for _, replica := range group.Replicas {
			members = append(members, replica.Node)
		}
		problems = append(problems, fmt.Sprintf("retired group %s has no leader, so consumers cannot finish its events; "+
			"run its members %s until retired_group_retention ends", group.Name, joinNames(members)))
	}
	return problems
}

// CheckProblems returns an error if a node reports a problem that is not repaired, or if a leader is unreachable:
// it alone knows of stopped writes, an unfinished restore or a rollback.
func (r *Report) CheckProblems() error {
	var names, unreachableLeaders []string
	for _, node := range r.Nodes {
		if node.Error != "" && node.LeaderCount > 0 {
			unreachableLeaders = append(unreachableLeaders, node.Name)
		}
		if len(node.listProblems(false)) > 0 {
			names = append(names, node.Name)
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("%d of %d nodes report a problem: %s", len(names), len(r.Nodes), joinNames(names))
	}
	if len(unreachableLeaders) > 0 {
		return fmt.Errorf("the problems of groups with unreachable leaders are unknown: %s", joinNames(unreachableLeaders))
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

// listProblems describes each node and replica that is out of service or has a problem that is not repaired.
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
			fallthrough
		default:
			problems = append(problems, node.listProblems(false)...)
		}
	}
	for _, group := range r.Groups {
		for _, replica := range group.Replicas {
			if replica.IsHealthy() || reportedNodes[replica.Node] {
				continue
			}
			problem := fmt.Sprintf("group %s on node %s is in state %s", group.Name, replica.Node, replica.State)
			switch {
			case replica.WaitingFor != "":
				problem += ", waiting for: " + replica.WaitingFor
			case replica.Disagreement != "":
				problem += ", but " + replica.Disagreement
			case replica.Leader == "":
				problem += " and knows no leader"
			}
			problems = append(problems, problem)
		}
	}
	return append(problems, r.FailedPaths...)
}
