package topology

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// The nodes 0 to 4 have the order, inventory and metadata groups, and 5 to 9 the payment group. 10 to 19 are their spares.
const memberCount = 2 * layout.ReplicaCount

// cutMetadataGroup loses all messages between its replicas.
func cutMetadataGroup(s *sim.Scenario) {
	s.Network.Intercept = func(m message.Message) bool {
		_, reader := m.Open()
		return m.To.Port == message.ReplicationPort && layout.GroupID(reader.ReadUint()) == s.Layout.Metadata.ID
	}
}

func requireNoMetadataLeader(s *sim.Scenario) {
	for _, n := range s.Nodes[:layout.ReplicaCount] {
		sim.RequireEqual(fmt.Sprint("the metadata group's leader on ", n), n.GetStatus(s.Layout.Metadata.ID).Leader, "")
	}
}

func requireCheckout(s *sim.Scenario, key string) {
	s.AwaitOutcome(s.Send(s.NewCheckout(key, 1)), schema.OK)
}

func TestCheckoutsSurviveFailoverAndRebootWithoutMetadataGroup(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		cutMetadataGroup(s)
		leader := s.GetLeader(sim.OrderGroup)
		leader.StopProcess(true)
		requireCheckout(s, "after a failover")
		leader.StartProcess()
		s.RunUntil("the return of the leadership", func() bool { return leader.GetStatus(sim.OrderGroup).State == "leader" })
		sim.RequireEqual("its metadata replica", leader.GetStatus(s.Layout.Metadata.ID).State, "recovering")

		s.RestartNodes(true, s.Nodes[:memberCount]...)
		s.RunUntil("the confirmation of the groups", s.IsSettled)
		requireCheckout(s, "after a power failure")
		requireNoMetadataLeader(s)

		s.HealFaults()
		s.AwaitTopology(s.CommitSetting("dead_node_timeout", "1m").Epoch)
	})
}

func TestStuckMetadataGroupDoesNotKeepLogSegments(t *testing.T) {
	for name, stick := range map[string]func(*sim.Scenario){
		"uncommitted entry": func(s *sim.Scenario) {
			cutMetadataGroup(s)
			s.SubmitChange(metadata.ChangeSettings(map[string]string{"dead_node_timeout": "1m"}), func(*layout.Topology, error) {})
		},
		"no store": func(s *sim.Scenario) {
			s.ExecuteCheckouts("released", 20)
			s.CommitSetting("dead_node_timeout", "1m")
			for _, n := range s.Nodes[:layout.ReplicaCount] {
				n.StopProcess(false)
				n.EraseMetadataStore()
			}
			expectNewMetadataHistory(s)
			s.HealFaults()
			cutMetadataGroup(s)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunTopologyScenario(t, func(s *sim.Scenario) {
				s.RunFor(3 * time.Second)
				stick(s)
				s.ExecuteCheckouts("pinned", 100)
				countSegments := func() (maxCount int) {
					for _, n := range s.Nodes[:layout.ReplicaCount] {
						names, _ := n.Disk.LogFiles.ListFiles()
						maxCount = max(maxCount, len(names))
					}
					return maxCount
				}
				pinnedCount := countSegments()
				s.RunFor(35 * time.Second)
				requireNoMetadataLeader(s)
				if count := countSegments(); count >= pinnedCount {
					sim.Failf("a log has %d segments, expected fewer than the %d after the checkouts", count, pinnedCount)
				}
			})
		})
	}
}

func TestMetadataGroupOnOldDisksAdoptsLaterTopology(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		copies := s.CopyCluster()
		s.CommitSetting("dead_node_timeout", "1m")
		later := s.AwaitTopology(s.CommitSetting("retired_group_retention", "2h").Epoch)
		s.RestoreGroups(copies...) // Only the spares and the gateway keep the later topology.
		requireCheckout(s, "on the copies")
		next := s.CommitSetting("dead_node_timeout", "2m")
		s.AwaitTopology(next.Epoch)
		sim.RequireEqual("the epoch", next.Epoch, later.Epoch+1)
		sim.RequireEqual("the retention", next.Settings.RetiredGroupRetention, 2*time.Hour)
	})
}

func TestRepeatedEpochKeepsMachineOfLostHistory(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		copies := s.CopyCluster()
		lost, err := s.ChangeTopology(func(t *layout.Topology, _ metadata.Reports) error {
			t.Machines[memberCount].Generation = 7
			return nil
		})
		sim.RequireEqual("the error", err, nil)
		s.AwaitTopology(lost.Epoch)
		for _, n := range s.Nodes[memberCount:] {
			n.StopProcess(false)
		}
		s.RestoreGroups(copies...)
		sim.RequireEqual("the repeated epoch", s.CommitSetting("dead_node_timeout", "1m").Epoch, lost.Epoch)
		s.CommitSetting("dead_node_timeout", "2m")
		s.HealFaults()
		merged := s.AwaitTopology(lost.Epoch + 1)
		sim.RequireEqual("the generation", merged.Machines[memberCount].Generation, 7)
		sim.RequireEqual("the timeout", merged.Settings.DeadNodeTimeout, 2*time.Minute)
		sim.RequireEqual("the logged generation", s.CommitSetting("dead_node_timeout", "3m").Machines[memberCount].Generation, 7)
	})
}

func TestRecoverQuorumAlsoRecoversMetadataGroup(t *testing.T) {
	sim.RunTopologyScenario(t, func(s *sim.Scenario) {
		before := s.AwaitTopology(s.CommitSetting("dead_node_timeout", "1h").Epoch)
		s.RunUntilBetweenHeartbeats()
		lost := s.ListFollowers(sim.OrderGroup)[:layout.QuorumSize]
		s.RestartOnEmptyDisks(lost...)
		s.RunRecoverQuorum(3*time.Second, lost...)
		sim.RequireEqual("the epoch", s.CommitSetting("retired_group_retention", "2h").Epoch, before.Epoch+1)
	})
}
