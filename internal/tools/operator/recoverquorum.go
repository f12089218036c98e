package operator

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// QuorumRecovery gives up the disks of some nodes, and waits until their groups serve. All its state is on the nodes, so
// another one with the same names finishes an interrupted one.
type QuorumRecovery struct {
	client    *Client
	lostNames []string
	// groups has every group with a lost member.
	groups []*layout.Group
	// hasStarted means that a node may have given up a disk.
	hasStarted bool
}

// refusal is an error that waiting does not end.
type refusal struct{ error }

// NewQuorumRecovery checks lostNames against the configuration.
func (c *Client) NewQuorumRecovery(lostNames []string) (*QuorumRecovery, error) {
	if len(lostNames) == 0 {
		return nil, errors.New("--lost names no node")
	}
	r := &QuorumRecovery{client: c, lostNames: slices.Compact(slices.Sorted(slices.Values(lostNames)))}
	for _, name := range r.lostNames {
		node, err := c.Config.FindNode(name)
		if err != nil {
			return nil, fmt.Errorf("--lost: %w", err)
		}
		if len(c.Config.Layout.ListHostedGroups(node.ID)) == 0 {
			return nil, fmt.Errorf("--lost: node %s is a member of no group, so it has no disk to give up", name)
		}
	}
	for _, group := range slices.Concat(c.Config.Layout.ListActiveGroups(), listGroupsOfStandbySets(c.Config.Layout)) {
		lostCount := 0
		for _, member := range group.Members {
			if r.isLost(c.Config.Nodes[member].Name) {
				lostCount++
			}
		}
		if lostCount == layout.ReplicaCount {
			return nil, fmt.Errorf("--lost names all members of group %s, so no log is left to continue. %s", group.Name, control.DataLossRemedies)
		}
		if lostCount > 0 {
			r.groups = append(r.groups, group)
		}
	}
	return r, nil
}

func (r *QuorumRecovery) isLost(nodeName string) bool { return slices.Contains(r.lostNames, nodeName) }

// ListGroupNames returns the groups with a lost member.
func (r *QuorumRecovery) ListGroupNames() (names []string) {
	for _, group := range r.groups {
		names = append(names, group.Name)
	}
	return names
}

// Run returns nil once the groups serve. It calls onWait whenever the cause of its wait changes.
func (r *QuorumRecovery) Run(ctx context.Context, onWait func(cause error)) error {
	var refused refusal
	var lastCause string
	err := WaitUntil(ctx, func() error {
		err := r.advance(ctx)
		if errors.As(err, &refused) {
			return nil
		}
		if err != nil && ctx.Err() == nil && err.Error() != lastCause {
			lastCause = err.Error()
			onWait(err)
		}
		return err
	})
	if err = errors.Join(err, refused.error); err != nil && !r.hasStarted {
		return fmt.Errorf("%w\nThis run has given up no disk", err)
	}
	return err
}

// advance repeats the request until it has had its effect, because a node may restart before it has stored it.
func (r *QuorumRecovery) advance(ctx context.Context) error {
	report := r.client.CollectStatus(ctx)
	if !r.hasStarted {
		if err := r.checkPreconditions(report); err != nil {
			return err
		}
		r.hasStarted = true
	}
	if err := r.checkGroupsRecovered(report); err != nil {
		return errors.Join(err, r.sendRequests(ctx, report))
	}
	if problem, isFound := r.findProblem(report, control.RolledBackProblem); isFound {
		return refusal{fmt.Errorf("the disks are given up, but the groups cannot resume: %s", problem)}
	}
	if problem, isFound := r.findProblem(report, control.UnconfirmedProblem); isFound {
		return errors.New(problem.String())
	}
	if _, isFound := r.findProblem(report, control.WritesStoppedProblem); isFound { // The probes of CheckPaths are refused too.
		return report.CheckLeaders()
	}
	return r.client.CheckPaths(ctx, report)
}

func (r *QuorumRecovery) sendRequests(ctx context.Context, report *Report) error {
	if len(r.lostNames) == 0 {
		return nil
	}
	var nodes []config.Node
	for _, node := range r.client.Config.Nodes {
		if report.Nodes[node.ID].Error == "" && slices.ContainsFunc(r.groups, func(group *layout.Group) bool { return group.FindMember(node.ID) >= 0 }) {
			nodes = append(nodes, node)
		}
	}
	return RunInParallel(nodes, func(node config.Node) error {
		return r.client.Call(ctx, node, http.MethodPost, "/v1/recover-quorum", control.RecoverQuorum{Lost: r.lostNames}, nil)
	})
}

func (r *QuorumRecovery) checkPreconditions(report *Report) error {
	for _, name := range slices.Clone(r.lostNames) {
		isIntact, err := r.inspectLostNode(report, name)
		switch {
		case err != nil:
			return err
		case isIntact && r.hasReturned(report, name): // This run repeats an earlier one.
			r.lostNames = slices.DeleteFunc(r.lostNames, func(other string) bool { return other == name })
		case isIntact:
			return refusal{fmt.Errorf("node %s is running with intact logs, so its disk is not lost. Remove it from --lost or, if it has the wrong disk, stop it", name)}
		}
	}
	for _, group := range r.groups {
		if err := r.checkRemainingMembers(report.findGroup(group.Name)); err != nil {
			return err
		}
	}
	return nil
}

// inspectLostNode reports whether a node runs without a damaged replica.
func (r *QuorumRecovery) inspectLostNode(report *Report, name string) (isIntact bool, err error) {
	if !slices.ContainsFunc(report.Nodes, func(node NodeReport) bool { return node.Name == name && node.Error == "" }) {
		return false, nil
	}
	isIntact = true
	for _, replica := range r.listReplicas(report) {
		switch {
		case replica.Node != name:
		case replica.State == StateUnreachable:
			return false, fmt.Errorf("node %s is starting, and its logs may be intact", name)
		case replica.WaitReason == string(recovery.CheckpointTransfer):
			return false, refusal{fmt.Errorf("node %s is receiving the checkpoint that makes its log of group %s usable. "+
				"Wait for the transfer or, if it keeps failing, stop the node", name, replica.Group)}
		case replica.IsDamaged:
			isIntact = false
		}
	}
	return isIntact, nil
}

func (r *QuorumRecovery) hasReturned(report *Report, name string) bool {
	return slices.ContainsFunc(r.listReplicas(report), func(replica ReplicaReport) bool { return slices.Contains(replica.ReturnedMembers, name) })
}

func (r *QuorumRecovery) listReplicas(report *Report) (replicas []ReplicaReport) {
	for _, group := range r.groups {
		replicas = append(replicas, report.findGroup(group.Name).Replicas...)
	}
	return replicas
}

// checkRemainingMembers anticipates recovery.Evaluate, so that a request which cannot succeed changes nothing.
func (r *QuorumRecovery) checkRemainingMembers(group *GroupReport) error {
	if group.Leader != "" {
		return nil
	}
	var unreachable, damaged []string
	intactCount := 0
	for _, replica := range group.Replicas {
		switch {
		case r.isLost(replica.Node) || group.isGivenUp(replica.Node):
		case replica.State == StateUnreachable:
			unreachable = append(unreachable, replica.Node)
		case !replica.IsDamaged || replica.WaitReason == string(recovery.CheckpointTransfer):
			intactCount++
		default:
			damaged = append(damaged, replica.Node)
		}
	}
	switch {
	case unreachable != nil:
		return fmt.Errorf("group %s needs the reports of %s; start them, or add them to --lost", group.Name, joinSortedNames(unreachable))
	case intactCount == 0:
		return refusal{fmt.Errorf("no other member of group %s has an intact log: those of %s are empty, old or corrupt. %s",
			group.Name, joinSortedNames(damaged), control.DataLossRemedies)}
	case damaged != nil && intactCount < layout.QuorumSize:
		return refusal{fmt.Errorf("the disks of %s have lost writes of group %s too. Start them from their latest disks, or add them to --lost",
			joinSortedNames(damaged), group.Name)}
	}
	return nil
}

// isGivenUp reports whether a replica has stored that the disk of a node is given up.
func (g *GroupReport) isGivenUp(nodeName string) bool {
	return slices.ContainsFunc(g.Replicas, func(replica ReplicaReport) bool { return slices.Contains(replica.LostMembers, nodeName) })
}

func (g *GroupReport) listUnreachableMembers() (names []string) {
	for _, replica := range g.Replicas {
		if replica.State == StateUnreachable {
			names = append(names, replica.Node)
		}
	}
	return names
}

// checkGroupsRecovered requires a leader in each group, and that its running members have given up the absent lost ones.
func (r *QuorumRecovery) checkGroupsRecovered(report *Report) error {
	for _, group := range r.groups {
		status := report.findGroup(group.Name)
		if stopped := status.listUnreachableMembers(); len(stopped) >= layout.QuorumSize && status.isGivenUp(stopped[0]) {
			return fmt.Errorf("group %s needs three running members: start %d of %s on empty data directories",
				group.Name, len(stopped)+layout.QuorumSize-layout.ReplicaCount, joinSortedNames(stopped))
		}
		for _, replica := range status.Replicas {
			if replica.State == StateUnreachable {
				continue
			}
			for _, name := range status.listUnreachableMembers() {
				if r.isLost(name) && !slices.Contains(replica.LostMembers, name) {
					return fmt.Errorf("node %s has not given up %s yet, and will not while it receives messages from that node", replica.Node, name)
				}
			}
			if replica.WaitingFor != "" && (status.Leader == "" || replica.WaitReason == string(recovery.Checkpoint) && r.isLost(replica.Node)) {
				return fmt.Errorf("group %s on node %s waits for %s", group.Name, replica.Node, replica.WaitingFor)
			}
		}
		if status.Leader == "" {
			return fmt.Errorf("group %s has no leader", group.Name)
		}
	}
	return nil
}

func (r *QuorumRecovery) findProblem(report *Report, kind control.ProblemKind) (problem control.Problem, isFound bool) {
	for _, replica := range r.listReplicas(report) {
		for _, problem := range replica.Problems {
			if problem.Kind == kind {
				return problem, true
			}
		}
	}
	return control.Problem{}, false
}

func joinSortedNames(names []string) string {
	return strings.Join(slices.Sorted(slices.Values(names)), ", ")
}
