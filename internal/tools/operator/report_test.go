package operator

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/control"
)

func buildGroupReport(views ...control.GroupStatus) GroupReport {
	group := GroupReport{Name: "order-0", Kind: "order"}
	for i, view := range views {
		group.Replicas = append(group.Replicas, ReplicaReport{Node: fmt.Sprint("order-", i+1), GroupStatus: view})
	}
	group.summarizeReplicas()
	return group
}

func TestGroupLeaderNeedsMajority(t *testing.T) {
	deposed := control.GroupStatus{State: StateLeader, Leader: "order-1", Term: 2, CommitIndex: 4, AppliedIndex: 4, InDoubt: 9}
	leader := control.GroupStatus{State: StateLeader, Leader: "order-2", Term: 3, CommitIndex: 10, AppliedIndex: 9, InDoubt: 7}
	follower := control.GroupStatus{State: StateFollower, Leader: "order-2", Term: 3, CommitIndex: 10, AppliedIndex: 10}
	unreachable := control.GroupStatus{State: StateUnreachable}

	group := buildGroupReport(deposed, leader, follower, follower, unreachable)
	if group.Leader != "order-2" || group.Term != 3 || group.MaxLag != 6 || group.InDoubt != 7 {
		t.Errorf("with a deposed leader, the report is %+v", group)
	}
	report := &Report{Groups: []GroupReport{buildGroupReport(unreachable, leader, follower, unreachable, unreachable)}}
	if report.CheckLeaders() == nil {
		t.Error("a leader with one follower counts as a leader")
	}
}

func TestRecoveringReplicaIsReported(t *testing.T) {
	follower := control.GroupStatus{State: StateFollower, Leader: "order-1"}
	report := &Report{Groups: []GroupReport{buildGroupReport(control.GroupStatus{State: StateLeader}, follower, follower, follower,
		control.GroupStatus{State: StateRecovering, WaitingFor: "a snapshot"})}}
	if report.CheckLeaders() != nil || report.CheckHealthy() == nil || report.CheckHealthy("order-5") != nil {
		t.Errorf("CheckLeaders: %v; CheckHealthy: %v; without order-5: %v", report.CheckLeaders(), report.CheckHealthy(), report.CheckHealthy("order-5"))
	}
	if table := report.FormatTable(false); !strings.Contains(table, "order-5 is in state recovering, waiting for: a snapshot") {
		t.Errorf("the table lacks the reason:\n%s", table)
	}
}

func TestTableOfLargeClusterIsBounded(t *testing.T) {
	report := &Report{}
	for i := range 1000 {
		report.Nodes = append(report.Nodes, NodeReport{Name: fmt.Sprint("order-", i), Role: "order", Zone: fmt.Sprint(i % 3), Error: "connection refused"})
		report.Groups = append(report.Groups, buildGroupReport(control.GroupStatus{State: StateUnreachable}))
	}
	if table := report.FormatTable(false); strings.Count(table, "\n") > 50 || !strings.Contains(table, "0/334") {
		t.Errorf("unexpected summary:\n%s", table)
	}
	if lineCount := strings.Count(report.FormatTable(true), "\n"); lineCount < 3000 {
		t.Errorf("the full table has %d lines; expected a line per node, group and problem", lineCount)
	}
}

func TestOnlyUnrepairedProblemFailsTheChecks(t *testing.T) {
	for isRepaired, title := range map[bool]string{false: "Problems", true: "Repaired problems"} {
		problem := control.Problem{Kind: "damaged_log", Group: "order-0", Detail: "replace the disk", IsRepaired: isRepaired}
		report := &Report{Nodes: []NodeReport{{Name: "order-1", Problems: []control.Problem{problem}}}}
		if (report.CheckProblems() == nil) != isRepaired || (report.CheckHealthy() == nil) != isRepaired {
			t.Errorf("with %+v, CheckProblems is %v and CheckHealthy is %v", problem, report.CheckProblems(), report.CheckHealthy())
		}
		expected := "\n" + title + ":\n  node order-1: damaged_log in group order-0: replace the disk\n"
		if table := report.FormatTable(false); !strings.HasSuffix(table, expected) {
			t.Errorf("the table does not end with %q:\n%s", expected, table)
		}
	}
}

func TestDeposedLeaderIsNotHealthy(t *testing.T) {
	deposed := control.GroupStatus{State: StateLeader, Leader: "order-1", Term: 2}
	leader := control.GroupStatus{State: StateLeader, Leader: "order-2", Term: 3}
	follower := control.GroupStatus{State: StateFollower, Leader: "order-2", Term: 3}
	report := &Report{Groups: []GroupReport{buildGroupReport(deposed, leader, follower, follower, follower)}}
	if report.CheckHealthy() == nil || report.CheckHealthy("order-1") != nil || !strings.Contains(report.FormatTable(false), "4/5") {
		t.Errorf("CheckHealthy: %v; without order-1: %v\n%s", report.CheckHealthy(), report.CheckHealthy("order-1"), report.FormatTable(false))
	}
}

func TestOnlyUnreachableLeaderHidesProblems(t *testing.T) {
	for leaderCount := range 2 {
		report := &Report{Nodes: []NodeReport{{Name: "order-1", Error: "connection refused", LeaderCount: leaderCount}}}
		if err := report.CheckProblems(); (err != nil) != (leaderCount > 0) {
			t.Errorf("for an unreachable node that leads %d groups, CheckProblems returned %v", leaderCount, err)
		}
	}
}
