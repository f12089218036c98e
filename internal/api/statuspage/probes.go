package statuspage

import (
	"fmt"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// A probe fails after a storefront's timeout, so by itself it cannot tell a path that is down from a slow one.
// A path counts as down only if there is other evidence of its cause.

// failureCause is why a group has failed a probe.
type failureCause uint8

const (
	// unwritableGroup lacks a quorum without its members that cannot write.
	unwritableGroup failureCause = iota
	// stoppedGroup reports a problem, which explains it better than the network.
	stoppedGroup
	leaderlessGroup
	// cutOffGroup has its leader among the nodes that are cut off.
	cutOffGroup
	// lateGroup has no known cause, and may still commit.
	lateGroup
	failureCauseCount
)

// probeSummary merges the probes of the nodes that are not cut off.
type probeSummary struct {
	probingNodeCount          int
	cutNodes, unwritableNodes nameSet
	// lateNodes have a late probe of a group that answers most nodes, as in the first seconds of a cut.
	lateNodes    nameSet
	failedGroups [failureCauseCount]nameSet
	// downShare estimates the share of one-line checkouts that need a failed group other than a lateGroup.
	downShare float64
}

func (o *Overview) summarizeProbes(nodes []nodeState) *probeSummary {
	s := &probeSummary{cutNodes: o.findCutNodes(nodes), unwritableNodes: nameSet{}, lateNodes: nameSet{}}
	causes := o.listPossibleCauses(s.cutNodes)
	for cause := range s.failedGroups {
		s.failedGroups[cause] = nameSet{}
	}
	var probes []control.Probe
	var probingNodes []string
	answerCounts := map[string]int{}
	for i, node := range nodes {
		report := node.getLatest()
		if report == nil {
			continue
		}
		s.unwritableNodes[o.Nodes[i].Name] = isUnableToWrite(&report.Status)
		if s.cutNodes[o.Nodes[i].Name] {
			continue
		}
		s.probingNodeCount++
		for _, probe := range report.Readiness {
			if _, isActive := causes[probe.Group]; !isActive { // The node has another epoch.
				continue
			}
			probe.FailedParticipants = slices.DeleteFunc(slices.Clone(probe.FailedParticipants), func(group string) bool {
				_, isActive := causes[group]
				return !isActive
			})
			probes, probingNodes = append(probes, probe), append(probingNodes, o.Nodes[i].Name)
			if probe.IsAnswered {
				answerCounts[probe.Group]++
			}
		}
	}
	// Where a node has no answer from a healthy order group, another node's answer may name a participant that is down.
	explainedProbes := map[string]control.Probe{}
	for _, probe := range probes {
		if hasKnownCause(probe.FailedParticipants, causes) {
			explainedProbes[probe.Group] = probe
		}
	}
	for i, probe := range probes {
		explained, isExplained := explainedProbes[probe.Group]
		switch isLate := !probe.IsAnswered && causes[probe.Group] == lateGroup; {
		case isLate && isExplained:
			s.addProbe(explained, causes)
		case isLate && answerCounts[probe.Group] > s.probingNodeCount/2:
			s.lateNodes[probingNodes[i]] = true
		default:
			s.addProbe(probe, causes)
		}
	}
	s.downShare /= float64(max(len(probes), 1))
	return s
}

func hasKnownCause(failedGroups []string, causes map[string]failureCause) bool {
	return slices.ContainsFunc(failedGroups, func(group string) bool { return causes[group] != lateGroup })
}

func (s *probeSummary) isPartlyDown() bool { return s.downShare > 0 && s.downShare < 1 }

func (s *probeSummary) addProbe(probe control.Probe, causes map[string]failureCause) {
	groups := probe.FailedParticipants
	if !probe.IsAnswered {
		groups = []string{probe.Group}
	}
	for _, group := range groups {
		s.failedGroups[causes[group]][group] = true
	}
	if hasKnownCause(groups, causes) {
		s.downShare += 1 - probe.WorkingShare
	}
}

// listPossibleCauses returns the cause that each group has if it fails a probe.
func (o *Overview) listPossibleCauses(cutNodes nameSet) map[string]failureCause {
	causes := map[string]failureCause{}
	for _, group := range o.Groups {
		switch {
		case group.storageErrorCount > 0 && group.ReportingReplicas-group.storageErrorCount <= layout.ReplicaCount/2:
			causes[group.Group] = unwritableGroup
		case cutNodes[group.Leader]:
			causes[group.Group] = cutOffGroup
		case group.hasProblem:
			causes[group.Group] = stoppedGroup
		case group.Leader == "":
			causes[group.Group] = leaderlessGroup
		default:
			causes[group.Group] = lateGroup
		}
	}
	return causes
}

// findCutNodes links each node with the order leaders that respond to it, and returns the nodes outside the largest
// connected component. A link in any recent report counts, so that a failover cuts nobody off.
func (o *Overview) findCutNodes(nodes []nodeState) nameSet {
	leaders := map[string]string{}
	for _, group := range o.Groups {
		leaders[group.Group] = group.Leader
	}
	links := map[string][]string{}
	for i, node := range nodes {
		for _, report := range node.reports {
			for _, probe := range report.Readiness {
				if name := o.Nodes[i].Name; probe.IsAnswered || !probe.IsLeaderSilent && probe.Leader == leaders[probe.Group] {
					links[name], links[probe.Leader] = append(links[name], probe.Leader), append(links[probe.Leader], name)
				}
			}
		}
	}
	largest, cutNodes := o.findLargestComponent(links), nameSet{}
	for i, node := range nodes {
		// Without a link, no order group has a leader, which is the cause to report.
		if name := o.Nodes[i].Name; len(largest) > 0 && len(node.reports) > 1 && !largest[name] {
			cutNodes[name] = true
		}
	}
	return cutNodes
}

func (o *Overview) findLargestComponent(links map[string][]string) (largest nameSet) {
	visited := nameSet{}
	for _, node := range o.Nodes {
		component := nameSet{}
		for queue := slices.Clone(links[node.Name]); len(queue) > 0; queue = queue[1:] {
			if name := queue[0]; !visited[name] {
				visited[name], component[name], queue = true, true, append(queue, links[name]...)
			}
		}
		if len(component) > len(largest) {
			largest = component
		}
	}
	return largest
}

func (o *Overview) listProbeCauses(probes *probeSummary) (causes []string) {
	if len(probes.cutNodes) > 0 {
		text := "The network has cut off " + o.describeNodes(probes.cutNodes)
		if groups := probes.failedGroups[cutOffGroup]; len(groups) > 0 {
			text += ", and with them " + o.describeGroups(groups)
		}
		causes = append(causes, text+". Check their links to the other nodes, in both directions.")
	}
	addCause := func(cause failureCause, prefix, suffix string) {
		if groups := probes.failedGroups[cause]; len(groups) > 0 {
			causes = append(causes, prefix+o.describeGroups(groups)+suffix)
		}
	}
	addCause(unwritableGroup, "Storage errors at "+o.describeNodes(probes.unwritableNodes)+" stop ", ". Check their disks.")
	addCause(stoppedGroup, "A problem listed below stops ", ".")
	addCause(leaderlessGroup, "No leader is known for ",
		fmt.Sprintf(". A group needs %d of its %d nodes running, connected and able to write.", layout.ReplicaCount/2+1, layout.ReplicaCount))
	if probes.isPartlyDown() {
		causes = append(causes, "About "+formatShare(probes.downShare)+" of checkouts need a group that is down, if carts have one line and SKUs are equally popular.")
	}
	addCause(lateGroup, fmt.Sprintf("Probes get no commit within %d ms from ", clientTimeoutMilliseconds), ". Check the network's delay and loss, the disks and the CPUs.")
	if len(probes.lateNodes) > 0 {
		causes = append(causes, fmt.Sprintf("Probes from %s get no answer within %d ms, although most nodes get one. Check the network links and the CPUs there.",
			o.describeNodes(probes.lateNodes), clientTimeoutMilliseconds))
	}
	return causes
}

// formatShare rounds to 0% or 100% only a share that is exactly that.
func formatShare(share float64) string {
	percent := math.Round(100 * min(share, 1))
	if share > 0 && share < 1 {
		percent = min(max(percent, 1), 99)
	}
	return fmt.Sprintf("%.0f%%", percent)
}
