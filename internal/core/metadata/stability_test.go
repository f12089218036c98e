package metadata

import (
	"maps"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/version"
)

const deadMember = 2

// newStableLeader returns a leader with a dead_node_timeout of 20 s and a dead member.
func newStableLeader(active version.Version) *testLeader {
	l := newTestLeader()
	l.fixture.topology.ClusterVersion, l.fixture.topology.Settings.DeadNodeTimeout = active, 20*time.Second
	for node := range l.reports {
		l.editReports(func(r *Report) { r.Versions = version.Supported }, node)
	}
	l.runTicks(3)
	l.killMembers(deadMember)
	return l
}

// electRestartedMember returns the leader after a gap. Only the predecessor, which follows it, has an observation.
func (l *testLeader) electRestartedMember(t *testing.T, gap time.Duration) *testLeader {
	t.Helper()
	l.StopLeading()
	next := newTestLeader()
	next.fixture, next.now, next.peer, l.peer = l.fixture, l.now.Add(gap), l, next
	if err := next.Restore(l.EncodeMetadata()); err != nil {
		t.Fatal(err)
	}
	next.Flush(next.now)
	return next
}

func (l *testLeader) isDeadMemberReplaced() bool {
	return l.StateMachine.topology.ListGenerations()[deadMember].GetBindingNumber() > 0
}

func TestLeaderChangesDoNotPostponeReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		active           version.Version
		gap              time.Duration
		isReplacementDue bool
	}{
		"short gaps":    {version.Second, time.Second, true},
		"long gaps":     {version.Second, maxUnobservedDuration, false},
		"first version": {version.Initial, time.Second, false},
	} {
		l := newStableLeader(test.active)
		for range 4 {
			l = l.electRestartedMember(t, test.gap)
			l.runTicks(8)
		}
		if l.isDeadMemberReplaced() != test.isReplacementDue {
			t.Errorf("%s: whether the member is replaced after four short terms is %t, expected %t", name, !test.isReplacementDue, test.isReplacementDue)
		}
		if l.runTicks(20); !l.isDeadMemberReplaced() {
			t.Errorf("%s: the member is not replaced under a stable leader", name)
		}
	}
}

func TestNewLeaderKnowsThatZoneHasJustReturned(t *testing.T) {
	l := newStableLeader(version.Second)
	healthy := maps.Clone(l.reports)
	l.stopMachines(7, 8)
	l.runTicks(60)
	l.reports[7], l.reports[8] = healthy[7], healthy[8]
	l.runTicks(10)
	l = l.electRestartedMember(t, time.Second)
	if l.runTicks(9); l.isDeadMemberReplaced() {
		t.Fatal("the member is replaced within dead_node_timeout of the zone's return")
	}
	if l.runTicks(1); !l.isDeadMemberReplaced() {
		t.Fatal("the member is not replaced dead_node_timeout after the zone's return")
	}
}

func TestNewLeaderAwaitsReportsBeforeReplacement(t *testing.T) {
	l := newStableLeader(version.Second)
	l.reports[deadMember] = Report{Node: deadMember} // Only the metadata group hears it.
	l.runTicks(30)
	l = l.electRestartedMember(t, time.Second)
	l.stopMachines(deadMember)
	if l.runTicks(firstReportTicks - 1); l.isDeadMemberReplaced() {
		t.Fatal("the member is replaced before it had the time to report")
	}
}
