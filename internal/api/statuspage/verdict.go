package statuspage

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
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

// The values of Verdict.State, besides pending. It is failing only if no checkout is decided.
const (
	working  = "working"
	impaired = "impaired"
	failing  = "failing"
)

// traffic is the measured result of the checkout requests.
type traffic struct {
	// isDeciding means that new checkouts commit or are declined.
	isDeciding bool
	// failedShare is of answerRate, which excludes the clients' errors. lateShare is of the latency histogram.
	answerRate, failedShare, lateShare float64
}

func (o *Overview) measureTraffic() traffic {
	rates := map[outcomeClass]float64{}
	for outcome, rate := range o.OutcomeRates {
		rates[o.OutcomeClasses[outcome]] += rate
	}
	decisionRate := rates[committed] + rates[declined]
	t := traffic{isDeciding: o.CommitRate+decisionRate > 0, answerRate: decisionRate + o.ReplayRate + rates[failed]}
	if t.answerRate == 0 {
		return t
	}
	t.failedShare = rates[failed] / t.answerRate
	timedRate, lateRate := 0.0, 0.0
	for _, bucket := range o.Latency {
		timedRate += bucket.Rate
		if bucket.MaxMilliseconds == nil || *bucket.MaxMilliseconds > clientTimeoutMilliseconds {
			lateRate += bucket.Rate
		}
	}
	if lateRate > 0 {
		t.lateShare = lateRate / timedRate
	}
	return t
}

// buildVerdict needs all other fields of o. While checkouts are decided, the headline comes from their outcomes, and
// the probes only explain them.
func (o *Overview) buildVerdict(probes *probeSummary) Verdict {
	measured := o.measureTraffic()
	verdict := Verdict{Causes: slices.Concat(o.listProbeCauses(probes), o.listTrafficCauses(measured), o.listInDoubtCauses()), Warnings: o.listWarnings()}
	switch {
	case o.Topology.hasMissedCutover: // The causes would name the wrong groups.
		verdict = Verdict{State: pending, Headline: "Unknown whether checkouts work", Causes: []string{o.describeMissedEpoch()}}
	case probes.probingNodeCount == 0:
		verdict.State, verdict.Headline = pending, "Checking whether checkouts work"
	case len(verdict.Causes) == 0:
		verdict.State, verdict.Headline = working, "Checkouts work"
	case !measured.isDeciding:
		verdict.State, verdict.Headline = o.describeWithoutDecisions(probes, measured)
	default:
		verdict.State, verdict.Headline = impaired, o.describeWithDecisions(probes, measured)
	}
	return verdict
}

func (o *Overview) describeWithDecisions(probes *probeSummary, measured traffic) string {
	headline := "Checkouts commit, but "
	if o.CommitRate+o.OutcomeRates[schema.OK.String()] == 0 {
		headline = "Checkouts get answers, but "
	}
	if probes.isPartlyDown() { // The retries of those checkouts inflate the share of failed requests.
		headline += "about " + formatShare(probes.downShare) + " cannot, and "
	}
	return headline + o.describeImpairment(measured)
}

func (o *Overview) describeImpairment(measured traffic) string {
	switch {
	case measured.failedShare > maxFailedShare:
		return formatShare(measured.failedShare) + " of requests fail"
	case o.ShedBatchRate > 0:
		return "some batches are refused"
	case measured.lateShare > maxFailedShare:
		return fmt.Sprintf("%s take longer than %d ms", formatShare(measured.lateShare), clientTimeoutMilliseconds)
	case len(o.listInDoubtCauses()) > 0:
		return "transactions stay in doubt"
	}
	return "probes fail"
}

// describeWithoutDecisions covers an outage, and an idle cluster.
func (o *Overview) describeWithoutDecisions(probes *probeSummary, measured traffic) (state, headline string) {
	isRefusing := measured.failedShare > 0 || o.ShedBatchRate > 0
	switch {
	case probes.isPartlyDown() && isRefusing:
		return impaired, "Nothing is committing, and about " + formatShare(probes.downShare) + " of checkouts need a group that is down"
	case probes.isPartlyDown():
		return impaired, "About " + formatShare(probes.downShare) + " of checkouts cannot commit"
	case probes.downShare == 0 && len(probes.cutNodes) > 0:
		return impaired, "Checkouts fail at " + o.describeNodes(probes.cutNodes)
	case (probes.downShare > 0 || isRefusing) && probes.probingNodeCount+len(probes.cutNodes) < len(o.Nodes):
		return failing, fmt.Sprintf("Checkouts fail at every node that %s can reach", o.Node)
	case probes.downShare > 0 || isRefusing:
		return failing, "Checkouts fail"
	case len(probes.failedGroups[lateGroup]) > 0:
		return impaired, fmt.Sprintf("Checkouts may fail or take longer than %d ms", clientTimeoutMilliseconds)
	case len(probes.lateNodes) > 0:
		return impaired, fmt.Sprintf("Checkouts may fail or take longer than %d ms at %s", clientTimeoutMilliseconds, o.describeNodes(probes.lateNodes))
	case slices.ContainsFunc(o.Groups, func(group GroupOverview) bool { return group.Kind == layout.Order.String() && group.isStuck() }):
		return failing, "Checkouts fail"
	case len(o.listInDoubtCauses()) > 0:
		return impaired, "Transactions stay in doubt"
	}
	return impaired, "Retries get answers, but " + o.describeImpairment(measured)
}

// isStuck covers what the probes miss: the group commits log entries, and yet its transactions do not end.
func (g *GroupOverview) isStuck() bool {
	return g.InDoubt > 0 && g.OldestInDoubtMilliseconds > maxInDoubtMilliseconds
}

func (o *Overview) listInDoubtCauses() []string {
	groups, oldestMilliseconds := nameSet{}, int64(0)
	for _, group := range o.Groups {
		if group.isStuck() {
			groups[group.Group], oldestMilliseconds = true, max(oldestMilliseconds, group.OldestInDoubtMilliseconds)
		}
	}
	if len(groups) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("Transactions have been in doubt for %d s in %s. Reads of their rows wait.", oldestMilliseconds/1000, o.describeGroups(groups))}
}

func (o *Overview) listTrafficCauses(measured traffic) (causes []string) {
	if measured.failedShare > maxFailedShare {
		var parts []string
		for _, outcome := range slices.Sorted(maps.Keys(o.OutcomeRates)) {
			rate := o.OutcomeRates[outcome]
			if outcome == schema.Unavailable.String() && o.abandonedRate > 0 {
				parts = append(parts, formatShare(o.abandonedRate/measured.answerRate)+" are abandoned by their clients, as after a timeout")
				rate -= o.abandonedRate
			}
			// The counters are not read at one instant, so the difference can be slightly positive.
			if share := rate / measured.answerRate; o.OutcomeClasses[outcome] == failed && share > maxFailedShare/4 {
				parts = append(parts, formatShare(share)+" end with "+outcome)
			}
		}
		causes = append(causes, "Of the checkout requests, retries included, "+strings.Join(parts, "; ")+".")
	}
	if measured.lateShare > maxFailedShare {
		causes = append(causes, fmt.Sprintf("%s of checkout requests take longer than %d ms.", formatShare(measured.lateShare), clientTimeoutMilliseconds))
	}
	if o.ShedBatchRate > 0 {
		causes = append(causes, fmt.Sprintf("%.1f batches/s are refused whole with 429.", o.ShedBatchRate))
	}
	return causes
}

func (o *Overview) describeMissedEpoch() string {
	return fmt.Sprintf("Node %s has topology epoch %d, but others have %d, so its status page is out of date. Open it at another node.",
		o.Node, o.Topology.Epoch, o.Topology.missedEpoch)
}

func (o *Overview) listWarnings() (warnings []string) {
	if o.Topology.missedEpoch > 0 {
		warnings = append(warnings, o.describeMissedEpoch())
	}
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
	if groups := appendNamedList(nil, "retired group", o.leaderlessRetiredGroups); len(groups) > 0 {
		warnings = append(warnings, "No leader is known for "+groups[0]+", so consumers cannot finish those events. Run the members until retired_group_retention ends.")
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
