package metadata

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

func TestDeadMemberIsReplacedOnlyWithinLimits(t *testing.T) {
	// Node 2 is an order member in zone b, whose spares are 12 and 13.
	const dead, unreplaced = 2, 2
	setSilence := func(f *fixture, ticks uint64, nodes ...layout.NodeID) {
		f.editReports(func(r *Report) { r.SilentTicks[dead] = ticks }, nodes...)
	}
	for name, test := range map[string]struct {
		prepare          func(*fixture, *observation)
		expectedMachine  layout.MachineID
		expectedObstacle string
	}{
		"no obstacle":                {func(*fixture, *observation) {}, 12, ""},
		"one member still hears it":  {func(f *fixture, _ *observation) { setSilence(f, 0, 0) }, 12, ""},
		"two members still hear it":  {func(f *fixture, _ *observation) { setSilence(f, 0, 0, 1) }, unreplaced, ""},
		"before the timeout":         {func(f *fixture, _ *observation) { setSilence(f, 300, 0, 1, 3, 4) }, unreplaced, ""},
		"at the timeout":             {func(f *fixture, _ *observation) { setSilence(f, 301, 0, 1, 3, 4) }, 12, ""},
		"it reports":                 {func(f *fixture, _ *observation) { f.reports[dead] = Report{Node: dead} }, unreplaced, ""},
		"a zone has just returned":   {func(_ *fixture, o *observation) { o.stableTicks = 300 }, unreplaced, ""},
		"reports of another epoch":   {func(_ *fixture, o *observation) { o.stamp.Epoch++ }, unreplaced, ""},
		"a quarter of its zone down": {func(f *fixture, _ *observation) { f.stopMachines(17) }, 12, ""},
		"its zone is down":           {func(f *fixture, _ *observation) { f.stopMachines(7, 17) }, unreplaced, "zone b is down"},
		"another zone is down":       {func(f *fixture, _ *observation) { f.stopMachines(9, 19) }, unreplaced, "zone c is down"},
		"first spare is silent":      {func(f *fixture, _ *observation) { f.stopMachines(12) }, 13, ""},
		"three verified members": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.IsVerified = false }, 0)
		}, 12, ""},
		"two verified members": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.IsVerified = false }, 0, 1)
		}, unreplaced, "2 members of its replica set are verified"},
		"no leader": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.HasLeaders = false }, 0, 1, 3, 4)
		}, unreplaced, "0 members"},
		"a problem in the set": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.HasProblem = true }, 4)
		}, unreplaced, "n4 has a replica that is rolled back"},
		"spares of other roles and zones": {func(f *fixture, _ *observation) {
			f.topology.Machines[12].Role, f.topology.Machines[13].Zone = "gateway", "a"
		}, unreplaced, "no running spare has the role order, the zone b"},
		"spare with a full disk": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.HasProblem = true }, 12)
		}, 13, ""},
		"spare with another version": {func(f *fixture, _ *observation) {
			f.editReports(func(r *Report) { r.Versions = version.Range{Min: 2, Max: 3} }, 12)
		}, 13, ""},
		"spare on a member's host":        {func(f *fixture, _ *observation) { f.topology.Machines[12].PeerAddress = "host-3:2" }, 13, ""},
		"spare on the dead member's host": {func(f *fixture, _ *observation) { f.topology.Machines[12].PeerAddress = "host-2:2" }, 12, ""},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(2)
			f.killMembers(dead)
			o := f.newObservation()
			test.prepare(f, &o)
			obstacle := startReplacement(f.topology, o)
			if machine := f.findMachine(dead); machine != test.expectedMachine || (len(f.topology.Operations) == 0) != (machine == unreplaced) {
				t.Errorf("the member has machine %d with the operations %v, expected machine %d", machine, f.topology.Operations, test.expectedMachine)
			}
			if (obstacle == nil) != (test.expectedObstacle == "") || !strings.Contains(fmt.Sprint(obstacle), test.expectedObstacle) {
				t.Errorf("the obstacle is %v, expected %q", obstacle, test.expectedObstacle)
			}
		})
	}
}

func (f *fixture) requireReplacement(t *testing.T, member layout.NodeID, o observation) {
	t.Helper()
	previous := f.findMachine(member)
	f.killMembers(member)
	if err := startReplacement(f.topology, o); err != nil || f.findMachine(member) == previous {
		t.Fatalf("member %d keeps machine %d; the obstacle is %v", member, previous, err)
	}
	f.startBoundMachine(member, false)
}

func (f *fixture) requireObstacle(t *testing.T, member layout.NodeID, o observation, expected string) {
	t.Helper()
	f.killMembers(member)
	before := f.topology.ComputeStamp()
	if err := startReplacement(f.topology, o); err == nil || !strings.Contains(err.Error(), expected) || f.topology.ComputeStamp() != before {
		t.Fatalf("the obstacle is %v, expected %q and no change", err, expected)
	}
}

func TestOneReplacementRunsPerSet(t *testing.T) {
	f := newFixture(2)
	f.requireReplacement(t, 0, f.newObservation())
	finishReplacements(f.topology, f.reports)
	f.requireObstacle(t, 2, f.newObservation(), "n10 is still joining")
	f.startBoundMachine(0, true)
	finishReplacements(f.topology, f.reports)
	f.requireReplacement(t, 2, f.newObservation())
}

func TestReportOfRetiredMachineDoesNotFinishReplacement(t *testing.T) {
	f := newFixture(2)
	retiredReport := f.reports[0]
	f.requireReplacement(t, 0, f.newObservation())
	f.reports[0] = retiredReport
	if finishReplacements(f.topology, f.reports); len(f.topology.Operations) != 1 {
		t.Fatalf("the operations are %v, expected the replacement", f.topology.Operations)
	}
}

func TestSpareThatDiesWhileJoiningIsReplaced(t *testing.T) {
	f := newFixture(2)
	f.requireReplacement(t, 0, f.newObservation())
	f.requireReplacement(t, 0, f.newObservation())
	if generation := f.topology.ListGenerations()[0]; generation != layout.NewGeneration(2, 11, 0) || len(f.topology.Operations) != 1 {
		t.Fatalf("the member has generation %v with the operations %v, expected 2.11.0 and one", generation, f.topology.Operations)
	}
}

func TestThreeReplacementsRunAtOnce(t *testing.T) {
	f := newFixture(10)
	for _, member := range []layout.NodeID{0, 5, 10} {
		f.requireReplacement(t, member, f.newObservation())
	}
	f.requireObstacle(t, 15, f.newObservation(), "3 replacements are running")
}

func TestReplacementsPerHourAreLimited(t *testing.T) {
	for setCount, budget := range map[int]int{4: 2, 20: 9} { // 200 machines, less the retired ones, allow 9.
		f := newFixture(setCount)
		o := f.newObservation()
		for i := range budget {
			member := layout.NodeID(i * layout.ReplicaCount)
			f.requireReplacement(t, member, o)
			f.startBoundMachine(member, true)
			finishReplacements(f.topology, f.reports)
		}
		o.now = startTime.Add(time.Hour - time.Second)
		f.requireObstacle(t, 2, o, fmt.Sprint(budget, " machines were replaced within 1h"))
		o.now = startTime.Add(time.Hour)
		f.requireReplacement(t, 2, o)
	}
}

func TestReplacementsOfClockFarAheadUseNoBudget(t *testing.T) {
	f := newFixture(4)
	o := f.newObservation()
	o.now = startTime.AddDate(1, 0, 0)
	for _, member := range []layout.NodeID{0, layout.ReplicaCount} {
		f.requireReplacement(t, member, o)
		f.startBoundMachine(member, true)
		finishReplacements(f.topology, f.reports)
	}
	o.now = startTime
	f.requireReplacement(t, 2, o)
}

func TestReplacementEndsWithItsReplicaSet(t *testing.T) {
	const member, formerMember = 2, 12
	f := newFixture(2)
	f.stopMachines(member, formerMember)
	f.topology.Operations = []layout.Operation{{Kind: layout.ReplaceOperation, Member: member}, {Kind: layout.ReplaceOperation, Member: formerMember}}
	if finishReplacements(f.topology, f.reports); len(f.topology.Operations) != 1 || f.topology.Operations[0].Member != member {
		t.Errorf("the operations are %v, expected only that of node %d", f.topology.Operations, member)
	}
}

func TestClusterThatHasGrownOntoAllSparesHasHadSpares(t *testing.T) {
	topology := newFixture(2).topology
	topology.Machines = topology.Machines[:2*layout.ReplicaCount]
	before := hasHadSpares(topology)
	topology.Groups[0].Step = 1
	if before || !hasHadSpares(topology) {
		t.Errorf("hasHadSpares is %t before a resize and %t after it, expected false and true", before, hasHadSpares(topology))
	}
}
