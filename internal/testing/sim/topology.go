package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core"
	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A run with Config.hasTopology has a metadata group and agents, and as many spares as members. Its gateway nodes come last.
// A Node stands for whichever machine is bound to it. The transport's tests cover a replaced machine that still runs.

// machineState is what a Node's machine has besides its disk.
type machineState struct {
	// Versions are those of its binary.
	Versions      version.Range
	bindingNumber uint16
	// hasRunNextBinary stays set after a return to the current one.
	hasRunNextBinary bool
	// isPromoted marks the node that a spare has left.
	isPromoted bool
}

// addTopology follows the creation of the Layout, and returns the number of spares.
func (s *Simulation) addTopology() (spareCount int) {
	for s.hasResizes && len(s.Groups) < maxGroupCount {
		s.Groups = append(s.Groups, NewGroupHistory())
	}
	s.Layout.Metadata.ID = layout.GroupID(len(s.Groups)) // The simulator indexes its slices by group.
	s.Groups, s.initialLayout = append(s.Groups, NewGroupHistory()), s.Layout
	memberCount := s.Layout.CountStorageNodes()
	machines := make([]layout.Machine, 2*memberCount+s.GatewayNodeCount)
	for id := range machines {
		role := "order"
		if id >= 2*memberCount {
			role = "gateway"
		} else if id%memberCount >= memberCount-layout.ReplicaCount {
			role = "payment"
		}
		machines[id] = layout.Machine{Name: fmt.Sprint("n", id), Role: role, Zone: string("aabbc"[id%layout.ReplicaCount]), PeerAddress: fmt.Sprintf("host-%d:1", id)}
	}
	s.configuredTopology = layout.NewTopology(s.Layout, machines)
	return memberCount
}

func (p *process) newTopologyOptions() *core.TopologyOptions {
	return &core.TopologyOptions{
		Configured: p.configuredTopology, Stored: p.Disk.Topology, BindingNumber: p.bindingNumber, Versions: p.Versions,
		Restart: p.restartForGroups, Discard: p.discardTopology,
		Submit: func(submission *gateway.Submission) {
			p.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
		},
		Adopt: func(topology *layout.Topology) {
			p.observeTopology(topology)
			p.Schedule(p.DrawDuration(p.SyncDelay), func() {
				if p.isRunning() {
					p.storeTopology(topology)
				}
				if p.isRunning() && p.skipsTurns {
					p.restartForGroups()
				}
			})
		},
	}
}

func (p *process) discardTopology() {
	p.Schedule(0, func() {
		if p.isRunning() {
			p.Counters["discarded topologies"]++
			p.StopProcess(false)
			p.Disk.Topology = nil
			p.StartProcess()
		}
	})
}

func (n *Node) storeTopology(topology *layout.Topology) {
	if stored := n.Disk.Topology; stored != nil && (topology.Epoch < stored.Epoch || topology.GetLayout(n.Layout).StepCount < stored.GetLayout(n.Layout).StepCount) {
		return // The save of a later one has passed this one.
	}
	n.Tracef("n%d stores epoch %d", n.ID, topology.Epoch)
	if n.Disk.Topology == nil {
		n.Disk.firstCreatableGroup = topology.CountCreatedGroups()
	}
	n.activateVersion(topology)
	if binding := topology.Machines[n.ID].Binding; binding.Number > 0 && len(n.Hosted) == 0 {
		n.StopProcess(false)
		n.isPromoted = true
		member := n.Nodes[binding.Member]
		// A resize's group that has never committed anything waits for all five members, and has nothing to lose.
		isNew := func(group *layout.Group) bool { return group.Step > 0 && len(n.Groups[group.ID].Committed) == 0 }
		if !member.CanDamage() && slices.ContainsFunc(member.listOwnGroups(), func(group *layout.Group) bool { return !isNew(group) }) {
			Failf("unsafe replacement: node %d loses its disk while two other members have damaged ones", member.ID)
		}
		member.StopProcess(true)
		member.Disk, member.machineState = NewDisk(member.Hosted), machineState{Versions: n.Versions, hasRunNextBinary: n.hasRunNextBinary, bindingNumber: binding.Number}
		member.Disk.Topology, member.Disk.firstCreatableGroup = topology, n.Disk.firstCreatableGroup
		member.StartProcess()
		n.Counters["replacements"]++
	}
}

// ChangeTopology repeats change at every member of the metadata group until it is committed, or refused for good.
func (s *Simulation) ChangeTopology(change metadata.Change) (committed *layout.Topology, refusal error) {
	var retryAt time.Duration
	s.RunUntil("an answer from the metadata group", func() bool {
		if committed == nil && refusal == nil && s.Now >= retryAt {
			retryAt = s.Now + 500*time.Millisecond
			s.SubmitChange(change, func(topology *layout.Topology, err error) {
				if !metadata.IsTransient(err) {
					committed, refusal = topology, err
				}
			})
		}
		return committed != nil || refusal != nil
	})
	return committed, refusal
}

// SubmitChange sends change once to each running member of the metadata group.
func (s *Simulation) SubmitChange(change metadata.Change, onDone func(*layout.Topology, error)) {
	for _, member := range s.Layout.Metadata.Members {
		s.Nodes[member].PostEvent(message.GetGroupPort(s.Layout.Metadata.ID), metadata.Request{Change: change, OnDone: onDone})
	}
}

// CommitSetting returns the topology that has the value.
func (s *Simulation) CommitSetting(name, value string) *layout.Topology {
	committed, err := s.ChangeTopology(metadata.ChangeSettings(map[string]string{name: value}))
	if err != nil {
		Failf("the metadata group refuses %s=%s: %v", name, value, err)
	}
	return committed
}

// FinalizeUpgrade returns once all running nodes have stored the highest cluster version.
func (s *Simulation) FinalizeUpgrade() {
	finalized, err := s.ChangeTopology(metadata.FinalizeUpgrade)
	if err != nil {
		Failf("the metadata group refuses the finalization: %v", err)
	}
	s.AwaitTopology(finalized.Epoch)
}

// AwaitTopology waits until all running nodes have stored the same topology, and returns it.
func (s *Simulation) AwaitTopology(minEpoch uint64) (topology *layout.Topology) {
	s.RunUntil(fmt.Sprint("the same topology on every node, from epoch ", minEpoch), func() bool {
		running := slices.DeleteFunc(slices.Clone(s.Nodes), func(n *Node) bool { return n.Process == nil })
		if slices.ContainsFunc(running, func(n *Node) bool { return n.Disk.Topology == nil || n.Disk.Topology.Epoch < minEpoch }) {
			return false
		}
		topology = running[0].Disk.Topology
		stamp := topology.ComputeStamp()
		return !slices.ContainsFunc(running, func(n *Node) bool { return n.Disk.Topology.ComputeStamp() != stamp })
	})
	return topology
}

// RunTopologyScenario is RunScenario with a topology, on one set for each database.
func RunTopologyScenario(t *testing.T, script func(s *Scenario)) {
	t.Helper()
	config := newScenarioConfig(1, [3]int{1, 1, 1})
	config.hasTopology = true
	runScriptWithConfig(t, config, func(s *Scenario) {
		s.AwaitTopology(1)
		script(s)
		s.ClearFaultsAndWaitForRecovery()
		s.CheckGuarantees()
	})
}

// RunWithTopology is Run with a metadata group. Settings and binaries change during the faults, and in half of the runs a member then
// dies for good and is replaced under further faults.
func RunWithTopology(seed uint64) Result {
	random := rand.New(rand.NewPCG(seed, 1))
	config := DrawConfig(random)
	config.hasTopology, config.roundCount = true, min(config.roundCount, 8)
	s := NewSimulation(random, config, GetTraceWriter())
	return s.RunProtected(func() {
		w, changes, upgrade := newWorkload(s), &changeHistory{Simulation: s}, &rollingUpgrade{Simulation: s}
		w.createRows()
		s.RunUntil("the initial rows", s.History.IsAnswered)
		s.CommitSetting("dead_node_timeout", "1h")
		injectRounds := func() {
			for range s.roundCount {
				w.startRound()
				changes.submitChange()
				upgrade.advance()
				s.injectRound(w)
			}
			upgrade.settle()
			s.ClearFaultsAndWaitForRecovery()
		}
		if injectRounds(); s.DrawChance(50) {
			s.CommitSetting("dead_node_timeout", "10s")
			s.Nodes[s.Random.IntN(s.Layout.CountStorageNodes())].StopProcess(true)
			s.RunFor(5 * time.Second)
			s.RunUntil("a replacement", func() bool { return s.Counters["replacements"] > 0 })
			injectRounds()
		}
		changes.check()
		upgrade.check()
		w.startProbes()
		s.CheckGuarantees()
	})
}

// changeHistory raises a setting by each of its changes, so the final value shows whether a confirmed one was lost.
type changeHistory struct {
	*Simulation
	confirmed time.Duration
}

func (h *changeHistory) submitChange() {
	h.SubmitChange(func(t *layout.Topology, _ metadata.Reports) error {
		t.Settings.RetiredGroupRetention++
		return nil
	}, func(topology *layout.Topology, err error) {
		if err != nil {
			return
		}
		result := topology.Settings.RetiredGroupRetention
		if result <= h.confirmed {
			Failf("lost topology change: epoch %d has the value %d, after %d was confirmed", topology.Epoch, result, h.confirmed)
		}
		h.confirmed = result
		h.Counters["topology changes during faults"]++
	})
}

func (h *changeHistory) check() {
	topology := h.AwaitTopology(h.CommitSetting("dead_node_timeout", "2h").Epoch)
	if value := topology.Settings.RetiredGroupRetention; value < h.confirmed {
		Failf("lost topology change: epoch %d has the value %d, after %d was confirmed", topology.Epoch, value, h.confirmed)
	}
}

// EraseMetadataStore takes a stopped member of the metadata group.
func (n *Node) EraseMetadataStore() { n.EraseStore(n.Layout.Metadata.ID) }
