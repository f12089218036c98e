package statuspage

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// newSetConfig has one replica set, of the nodes n0 to n4.
func newSetConfig(groups ...layout.Group) *config.Config {
	clusterConfig := new(config.Config)
	for id := range layout.NodeID(layout.ReplicaCount) {
		clusterConfig.Nodes = append(clusterConfig.Nodes, config.Node{ID: id, Name: fmt.Sprint("n", id)})
		for i := range groups {
			groups[i].ID, groups[i].Members[id] = layout.GroupID(i), id
		}
	}
	clusterConfig.Layout = layout.New(groups, 0)
	return clusterConfig
}

// In each script the cluster receives and commits 2,000 checkouts in every second.
func TestRatesStayConstantWhileLoadMoves(t *testing.T) {
	const rate, changeSecond = 2000, 5
	serve := func(report *Report, group int) {
		report.Arrivals += rate
		report.Status.Groups[group].CommittedCheckouts += rate
		report.Status.Groups[group].LeaderCheckouts += rate
	}
	newProcess := func() *Report {
		return &Report{HasLeaderCheckouts: true, Status: control.Status{Groups: []control.GroupStatus{{Group: "new"}, {Group: "old"}}}}
	}
	for name, runSecond := range map[string]func(second int, processes []*Report){
		"cutover": func(second int, processes []*Report) {
			if second < changeSecond {
				serve(processes[1], 1)
			} else {
				serve(processes[0], 0)
			}
		},
		"leader after a catch-up": func(second int, processes []*Report) {
			if second < changeSecond {
				serve(processes[1], 0)
				return
			} else if second == changeSecond {
				processes[0].Status.Groups[0].CommittedCheckouts = processes[1].Status.Groups[0].CommittedCheckouts
			}
			serve(processes[0], 0)
		},
		"restart": func(second int, processes []*Report) {
			if second == changeSecond {
				processes[0] = newProcess()
			}
			serve(processes[0], 0)
		},
		"stop": func(second int, processes []*Report) {
			if second < changeSecond {
				serve(processes[1], 0)
			} else {
				processes[1] = nil
				serve(processes[0], 0)
			}
		},
	} {
		clusterConfig := newSetConfig(layout.Group{Name: "new"}, layout.Group{Name: "old", State: layout.RetiredGroup})
		nodes, processes := make([]nodeState, layout.ReplicaCount), []*Report{newProcess(), newProcess()}
		for second := range 2 * changeSecond {
			runSecond(second, processes)
			for i, process := range processes {
				if process == nil {
					nodes[i].addFailure(errors.New("connection refused"), time.Second)
					continue
				}
				process.UptimeMilliseconds += 1000
				process.Status.Groups[0].Leader = "n0"
				report := *process
				report.Status.Groups = append([]control.GroupStatus(nil), process.Status.Groups...)
				nodes[i].addReport(&report)
			}
			if o := summarize(clusterConfig, 0, nodes); second > 0 && (math.Round(o.CommitRate) != rate || math.Round(o.ArrivalRate) != rate) {
				t.Errorf("%s, second %d: %.0f committed and %.0f received, expected %d", name, second, o.CommitRate, o.ArrivalRate, rate)
			}
		}
	}
}

func TestReportsOutlastAddedNodes(t *testing.T) {
	smaller, larger := newSetConfig(), newSetConfig()
	larger.Nodes = append(larger.Nodes, config.Node{Name: "added"})
	previous := NewCollector(Options{Config: smaller})
	previous.nodes[0].addReport(new(Report))
	if nodes := NewCollector(Options{Config: larger, Previous: previous}).nodes; len(nodes) != len(larger.Nodes) || nodes[0].getLatest() == nil {
		t.Errorf("the nodes are %+v, expected %d with a report of the first", nodes, len(larger.Nodes))
	}
}

// pollSet returns the states after four polls of an idle and healthy set, whose group "g" n0 leads.
func pollSet(editReport func(node, second int, report *Report)) []nodeState {
	nodes := make([]nodeState, layout.ReplicaCount)
	for i := range nodes {
		for second := range 4 {
			report := newReport(int64(1000*(second+1)), 0, control.GroupStatus{Leader: "n0"})
			report.Readiness = control.Readiness{{Group: "g", Leader: "n0", IsAnswered: true, WorkingShare: 1}}
			editReport(i, second, report)
			nodes[i].addReport(report)
		}
	}
	return nodes
}

func TestNodeThatMissedAnEpochSaysSo(t *testing.T) {
	for firstSecond, expectedState := range map[int]string{0: pending, 3: working} {
		verdict := summarize(newSetConfig(layout.Group{Name: "g"}), 4, pollSet(func(node, second int, report *Report) {
			if node != 4 && second >= firstSecond {
				report.Epoch = 7
				report.Readiness = append(report.Readiness, control.Probe{Group: "added"})
				report.Status.Groups[0].IsStandby = true
			}
		})).Verdict
		if verdict.State != expectedState || strings.Contains(fmt.Sprint(verdict.Causes), "others have 7") != (expectedState == pending) {
			t.Errorf("with a later epoch from second %d, the verdict is %+v, expected the state %s", firstSecond, verdict, expectedState)
		}
	}
}

// A node that is cut off from its start has epoch 0.
func TestMissedEpochWithSameGroupsKeepsVerdict(t *testing.T) {
	verdict := summarize(newSetConfig(layout.Group{Name: "g"}), 4, pollSet(func(node, _ int, report *Report) {
		if node != 4 {
			report.Epoch = 1
		}
	})).Verdict
	if verdict.State != working || !strings.Contains(fmt.Sprint(verdict.Warnings), "others have 1") {
		t.Errorf("the verdict is %+v, expected the state %s and a warning about epoch 1", verdict, working)
	}
}

func TestLateProbeOfOneNodeBlamesNoGroup(t *testing.T) {
	overview := summarize(newSetConfig(layout.Group{Name: "g"}), 0, pollSet(func(node, second int, report *Report) {
		if node == 4 && second == 3 {
			report.Readiness[0] = control.Probe{Group: "g", Leader: "n0"}
		}
	}))
	if verdict := overview.Verdict; !strings.HasSuffix(verdict.Headline, "at node n4") || strings.Contains(fmt.Sprint(verdict.Causes), "order group") || overview.Nodes[4].State != degraded {
		t.Errorf("the verdict is %+v and n4 is %s, expected that only n4 is blamed", verdict, overview.Nodes[4].State)
	}
}

func TestRetiredGroupWithoutLeaderIsNamed(t *testing.T) {
	for leader, expectedCount := range map[string]int{"n0": 0, "": 1} {
		overview := summarize(newSetConfig(layout.Group{Name: "g", State: layout.RetiredGroup}), 0, pollSet(func(_, _ int, report *Report) {
			report.Status.Groups[0].Leader, report.Readiness = leader, nil
		}))
		if warnings := overview.Verdict.Warnings; strings.Count(fmt.Sprint(warnings), "No leader is known for retired group g") != expectedCount || !overview.Nodes[0].IsStandby {
			t.Errorf("with the leader %q, the warnings are %q and n0 is %+v; expected %d about g, and a standby node", leader, warnings, overview.Nodes[0], expectedCount)
		}
	}
}
