package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestRepairedProblemsDoNotHideCurrentOnes(t *testing.T) {
	report, groups := new(Report), make([]layout.Group, 8)
	for i := range groups {
		groups[i].Name = fmt.Sprint("order-", i)
		report.Status.Problems = append(report.Status.Problems,
			control.Problem{Kind: "damaged_store", Group: groups[i].Name, Detail: fmt.Sprint("block ", i), IsRepaired: true},
			control.Problem{Kind: "writes_stopped", Group: groups[i].Name, Detail: "run resume-writes"})
	}
	clusterConfig := &config.Config{Layout: layout.New(groups, 0)}
	clusterConfig.Nodes = []config.Node{{Name: "n0", Zone: "a"}}
	warnings := summarize(clusterConfig, 0, []nodeState{newNodeState(report)}).Verdict.Warnings
	if !strings.Contains(warnings[0], "writes_stopped") || strings.Count(fmt.Sprint(warnings), "writes_stopped") != 1 {
		t.Fatalf("expected writes_stopped first and once, got %q", warnings)
	}
}

func TestCauseNamesDisksThatTakeTheQuorum(t *testing.T) {
	const healthy, full, stalled, stopped = 0, 1, 2, 3
	for _, c := range []struct {
		members       [layout.ReplicaCount]int
		expectedCause string
	}{
		{[...]int{healthy, healthy, stalled, stalled, stalled}, "Storage errors at nodes n2, n3, n4"},
		{[...]int{healthy, healthy, full, stalled, stopped}, "Storage errors at nodes n2, n3"},
		{[...]int{healthy, healthy, healthy, full, stopped}, "Probes get no commit"},
	} {
		group := layout.Group{Name: "order-0"}
		clusterConfig, nodes := new(config.Config), make([]nodeState, layout.ReplicaCount)
		for i, member := range c.members {
			group.Members[i] = layout.NodeID(i)
			clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{Name: fmt.Sprint("n", i), Zone: "a"})
			report := &Report{Readiness: control.Readiness{{Group: group.Name}}}
			report.Status.Groups = []control.GroupStatus{{Group: group.Name, Leader: "n0"}}
			switch nodes[i] = newNodeState(report); member {
			case full:
				report.Status.StorageError = "no space left"
			case stalled:
				report.Status.Problems = []control.Problem{{Kind: "stalled_disk"}}
			case stopped:
				nodes[i].reports = nil
			}
		}
		clusterConfig.Layout = layout.New([]layout.Group{group}, 0)
		if causes := summarize(clusterConfig, 0, nodes).Verdict.Causes; len(causes) != 1 || !strings.HasPrefix(causes[0], c.expectedCause) {
			t.Errorf("members %v have the causes %q, expected %q", c.members, causes, c.expectedCause)
		}
	}
}

// modelCluster has 60 nodes in 12 replica sets. Each of the first nine has an order group, whose leader is its first node.
type modelCluster struct {
	// Each function takes the index of a set. A nil one leaves its part healthy and idle.
	editProbe  func(set, probedSet int, probe *control.Probe)
	editReport func(set int, latest *Report)
}

func (m modelCluster) summarize() *Overview {
	const orderSetCount, setCount = 9, 12
	formatNode := func(index int) string { return fmt.Sprint("n", index) }
	clusterConfig, groups := new(config.Config), make([]layout.Group, setCount)
	var nodes []nodeState
	for index := range setCount * layout.ReplicaCount {
		set, group := index/layout.ReplicaCount, &groups[index/layout.ReplicaCount]
		group.Name, group.Members[index%layout.ReplicaCount] = fmt.Sprint("order-", set), layout.NodeID(index)
		if set >= orderSetCount {
			group.Name, group.Kind = fmt.Sprint("payment-", set-orderSetCount), layout.Payment
		}
		clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{Name: formatNode(index), Zone: "a"})
		first, latest := new(Report), &Report{UptimeMilliseconds: 1000, Outcomes: map[string]uint64{}}
		for _, report := range []*Report{first, latest} {
			report.Status.Groups = []control.GroupStatus{{Group: group.Name, Leader: formatNode(set * layout.ReplicaCount)}}
			for probedSet := range orderSetCount {
				probe := control.Probe{Group: fmt.Sprint("order-", probedSet), Leader: formatNode(probedSet * layout.ReplicaCount), IsAnswered: true, WorkingShare: 1}
				if m.editProbe != nil {
					m.editProbe(set, probedSet, &probe)
				}
				report.Readiness = append(report.Readiness, probe)
			}
		}
		if m.editReport != nil {
			m.editReport(set, latest)
		}
		nodes = append(nodes, newNodeState(first, latest))
	}
	clusterConfig.Layout = layout.New(groups, 0)
	return summarize(clusterConfig, 0, nodes)
}

// The gateways of a set without a quorum refuse their own probes, although the order leaders respond to them.
func TestUnansweredProbeHasCauseThatOtherNodesReport(t *testing.T) {
	const firstPaymentSet = 9
	verdict := modelCluster{
		editProbe: func(set, _ int, probe *control.Probe) {
			if probe.IsAnswered, probe.WorkingShare = set != firstPaymentSet, 0; probe.IsAnswered {
				probe.FailedParticipants = []string{"payment-0"}
			}
		},
		editReport: func(set int, latest *Report) {
			if latest.Outcomes["unavailable"] = 5; set == firstPaymentSet {
				latest.Status.Groups[0].Leader = ""
			}
		},
	}.summarize().Verdict
	if causes := fmt.Sprint(verdict.Causes); verdict.State != failing || !strings.HasPrefix(causes, "[No leader is known for payment group") || strings.Contains(causes, "order group") {
		t.Errorf("the verdict is %+v, expected the state %s and only the payment group among its causes", verdict, failing)
	}
}

func TestVerdictFollowsMeasuredOutcomes(t *testing.T) {
	// With a WorkingShare of a half, as when the set has one of two inventory groups, no node is ready.
	cutFirstSet := func(set, probedSet int, probe *control.Probe) {
		if probe.WorkingShare = 0.5; (set == 0) != (probedSet == 0) {
			probe.IsAnswered, probe.IsLeaderSilent, probe.WorkingShare = false, true, 0
		}
	}
	delayAll := func(_, _ int, probe *control.Probe) { probe.IsAnswered, probe.WorkingShare = false, 0 }
	setOutcomes := func(commitCount uint64, outcomes map[string]uint64) func(int, *Report) {
		return func(_ int, report *Report) {
			report.Outcomes, report.Status.Groups[0].CommittedCheckouts = outcomes, commitCount
		}
	}
	holdInDoubt := func(commitCount uint64, kind string) func(int, *Report) {
		return func(_ int, report *Report) {
			replica := &report.Status.Groups[0]
			if replica.CommittedCheckouts = commitCount; strings.HasPrefix(replica.Group, kind) {
				replica.InDoubt, replica.OldestInDoubtMilliseconds = 1, 5000
			}
		}
	}
	const cutCause = "The network has cut off nodes n0, n1, n2, n3, n4, and with them order group 0."
	for name, test := range map[string]struct {
		modelCluster
		state, headline, cause string
	}{
		"healthy": {modelCluster{nil, setOutcomes(1, map[string]uint64{"ok": 1, "invalid_request": 9})}, working, "Checkouts work", ""},
		"cut":     {modelCluster{cutFirstSet, setOutcomes(1, map[string]uint64{"ok": 4, "unavailable": 6})}, impaired, "Checkouts commit, but about 11% cannot, and 60% of requests fail", cutCause},
		"cut, and all requests need it": {
			modelCluster{cutFirstSet, setOutcomes(0, map[string]uint64{"unavailable": 6})}, impaired, "Nothing is committing, and about 11% of checkouts need a group that is down", cutCause,
		},
		"slow": {
			modelCluster{delayAll, func(_ int, r *Report) {
				r.Outcomes["ok"], r.LatencyBuckets[0], r.LatencyBuckets[len(r.LatencyBuckets)-1] = 4, 1, 3
			}},
			impaired, "Checkouts commit, but 75% take longer than 500 ms", "Probes get no commit",
		},
		"cut and idle":  {modelCluster{cutFirstSet, nil}, impaired, "About 11% of checkouts cannot commit", cutCause},
		"slow and idle": {modelCluster{delayAll, nil}, impaired, "Checkouts may fail or take longer than 500 ms", "Probes get no commit"},
		"every request times out before its commit": {
			modelCluster{delayAll, setOutcomes(1, map[string]uint64{"unavailable": 5})}, impaired, "Checkouts commit, but 100% of requests fail", "Probes get no commit",
		},
		"nothing commits":     {modelCluster{delayAll, setOutcomes(0, map[string]uint64{"unavailable": 5})}, failing, "Checkouts fail", "Probes get no commit"},
		"writes are refused":  {modelCluster{nil, setOutcomes(0, map[string]uint64{"writes_stopped": 5})}, failing, "Checkouts fail", "Of the checkout requests"},
		"sold out and shed":   {modelCluster{nil, setOutcomes(0, map[string]uint64{"out_of_stock": 1, "overloaded": 999})}, impaired, "Checkouts get answers, but 99% of requests fail", "Of the"},
		"delivery held":       {modelCluster{nil, holdInDoubt(1, "payment")}, impaired, "Checkouts commit, but transactions stay in doubt", "Transactions"},
		"delivery held, idle": {modelCluster{nil, holdInDoubt(0, "payment")}, impaired, "Transactions stay in doubt", "Transactions"},
		"decisions held":      {modelCluster{nil, holdInDoubt(0, "")}, failing, "Checkouts fail", "Transactions"},
	} {
		verdict := test.summarize().Verdict
		if verdict.State != test.state || verdict.Headline != test.headline || !strings.HasPrefix(strings.Join(verdict.Causes, " "), test.cause) {
			t.Errorf("%s: got %+v, expected the state %s, the headline %q and the first cause %q", name, verdict, test.state, test.headline, test.cause)
		}
	}
}
