package metadata

import (
	"errors"
	"maps"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

func TestFinalizationUsesNoReportFromBeforeItsRequest(t *testing.T) {
	const node = 7
	for name, test := range map[string]struct {
		// change precedes the request, and follows the last reports.
		change          func(*testLeader)
		expectedVersion version.Version
	}{
		"no change":         {func(*testLeader) {}, version.Second},
		"downgraded member": {func(l *testLeader) { l.editReports(func(r *Report) { r.Versions.Max = version.Initial }, node) }, version.Initial},
		"downgraded spare":  {func(l *testLeader) { l.editReports(func(r *Report) { r.Versions.Max = version.Initial }, 12) }, version.Initial},
		"stopped member":    {func(l *testLeader) { l.stopMachines(node) }, version.Initial},
	} {
		l, result := newUpgradedLeader(), errPending
		test.change(l)
		l.post(Request{Change: FinalizeUpgrade, OnDone: func(_ *layout.Topology, err error) { result = err }})
		other := l.requestTimeout("1m")
		if l.commit(); *other != nil {
			t.Errorf("%s: the next request has the result %v, expected nil", name, *other)
		}
		l.runTicks(freshReportTicks)
		if actual := l.StateMachine.topology.ClusterVersion; actual != test.expectedVersion || errors.Is(result, errPending) || (result == nil) != (actual == version.Second) {
			t.Errorf("%s: version %d is active with the result %v, expected version %d", name, actual, result, test.expectedVersion)
		}
	}
}

func TestFinalizationCountsAgeOfForwardedReports(t *testing.T) {
	l := newUpgradedLeader()
	l.post(Request{Change: FinalizeUpgrade, OnDone: func(*layout.Topology, error) {}})
	for node := range l.reports {
		l.editReports(func(r *Report) { r.SilentTicks[0] = recentTicks }, node)
	}
	for tick := 1; tick <= recentTicks; tick++ {
		l.runTicks(1)
		if isRaised := l.StateMachine.topology.ClusterVersion == version.Second; isRaised != (tick == recentTicks) {
			t.Errorf("after %d ticks, whether the version is raised is %t", tick, isRaised)
		}
	}
}

func newUpgradedLeader() *testLeader {
	l := newTestLeader()
	l.editReports(func(r *Report) { r.Versions = version.Supported }, slices.Collect(maps.Keys(l.reports))...)
	l.runTicks(3)
	l.now = l.now.Add(tickInterval / 2)
	return l
}
