package topology

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var seedCount = flag.Uint64("topology-seed-count", 40, "the number of seeds of TestRandomFaultsWithTopology")

func TestRandomFaultsWithTopology(t *testing.T) {
	counters := sim.RunSeedsWith(t, sim.RunWithTopology, *sim.FirstSeed, *seedCount, "-topology-seed-count")
	for _, name := range []string{"replacements", "topology changes during faults", "damaged disks", "messages between versions", "finalized upgrades", "refused finalizations"} {
		if *seedCount >= 40 && counters[name] == 0 {
			t.Errorf("the seeds never reached %q", name)
		}
	}
}

func TestSpareReplacesLeaderAndVotes(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		s.CommitSetting("dead_node_timeout", "10s")
		requireCheckout(s, "before")
		members := s.ListMembers(sim.OrderGroup)
		members[0].StopProcess(true)
		s.RunFor(10 * time.Second)
		sim.RequireEqual("the replacements within the timeout", s.Counters["replacements"], 0)
		s.RunUntil("the end of the replacement", func() bool {
			topology := members[0].Disk.Topology
			return members[0].Process != nil && len(topology.Operations) == 0
		})
		members[1].StopProcess(true)
		members[2].StopProcess(true)
		requireCheckout(s, "with the spare's vote")
		s.CommitSetting("dead_node_timeout", "1h")
	})
}

func TestZoneOutageReplacesNothingUntilTimeoutAfterItsEnd(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		s.CommitSetting("dead_node_timeout", "10s")
		zone := []*sim.Node{s.Nodes[2], s.Nodes[3], s.Nodes[7], s.Nodes[8]} // Its spares keep running.
		for _, n := range zone {
			n.StopProcess(false)
		}
		s.RunFor(30 * time.Second)
		for _, n := range zone[1:] {
			n.StartProcess()
		}
		s.RunFor(9 * time.Second)
		sim.RequireEqual("the replacements", s.Counters["replacements"], 0)
		s.RunUntil("the replacement of the last node", func() bool { return zone[0].Process != nil })
		sim.RequireEqual("the replacements", s.Counters["replacements"], 1)
	})
}

func TestMemberThatMajorityHearsIsNotReplaced(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		s.CommitSetting("dead_node_timeout", "10s")
		s.SplitNetwork(s.Nodes[9:10], s.Nodes[:7], sim.Forever) // The set's submitter and the metadata group do not hear it.
		s.RunFor(25 * time.Second)
		sim.RequireEqual("the replacements", s.Counters["replacements"], 0)
	})
}

func TestUpgradeIsFinalizedOnlyAfterLastNode(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		nextVersion := version.Supported.Max + 1
		s.RunFor(4 * time.Second)
		if _, err := s.ChangeTopology(metadata.FinalizeUpgrade); err != nil {
			sim.Failf("activate cluster version %d: %v", version.Supported.Max, err)
		}
		upgrade := func(nodes ...*sim.Node) {
			for _, n := range nodes {
				n.Versions.Max = nextVersion
				s.RestartNodes(false, n)
				requireCheckout(s, fmt.Sprint("after ", n))
			}
			s.RunFor(4 * time.Second)
		}
		last := s.Nodes[layout.ReplicaCount]
		upgrade(s.ListOtherNodes([]*sim.Node{last, s.Client})...)
		if _, err := s.ChangeTopology(metadata.FinalizeUpgrade); !strings.Contains(fmt.Sprint(err), "n5, n20 must be upgraded") {
			sim.Failf("the error is %v, expected one that names n5 and n20", err)
		}
		upgrade(last, s.Client)
		finalized, err := s.ChangeTopology(metadata.FinalizeUpgrade)
		sim.RequireEqual("the error", err, nil)
		sim.RequireEqual("the version", s.AwaitTopology(finalized.Epoch).ClusterVersion, nextVersion)
	})
}

// Only a leader reports a rollback, and only some time after its election.
func TestHolderOfLostWritesIsNotReplacedAtLeaderChange(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		s.CommitSetting("dead_node_timeout", "10s")
		old := s.CopyGroup(sim.PaymentGroup)
		requireCheckout(s, "lost")
		s.RunFor(time.Second)
		holder, others := s.Nodes[9], s.Nodes[5:9]
		holder.StopProcess(true)
		restoreLatest := s.StopAndSaveDisks(others, true)
		latestHistory := s.CopyRunningGroup(sim.PaymentGroup).History
		s.HasSeveralHistories = true
		for _, n := range others {
			n.Disk.DiskImage = old.Images[n]
			n.StartProcess()
		}
		s.RunRecoverQuorum(3*time.Second, holder)
		s.RunFor(15 * time.Second)
		for range 5 {
			leader := s.GetLeader(sim.PaymentGroup)
			leader.StopProcess(false)
			s.RunFor(1300 * time.Millisecond)
			leader.StartProcess()
			s.RunFor(2 * time.Second)
		}
		sim.RequireEqual("the replacements", s.Counters["replacements"], 0)
		s.Groups[sim.PaymentGroup] = latestHistory
		s.HasSeveralHistories = false
		restoreLatest()
	})
}
