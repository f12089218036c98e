package placement

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// testSet is five planners whose machines' utilization follows from what they lead.
type testSet struct {
	planners [layout.ReplicaCount]*Planner
	view     View
	// load is the utilization of a member of normal speed that leads all groups.
	load float64
	// slowdowns multiply a member's work.
	slowdowns [layout.ReplicaCount]float64
	// stealRatios have a member's steal time per unit of its work.
	stealRatios         [layout.ReplicaCount]float64
	stealTimes          [layout.ReplicaCount]time.Duration
	cpuTimes, idleTimes [layout.ReplicaCount]time.Duration
	hasSharedCores      bool
	transferCount       int
	idleReadCount       int
}

func newTestSet(kinds ...layout.Kind) *testSet {
	s := &testSet{}
	for _, kind := range kinds {
		group := &layout.Group{Kind: kind, EndSlot: layout.SlotCount / 4}
		if kind == layout.Inventory {
			group.EndSlot = layout.SlotCount
		}
		s.view.Groups = append(s.view.Groups, Group{Group: group})
	}
	for member := range s.planners {
		s.view.Members[member].Rank, s.slowdowns[member] = member, 1
		s.planners[member] = NewPlanner(liveness.Sensors{
			CoreCount: 1, ReadCPUTime: func() time.Duration { return s.cpuTimes[member] },
			GetStealTime: func() time.Duration { return s.stealTimes[member] },
			ReadIdleTime: func() time.Duration { s.idleReadCount++; return s.idleTimes[member] },
		}, member)
	}
	return s
}

func newOrderSet() *testSet {
	return newTestSet(layout.Order, layout.Order, layout.Order, layout.Order, layout.Inventory)
}

func (s *testSet) listLeaders() (leaders []int) {
	for _, group := range s.view.Groups {
		leaders = append(leaders, group.Leader)
	}
	return leaders
}

func (s *testSet) useCores() {
	var shares [layout.ReplicaCount]float64
	for member := range shares {
		shares[member] = s.load / 4 * s.slowdowns[member]
	}
	for _, leader := range s.listLeaders() {
		shares[leader] += 3 * s.load / 4 * s.slowdowns[leader] / float64(len(s.view.Groups))
	}
	for member, share := range shares {
		s.cpuTimes[member] += time.Duration(min(share, 1) * float64(liveness.TickInterval))
		s.stealTimes[member] += time.Duration(share * s.stealRatios[member] * float64(liveness.TickInterval))
		share *= 1 + s.stealRatios[member]
		if s.hasSharedCores {
			share = 1
		}
		s.idleTimes[member] += time.Duration(max(1-share, 0) * float64(liveness.TickInterval))
	}
}

// selectLeader returns the member with the best score as observer sees it.
func (s *testSet) selectLeader(observer, group int) (best int) {
	getScore := func(member int) int {
		return int(s.view.Members[member].Condition)*int(PreferenceCount) + int(s.planners[observer].GetPreference(group, member))
	}
	for member := range s.planners {
		if getScore(member) < getScore(best) {
			best = member
		}
	}
	return best
}

func (s *testSet) runFor(duration time.Duration) {
	for range duration / liveness.TickInterval {
		s.useCores()
		for member, p := range s.planners {
			p.Tick(liveness.TickInterval, &s.view, int(s.load*1e5))
			reader := codec.NewReader(p.AppendReport(nil))
			report := ReadReport(&reader)
			for other := range s.planners {
				if other != member {
					s.planners[other].ReceiveReport(member, report)
				}
			}
		}
		for i, leader := range s.listLeaders() {
			if successor := s.selectLeader(leader, i); successor != leader {
				s.view.Groups[i].Leader = successor
				s.transferCount++
			}
		}
	}
}

func (s *testSet) expectLeaders(t *testing.T, transferCount int, leaders ...int) {
	t.Helper()
	if !slices.Equal(s.listLeaders(), leaders) || s.transferCount != transferCount {
		t.Fatalf("the leaders are %v after %d transfers, expected %v after %d", s.listLeaders(), s.transferCount, leaders, transferCount)
	}
}

func TestLowLoadMovesAndMeasuresNothing(t *testing.T) {
	s := newOrderSet()
	s.load, s.slowdowns[0] = 0.05, 2
	s.runFor(time.Minute)
	s.expectLeaders(t, 0, 0, 0, 0, 0, 0)
	if s.idleReadCount > 0 {
		t.Errorf("the idle time was read %d times, expected 0", s.idleReadCount)
	}
}

func TestGroupsSpreadUnderLoadAndReturnAfterIt(t *testing.T) {
	s := newOrderSet()
	s.load = 0.7
	s.runFor(time.Second)
	s.expectLeaders(t, 4, 1, 2, 3, 4, 0)
	for _, s.load = range []float64{2, 0.45, 0.7} {
		s.runFor(10 * time.Minute)
	}
	s.load = 0.3
	s.runFor(packDelay - time.Second)
	s.expectLeaders(t, 4, 1, 2, 3, 4, 0)
	s.runFor(time.Minute)
	s.expectLeaders(t, 8, 0, 0, 0, 0, 0)
}

func TestMembersThatShareCoresKeepOneLeader(t *testing.T) {
	s := newOrderSet()
	s.load, s.hasSharedCores = 0.8, true
	s.runFor(time.Minute)
	s.expectLeaders(t, 0, 0, 0, 0, 0, 0)
}

func TestSurvivorsAgreeOnSuccessorsAndKeepInventoryAlone(t *testing.T) {
	s := newOrderSet()
	s.load = 1.5
	s.runFor(time.Second)
	s.view.Members[0].Condition, s.view.Members[1].Condition = liveness.Ineligible, liveness.Degraded
	for _, observer := range []int{2, 3, 4} {
		s.planners[observer].UpdatePlan(&s.view)
		if actual, expected := s.planners[observer].targets, s.planners[2].targets; !slices.Equal(actual, expected) {
			t.Errorf("member %d plans the leaders %v, and member 2 plans %v", observer, actual, expected)
		}
	}
	s.runFor(time.Minute)
	s.expectLeaders(t, 7, 3, 4, 3, 4, 2)
	s.view.Members[0].Condition, s.view.Members[1].Condition = liveness.Healthy, liveness.Healthy
	s.runFor(time.Minute)
	s.expectLeaders(t, 9, 0, 1, 3, 4, 2)
}

func TestVerySlowMemberLeadsNothingWhileSpread(t *testing.T) {
	s := newOrderSet()
	s.load, s.slowdowns[2] = 1, 2.2
	s.runFor(memoryDuration - time.Minute)
	if slices.Contains(s.listLeaders(), 2) || s.transferCount > 6 {
		t.Errorf("the leaders are %v after %d transfers, expected at most 6, and none on member 2", s.listLeaders(), s.transferCount)
	}
}

func TestLeaderBesideFastOneDoesNotKeepMoving(t *testing.T) {
	for _, test := range []struct {
		load     float64
		maxCount int
	}{{1.3, 1}, {1.4, 5}} {
		s := newTestSet(layout.Order, layout.Order)
		s.load, s.slowdowns[1] = test.load, 0.6
		s.runFor(memoryDuration - time.Minute)
		if s.transferCount > test.maxCount {
			t.Errorf("%d transfers at load %v, expected at most %d", s.transferCount, test.load, test.maxCount)
		}
	}
}

func TestBusySoleLeaderIsComparedOnce(t *testing.T) {
	for name, test := range map[string]struct {
		load                  float64
		slowdowns             [layout.ReplicaCount]float64
		transferCount, leader int
	}{
		"two slow members": {0.55, [...]float64{1.6, 1.6, 1, 1, 1}, 1, 2},
		"equal members":    {0.88, [...]float64{1, 1, 1, 1, 1}, 1, 1},
		"moderate load":    {0.5, [...]float64{1, 1, 1, 1, 1}, 0, 0},
		"usual peak":       {0.8, [...]float64{1, 1, 1, 1, 1}, 0, 0},
		"overload":         {1.2, [...]float64{1, 1, 1, 1, 1}, 1, 1},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSet(layout.Order)
			s.load, s.slowdowns = test.load, test.slowdowns
			s.runFor(memoryDuration - time.Minute)
			s.expectLeaders(t, test.transferCount, test.leader)
		})
	}
}

func TestExclusionGrowsWithEachReplacement(t *testing.T) {
	s := newOrderSet()
	for _, expected := range []time.Duration{time.Second, 8 * time.Second, 64 * time.Second, memoryDuration} {
		s.planners[0].ObserveReplacement()
		s.planners[0].ObserveReplacement()
		s.runFor(expected - 2*liveness.TickInterval)
		wasExcluded := s.planners[1].reports[0].isExcluded
		if s.runFor(4 * liveness.TickInterval); !wasExcluded || s.planners[1].reports[0].isExcluded {
			t.Fatalf("the exclusion did not last %v", expected)
		}
	}
}

func TestPausedLeaderDoesNotEndSpreading(t *testing.T) {
	s := newOrderSet()
	s.load = 0.7
	s.runFor(time.Second)
	for member := range s.view.Members {
		s.planners[0].reports[member].utilization = 1
	}
	s.idleTimes[0] += 2 * packDelay
	if s.planners[0].Tick(2*packDelay, &s.view, 0); !s.planners[0].IsSpread() {
		t.Error("the groups return to one leader after a pause of a member")
	}
}

func TestBriefPeakStartsNoTrial(t *testing.T) {
	s := newTestSet(layout.Order)
	for _, s.load = range []float64{0.45, 0.45, 0.75, 0.45} {
		s.runFor(time.Second)
	}
	s.load = 0.75
	s.runFor(time.Minute)
	s.load = 1
	s.runFor(200 * time.Millisecond)
	s.load = 0.75
	s.runFor(time.Minute)
	s.expectLeaders(t, 0, 0)
}

func TestLoadedSuccessorKeepsItsGroupUntilLoadFalls(t *testing.T) {
	s := newTestSet(layout.Order)
	s.load, s.view.Members[0].Condition = 0.5, liveness.Ineligible
	s.runFor(time.Second)
	s.view.Members[0].Condition = liveness.Healthy
	s.runFor(time.Minute)
	s.load = 0.3 // A stall of another group
	s.runFor(time.Second)
	s.load = 0.5
	s.runFor(time.Minute)
	s.expectLeaders(t, 1, 1)
	s.load = 0.2
	s.runFor(5 * time.Second)
	s.expectLeaders(t, 2, 0)
}

func TestStealTimeCountsOnlyBeyondThatOfOtherMembers(t *testing.T) {
	for name, test := range map[string]struct {
		stealRatios           [layout.ReplicaCount]float64
		transferCount, leader int
		canForward            []bool
	}{
		"two members": {[...]float64{0.8, 1.4, 0.1, 0.1, 0.1}, 1, 2, []bool{false, false, false, true, true}},
		"all members": {[...]float64{0.5, 0.4, 0.5, 0.4, 0.5}, 0, 0, []bool{false, true, true, true, true}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newTestSet(layout.Order)
			s.load, s.stealRatios = 0.38, test.stealRatios
			s.runFor(time.Minute)
			s.expectLeaders(t, test.transferCount, test.leader)
			for member, expected := range test.canForward {
				if actual := s.planners[test.leader].CanForward(member); actual != expected {
					t.Errorf("CanForward(%d) is %t, expected %t", member, actual, expected)
				}
			}
		})
	}
}

func TestSlownessMovesNoGroupWithoutLoad(t *testing.T) {
	s := newTestSet(layout.Order)
	s.load, s.stealRatios[0] = 0.38, 1
	s.runFor(time.Minute)
	s.expectLeaders(t, 1, 1)
	if leader := s.selectLeader(0, -1); leader != 0 {
		t.Errorf("member %d would lead the group without load, expected 0", leader)
	}
}

func TestBusyInventoryLeaderIsAloneAfterAnyTwoFailures(t *testing.T) {
	for first := range layout.ReplicaCount {
		for second := range first + 1 {
			s := newOrderSet()
			s.load = 1.2
			s.runFor(time.Second)
			for _, failed := range []int{first, second} {
				s.view.Members[failed].Condition = liveness.Ineligible
				s.runFor(settlingTime)
			}
			if leaders := s.listLeaders(); slices.Index(leaders, leaders[4]) != 4 {
				t.Errorf("without members %d and %d the leaders are %v, expected the last one alone", first, second, leaders)
			}
		}
	}
}
