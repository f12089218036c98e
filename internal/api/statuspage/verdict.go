package statuspage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// clientTimeoutMilliseconds is a storefront's timeout, and a bound of the latency histogram.
	clientTimeoutMilliseconds = 500
	// maxFailedShare is the share of late or refused checkouts above which the verdict says so.
	maxFailedShare = 0.01
	// maxInDoubtMilliseconds exceeds a failover.
	maxInDoubtMilliseconds = 2000
)

// Verdict says whether checkouts work and, if not, where and why.
type Verdict struct {
	// State is pending, working, impaired or failing.
	State    string `json:"state"`
	Headline string `json:"headline"`
	// Causes explains why checkouts fail. Warnings lists the problems of nodes and clients, even if checkouts work.
	Causes   []string `json:"causes"`
	Warnings []string `json:"warnings"`
}

// probeSummary merges the nodes' probes. Its sets hold names.
type probeSummary struct {
	reportingNodeCount int
	unreadyNodes       nameSet
	// unansweredNodes got no answer from some of silentCoordinators, although those groups have leaders.
	unansweredNodes, silentCoordinators nameSet
	// silentParticipants have leaders, and commit nothing for some order group.
	silentParticipants nameSet
	// leaderlessGroups failed a probe and have no known leader.
	leaderlessGroups nameSet
	// problemGroups failed a probe and report a problem, which explains it better than the network.
	problemGroups nameSet
	// unwritableGroups failed a probe, and lack a quorum without their members in unwritableNodes.
	unwritableGroups, unwritableNodes nameSet
}

func (o *Overview) summarizeProbes(nodes []nodeState) *probeSummary {
	s := &probeSummary{
		unreadyNodes: nameSet{}, unansweredNodes: nameSet{}, silentCoordinators: nameSet{}, silentParticipants: nameSet{},
		leaderlessGroups: nameSet{}, problemGroups: nameSet{}, unwritableGroups: nameSet{}, unwritableNodes: nameSet{},
	}
	hasLeader, hasProblem, isUnwritable := nameSet{}, nameSet{}, nameSet{}
	for _, group := range o.Groups {
		hasLeader[group.Group] = group.Leader != ""
		hasProblem[group.Group] = group.hasProblem
		isUnwritable[group.Group] = group.storageErrorCount > 0 && group.ReportingReplicas-group.storageErrorCount <= layout.ReplicaCount/2
	}
	for i, node := range nodes {
		if node.latest == nil {
			continue
		}
		s.reportingNodeCount++
		s.unwritableNodes[o.Nodes[i].Name] = isUnableToWrite(&node.latest.Status)
		if node.latest.Readiness.Check() != nil {
			s.unreadyNodes[o.Nodes[i].Name] = true
		}
		for _, probe := range node.latest.Readiness {
			switch {
			case probe.IsAnswered:
			case isUnwritable[probe.Group]:
				s.unwritableGroups[probe.Group] = true
			case hasProblem[probe.Group]:
				s.problemGroups[probe.Group] = true
			case hasLeader[probe.Group]:
				s.unansweredNodes[o.Nodes[i].Name], s.silentCoordinators[probe.Group] = true, true
			default:
				s.leaderlessGroups[probe.Group] = true
			}
			for _, participant := range probe.FailedParticipants {
				switch {
				case isUnwritable[participant]:
					s.unwritableGroups[participant] = true
				case hasProblem[participant]:
					s.problemGroups[participant] = true
				case hasLeader[participant]:
					s.silentParticipants[participant] = true
				default:
					s.leaderlessGroups[participant] = true
				}
			}
		}
	}
	return s
}

// buildVerdict needs all other fields of o.
func (o *Overview) buildVerdict(nodes []nodeState) Verdict {
	probes := o.summarizeProbes(nodes)
	trafficCauses := append(o.listInDoubtCauses(), o.listTrafficCauses()...)
	verdict := Verdict{Causes: append(o.listProbeCauses(probes), trafficCauses...), Warnings: o.listWarnings()}
	switch unreadyCount := len(probes.unreadyNodes); {
	case probes.reportingNodeCount == 0:
		verdict.State, verdict.Headline = "pending", "Checking whether checkouts work"
	case unreadyCount == len(o.Nodes):
		verdict.State, verdict.Headline = "failing", "Checkouts fail"
	case unreadyCount == probes.reportingNodeCount:
		verdict.State, verdict.Headline = "failing", fmt.Sprintf("Checkouts fail at every node that %s can reach", o.Node)
	case unreadyCount > 0:
		verdict.State, verdict.Headline = "impaired", "Checkouts fail at "+o.describeNodes(probes.unreadyNodes)
	case len(trafficCauses) > 0 && o.HasRates && !o.hasDecidedCheckouts():
		verdict.State, verdict.Headline = "failing", "Checkouts fail"
	case len(verdict.Causes) > 0:
		verdict.State, verdict.Headline = "impaired", "Some checkouts fail"
	default:
		verdict.State, verdict.Headline = "working", "Checkouts work"
	}
	return verdict
}

func (o *Overview) hasDecidedCheckouts() bool {
	for outcome, rate := range o.OutcomeRates {
		if rate > 0 && outcome != "unavailable" && outcome != "overloaded" {
			return true
		}
	}
	return false
}

// listInDoubtCauses covers what the probes miss: every group commits log entries, and yet transactions get no decision.
func (o *Overview) listInDoubtCauses() []string {
	groups, oldestMilliseconds := nameSet{}, int64(0)
	for _, group := range o.Groups {
		if group.InDoubt > 0 && group.OldestInDoubtMilliseconds > maxInDoubtMilliseconds {
			groups[group.Group], oldestMilliseconds = true, max(oldestMilliseconds, group.OldestInDoubtMilliseconds)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Transactions have been in doubt for %d s in %s.", oldestMilliseconds/1000, o.describeGroups(groups))}
}

func (o *Overview) listProbeCauses(probes *probeSummary) (causes []string) {
	if len(probes.unwritableGroups) > 0 {
		causes = append(causes, fmt.Sprintf("Storage errors at %s stop %s. Check their disks.", o.describeNodes(probes.unwritableNodes), o.describeGroups(probes.unwritableGroups)))
	}
	if len(probes.problemGroups) > 0 {
		causes = append(causes, fmt.Sprintf("A problem listed below stops %s.", o.describeGroups(probes.problemGroups)))
	}
	if len(probes.leaderlessGroups) > 0 {
		causes = append(causes, fmt.Sprintf("No leader is known for %s. A group needs %d of its %d nodes running, connected and able to write.",
			o.describeGroups(probes.leaderlessGroups), layout.ReplicaCount/2+1, layout.ReplicaCount))
	}
	if len(probes.silentParticipants) > 0 {
		causes = append(causes, fmt.Sprintf("The order groups get no commits from %s. Check the network between their nodes, and the disks.",
			o.describeGroups(probes.silentParticipants)))
	}
	if len(probes.unansweredNodes) > 0 {
		causes = append(causes, fmt.Sprintf("No commits of %s reach %s. Check the network between the nodes, in both directions.",
			o.describeGroups(probes.silentCoordinators), o.describeNodes(probes.unansweredNodes)))
	}
	return causes
}

func (o *Overview) listTrafficCauses() (causes []string) {
	answerRate, lateRate := o.ReplayRate, 0.0
	for _, rate := range o.OutcomeRates {
		answerRate += rate
	}
	for _, bucket := range o.Latency {
		if bucket.MaxMilliseconds == nil || *bucket.MaxMilliseconds > clientTimeoutMilliseconds {
			lateRate += bucket.Rate
		}
	}
	addCause := func(rate float64, text string) {
		if rate > maxFailedShare*answerRate {
			causes = append(causes, fmt.Sprintf("%.0f%% of checkouts %s.", 100*rate/max(rate, answerRate), text))
		}
	}
	addCause(o.abandonedRate, "are abandoned by their clients, as after a timeout")
	addCause(o.OutcomeRates["unavailable"]-o.abandonedRate, "end with 503")
	addCause(o.OutcomeRates["overloaded"], "are refused with 429")
	addCause(lateRate, fmt.Sprintf("take longer than %d ms", clientTimeoutMilliseconds))
	if o.ShedBatchRate > 0 {
		causes = append(causes, fmt.Sprintf("%.1f batches/s are refused whole with 429.", o.ShedBatchRate))
	}
	return causes
}

func (o *Overview) listWarnings() (warnings []string) {
	unreachableNodes, nodesByProblem := nameSet{}, map[string]nameSet{}
	for _, node := range o.Nodes {
		if node.State == unreachable {
			unreachableNodes[node.Name] = true
			continue
		}
		for _, problem := range node.Problems {
			if nodesByProblem[problem] == nil {
				nodesByProblem[problem] = nameSet{}
			}
			nodesByProblem[problem][node.Name] = true
		}
	}
	if len(unreachableNodes) > 0 {
		warnings = append(warnings, fmt.Sprintf("Node %s cannot reach %s. Those figures are missing; in a partition, open this page on the other side too.",
			o.Node, o.describeNodes(unreachableNodes)))
	}
	if o.WrongTokenRate > 0 {
		warnings = append(warnings, fmt.Sprintf("%.1f checkout requests/s are refused for a missing or wrong token.", o.WrongTokenRate))
	}
	var repaired []string
	for _, problem := range slices.Sorted(maps.Keys(nodesByProblem)) {
		if text := "At " + o.describeNodes(nodesByProblem[problem]) + ": " + problem; strings.HasPrefix(problem, repairedPrefix) {
			repaired = append(repaired, text)
		} else {
			warnings = append(warnings, text)
		}
	}
	return truncateList(append(warnings, repaired...))
}
