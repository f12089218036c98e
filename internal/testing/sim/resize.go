package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// maxGroupCount bounds the groups of a run with resizes, in all states.
const maxGroupCount = 40

// resizeState is the part of a Simulation for runs with Config.hasResizes. Simulation.Layout is then the latest one of any node.
type resizeState struct {
	initialLayout *layout.Layout
	latestGroups  *layout.Topology
	// pageItemLimit is that of reshard.LimitPages.
	pageItemLimit int
	// skipsTurns restarts each node as soon as it has stored its new groups, which is a crash within the fault model.
	skipsTurns bool
	ownership  ownership
}

// RunWithResizes is Run with one to three resizes to random placements. The faults aim at their steps. Some are cancelled.
func RunWithResizes(seed uint64) Result { return runWithResizes(seed, false) }

// RunWithResizesAfterUpgrade is RunWithResizes in the highest cluster version.
func RunWithResizesAfterUpgrade(seed uint64) Result { return runWithResizes(seed, true) }

func runWithResizes(seed uint64, isUpgraded bool) Result {
	random := rand.New(rand.NewPCG(seed, 2))
	config := DrawConfig(random)
	config.hasTopology, config.hasResizes, config.roundCount = true, true, min(config.roundCount, 8)
	s := NewSimulation(random, config, GetTraceWriter())
	s.pageItemLimit, s.skipsTurns = DrawElement(random, 0, 0, 2, 10), s.DrawChance(90)
	return s.RunProtected(func() {
		w := newWorkload(s)
		w.createRows()
		s.RunUntil("the initial rows", s.History.IsAnswered)
		if isUpgraded {
			s.FinalizeUpgrade()
		}
		for range 2 {
			w.startRound()
			s.RunFor(3 * s.GetCommitTime())
		}
		b, resizeCount := &Backup{Simulation: s}, DrawElement(random, 1, 1, 2, 3)
		backupResize := random.IntN(resizeCount)
		for i := range resizeCount {
			retention := DrawElement(random, time.Hour, time.Hour, time.Hour, 0)
			s.StartResize(s.drawPlacement(), retention)
			if i == backupResize {
				s.Schedule(s.DrawDuration(time.Second), b.Start)
			}
			s.injectResizeRounds(w)
			if s.DrawChance(10) {
				s.checkMajorityProgress(w)
			}
			if s.FinishResize(); retention == 0 {
				s.AwaitDeletion()
			}
			s.History.areClientsStopped = false
		}
		w.startRound()
		s.injectRound(w)
		s.ClearFaultsAndWaitForRecovery()
		b.check()
		w.startProbes()
		s.CheckGuarantees()
		w.checkConsumers()
	})
}

// RunResizeScript is RunScript with spares that groups can move to.
func RunResizeScript(t *testing.T, script func(s *Scenario)) {
	t.Helper()
	config := newScenarioConfig(2, [3]int{1, 1, 1})
	config.hasTopology, config.hasResizes = true, true
	runScriptWithConfig(t, config, script)
}

// StartMove starts a resize that replaces source by one group on spares, and returns that group's ID.
func (s *Scenario) StartMove(source layout.GroupID) (target layout.GroupID) {
	s.StartResize(s.placeOnSpares(source), time.Hour)
	return layout.GroupID(len(s.Layout.Groups) - 1)
}

// StartSplit is StartMove with two targets. source must be the only group of its kind, from the cluster file.
func (s *Scenario) StartSplit(source layout.GroupID) {
	desired := s.placeOnSpares(source)
	upper := desired[source]
	desired[source].EndSlot, upper.FirstSlot = layout.SlotCount/2, layout.SlotCount/2
	s.StartResize(append(desired, upper), time.Hour)
}

func (s *Scenario) placeOnSpares(source layout.GroupID) (desired []layout.Group) {
	for _, group := range s.Layout.ListActiveGroups() {
		moved := *group
		for i := 0; group.ID == source && i < layout.ReplicaCount; i++ {
			moved.Members[i] += layout.NodeID(s.initialLayout.CountStorageNodes())
		}
		desired = append(desired, moved)
	}
	return desired
}

// StartResize returns once the metadata group has committed the plan.
func (s *Simulation) StartResize(desired []layout.Group, retention time.Duration) {
	s.Tracef("resize to %+v", desired)
	firstID := len(s.Layout.Groups)
	committed, err := s.ChangeTopology(metadata.RequireStepCount(s.Layout.StepCount, func(t *layout.Topology, _ metadata.Reports) error {
		if t.Settings.DeadNodeTimeout, t.Settings.RetiredGroupRetention = time.Hour, retention; len(t.Groups) > firstID {
			return nil // An earlier copy of the request has made the plan.
		}
		err := t.PlanGroups(desired)
		for i := firstID; i < len(t.Groups) && s.skipsTurns; i++ {
			t.Groups[i].State = layout.ImportingGroup
		}
		return err
	}))
	if err != nil {
		Failf("the metadata group refuses the resize: %v", err)
	}
	s.observeTopology(committed)
}

// CancelResize asks the driver of the running step, if there is one, to cancel it. The step may finish first.
func (s *Simulation) CancelResize() {
	if steps, final := s.Layout.ListRemainingSteps(); len(steps) > 0 {
		action := schema.Maintenance{Action: schema.CancelResize, Number: uint64(final.StepCount), Items: []byte("requested")}
		s.callGroup(steps[0].Sources[0].ID, schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}, func(schema.Response) {})
	}
}

// IsResizing reports whether the latest layout has an unfinished step.
func (s *Simulation) IsResizing() bool { return s.latestGroups != nil && s.latestGroups.IsResizing() }

// FinishResize heals all faults, and requires each remaining step to finish in time.
func (s *Simulation) FinishResize() {
	s.HealFaults()
	s.History.Gateways = s.Nodes
	for s.IsResizing() {
		stepCount, hostedCount := s.Layout.StepCount, s.countHostedGroups()
		s.RunUntil("the next step of the resize", func() bool { return s.Layout.StepCount > stepCount || s.countHostedGroups() > hostedCount })
	}
	s.ClearFaultsAndWaitForRecovery()
}

// AwaitDeletion returns once a node has a topology without retired groups. The restarts follow.
func (s *Simulation) AwaitDeletion() {
	s.RunUntil("the deletion of the retired groups", func() bool {
		return !slices.ContainsFunc(s.Layout.Groups, func(g layout.Group) bool { return g.State == layout.RetiredGroup })
	})
}

func (s *Simulation) countHostedGroups() (count int) {
	for _, n := range s.Nodes {
		count += len(n.Hosted)
	}
	return count
}

// injectResizeRounds starts most rounds at a change of a group's phase, so that requests and faults meet the cutovers.
func (s *Simulation) injectResizeRounds(w *workload) {
	isCancelled := s.DrawChance(30)
	for round := 0; round < 3*s.roundCount && s.IsResizing(); round++ {
		for range DrawElement(s.Random, 0, 1, 1, 2, 3) {
			changeCount, deadline := s.ownership.changeCount, s.Now+DrawElement(s.Random, 300*time.Millisecond, 2*time.Second)
			for s.ownership.changeCount == changeCount && s.Now < deadline {
				s.RunFor(time.Millisecond)
			}
			if s.DrawChance(70) {
				w.startRound()
			}
			if isCancelled && s.DrawChance(25) {
				s.CancelResize()
			}
		}
		s.injectRound(w)
	}
}

// drawFaultGroup prefers the groups of the running step.
func (s *Simulation) drawFaultGroup() layout.GroupID {
	if step := s.Layout.FindStep(s.Layout.StepCount + 1); step.Targets != nil && s.DrawChance(70) {
		return DrawElement(s.Random, DrawElement(s.Random, step.Sources, step.Sources[:1], step.Targets)...).ID
	}
	return DrawElement(s.Random, s.listRunningGroups()...).ID
}

// listRunningGroups returns the groups that have replicas.
func (s *Simulation) listRunningGroups() []layout.Group {
	return slices.DeleteFunc(slices.Clone(s.Layout.Groups), func(g layout.Group) bool { return !g.State.HasReplicas() })
}

// drawPlacement changes some kinds, onto any sets of their database. The set of the metadata group keeps an order group.
func (s *Simulation) drawPlacement() (desired []layout.Group) {
	memberCount, changedKind := s.initialLayout.CountStorageNodes(), layout.Kind(s.Random.IntN(3))
	for kind := range layout.Metadata {
		current := s.Layout.ListGroups(kind)
		if kind != changedKind && s.DrawChance(60) {
			for _, group := range current {
				desired = append(desired, *group)
			}
			continue
		}
		count, firstSlot := DrawElement(s.Random, 1, 2, 2, 3), layout.Slot(0)
		for i := range count {
			group := layout.Group{Kind: kind, FirstSlot: firstSlot, EndSlot: layout.SlotCount}
			if i < count-1 {
				group.EndSlot = layout.Slot(layout.SlotCount*(i+1)/count + s.Random.IntN(4096) - 2048)
				if boundary := DrawElement(s.Random, current...).EndSlot; s.DrawChance(40) && firstSlot < boundary && boundary < group.EndSlot+512 {
					group.EndSlot = boundary
				}
			}
			firstNode := s.Random.IntN(s.orderSetCount) * layout.ReplicaCount
			if kind == layout.Payment {
				firstNode = s.orderSetCount * layout.ReplicaCount
			}
			if s.DrawChance(40) {
				firstNode += memberCount
			}
			if kind == layout.Order && i == 0 {
				firstNode = 0
			}
			for member, offset := range s.Random.Perm(layout.ReplicaCount) {
				group.Members[member] = layout.NodeID(firstNode + offset)
			}
			desired, firstSlot = append(desired, group), group.EndSlot
		}
	}
	return desired
}

// observeTopology takes each topology that a node adopts.
func (s *Simulation) observeTopology(topology *layout.Topology) {
	if !s.hasResizes {
		return
	}
	previous := s.Layout
	s.latestGroups = s.latestGroups.Merge(topology)
	s.Layout = s.latestGroups.GetLayout(previous)
	if s.Layout.StepCount > previous.StepCount && s.Layout.FindCancelCause() != "" {
		s.Counters["cancelled resizes"]++
	} else {
		s.Counters["cutovers"] += int(s.Layout.StepCount - previous.StepCount)
	}
	for id, group := range s.Layout.Groups {
		hadReplicas := id < len(previous.Groups) && previous.Groups[id].State.HasReplicas()
		for _, member := range group.Members {
			if isDamaged := s.Nodes[member].Disk.IsDamaged; !group.State.HasReplicas() {
				delete(isDamaged, group.ID)
			} else if !hadReplicas {
				isDamaged[group.ID] = true
			}
		}
		if hadReplicas && group.State == layout.DeletedGroup {
			s.Counters["deleted groups"]++
		}
	}
}

// getStoredLayout returns the layout with which the node's next process starts.
func (n *Node) getStoredLayout() *layout.Layout {
	switch {
	case !n.hasResizes:
		return n.Layout
	case n.Disk.Topology == nil:
		return n.initialLayout
	}
	return n.Disk.Topology.GetLayout(n.initialLayout)
}

// restartForGroups does nothing unless the stored topology has other groups for the process.
func (p *process) restartForGroups() {
	isSameGroup := func(a, b *layout.Group) bool { return a.ID == b.ID }
	if p.isRestarting || slices.EqualFunc(p.Hosted, p.getStoredLayout().ListReplicas(p.ID), isSameGroup) {
		return
	}
	p.isRestarting = true
	p.PostEvent(message.ReplicationPort, replication.Drain{})
	p.Schedule(p.DrawDuration(3*p.GetCommitTime()), func() {
		if p.isRunning() {
			p.Counters["restarts for other groups"]++
			p.StopProcess(false)
			p.StartProcess()
		}
	})
}
