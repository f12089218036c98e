package resize

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestTargetStartsWithoutMemberThatDiedBeforeItsFirstElection(t *testing.T) {
	for _, source := range sim.ScenarioGroups {
		for _, hasReported := range []bool{false, true} {
			t.Run(fmt.Sprint("group ", source, " after its report ", hasReported), func(t *testing.T) {
				sim.RunResizeScript(t, func(s *sim.Scenario) {
					s.FinalizeUpgrade()
					s.ExecuteCheckouts("before", 2)
					target := s.StartMove(source)
					if hasReported { // The others store its disk epoch.
						s.Network.Intercept = func(m message.Message) bool { return sim.HasType(m, message.CreationPermit) }
						s.RunUntil("the member's wait for a permit", func() bool {
							n := s.ListMembers(target)[0]
							return n.Process != nil && isHosting(n, target) && n.GetStatus(target).WaitReason == string(recovery.CreationPermit)
						})
						s.RunFor(time.Second)
					}
					stopMembers(s, target, 1)
					s.Network.Intercept = nil
					s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
					s.ExecuteCheckouts("after", 2)
					s.FinishResize()
					s.RequireSold(4)
					s.CheckGuarantees()
				})
			})
		}
	}
}

// With fewer than three others, no later quorum would have to know that a member's disk has replaced an earlier one.
func TestTargetWaitsForTwoMembersThatDiedBeforeItsFirstElectionAsExpected(t *testing.T) {
	sim.RunResizeScript(t, func(s *sim.Scenario) {
		s.FinalizeUpgrade()
		stopMembers(s, s.StartMove(sim.PaymentGroup), 2)
		s.RunFor(20 * time.Second)
		isWaiting := s.IsResizing()
		s.ExecuteCheckouts("during", 2)
		s.FinishResize()
		s.RequireSold(2)
		knownissue.ExpectFailure(t, knownissue.Deterministic, isWaiting, "the step waits although three members of its target run")
	})
}

// Its disk has no trace of the group, as an erased one would not. The control's member has the group.
func TestMemberThatMissedFirstElectionCannotVoteAsExpected(t *testing.T) {
	for _, hasMissedElection := range []bool{false, true} {
		sim.RunResizeScript(t, func(s *sim.Scenario) {
			s.FinalizeUpgrade()
			target := s.StartMove(sim.PaymentGroup)
			members := s.ListMembers(target)
			if hasMissedElection {
				stopMembers(s, target, 1)
			}
			s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
			s.RunFor(3 * time.Second)
			if !hasMissedElection {
				members[0].StopProcess(false)
			}
			members[1].StopProcess(false)
			members[2].StopProcess(false)
			members[0].StartProcess()
			s.RunFor(5 * time.Second)
			checkout := s.Send(s.NewCheckout("cart", 1))
			s.RunFor(4 * time.Second)
			if hasMissedElection {
				knownissue.ExpectFailure(t, knownissue.Deterministic, checkout.Answer == nil, "three running members of the new group serve no checkout")
			} else {
				sim.RequireEqual("whether the control has an answer", checkout.Answer != nil, true)
			}
			s.FinishResize()
			s.ExecuteCheckouts("after", 1)
		})
	}
}

// The previous release could not apply the source's command.
func TestResizeUsesPermitsOnlyAfterUpgrade(t *testing.T) {
	const startTargetAction = 6
	for _, isUpgraded := range []bool{false, true} {
		sim.RunResizeScript(t, func(s *sim.Scenario) {
			if isUpgraded {
				s.FinalizeUpgrade()
			}
			hasQuery := false
			s.Network.Intercept = func(m message.Message) bool {
				hasQuery = hasQuery || sim.HasType(m, message.CreationQuery)
				return false
			}
			encoded := codec.AppendBytes(nil, []byte{command.Reshard, startTargetAction, byte(s.StartMove(sim.PaymentGroup))})
			s.RunUntil("the cutover", func() bool { return !s.IsResizing() })
			hasCommand := slices.ContainsFunc(s.Groups[sim.PaymentGroup].Committed, func(e raftlog.Entry) bool { return bytes.Contains(e.Data, encoded) })
			sim.RequireEqual("whether the target has sent a query", hasQuery, isUpgraded)
			sim.RequireEqual("whether the source has logged the target", hasCommand, isUpgraded)
		})
	}
}

func TestCopiesOfSparesDoNotCreateTargetAgain(t *testing.T) {
	for _, count := range []int{layout.ReplicaCount - 1, layout.ReplicaCount} {
		t.Run(fmt.Sprint(count, " copies"), func(t *testing.T) {
			sim.RunResizeScript(t, func(s *sim.Scenario) {
				s.FinalizeUpgrade()
				s.ExecuteCheckouts("before", 2)
				copies := map[*sim.Node]sim.DiskImage{}
				for _, n := range s.Nodes {
					copies[n] = n.Disk.Clone()
				}
				s.Network.Intercept = func(m message.Message) bool {
					return isReshardMessage(m) && s.GetPhase(sim.PaymentGroup) == reshard.Frozen
				}
				target := s.StartMove(sim.PaymentGroup)
				awaitPhase(s, sim.PaymentGroup, reshard.Frozen)
				members := s.ListMembers(target)
				restoreDisks := s.StopAndSaveDisks(members, true)
				s.RunFor(2 * s.CheckpointInterval)
				s.RestartNodes(false, s.ListMembers(sim.PaymentGroup)...) // The source's checkpoints must have the target.
				s.Network.Intercept = nil
				for _, n := range members[:count] {
					n.Disk.DiskImage = copies[n]
					n.StartProcess()
				}
				s.RunFor(15 * time.Second)
				for _, n := range members[:count] {
					sim.RequireEqual("the wait reason", n.GetStatus(target).WaitReason, string(recovery.CreationPermit))
				}
				restoreDisks()
				s.FinishResize()
				s.ExecuteCheckouts("after", 2)
				s.RequireSold(4)
				s.CheckGuarantees()
			})
		})
	}
}
