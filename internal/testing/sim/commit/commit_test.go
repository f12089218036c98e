package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

// decideOnReplicas stores the decision on the first holderCount members, and lets no acknowledgement reach the leader.
func decideOnReplicas(s *sim.Scenario, members []*sim.Node, holderCount int) {
	if holderCount > 0 {
		s.ReleaseMessages()
	}
	s.Network.Intercept = func(m message.Message) bool {
		return sim.IsVote(m) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp) ||
			(sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgApp) && !slices.Contains(members[:holderCount], s.Nodes[m.To.Node]))
	}
	s.RunFor(20 * time.Millisecond)
	s.Network.Intercept = nil
}

func TestSplitAfterBothPrepares(t *testing.T) {
	for name, holderCount := range map[string]int{"no replica": 0, "a minority": 2, "a majority": 3} {
		for _, isLeaderInMinority := range []bool{true, false} {
			t.Run(fmt.Sprintf("decision on %s, coordinator in the minority %t", name, isLeaderInMinority), func(t *testing.T) {
				sim.RunScenario(t, func(s *sim.Scenario) {
					members, term := s.ListMembers(sim.OrderGroup), s.Groups[sim.OrderGroup].Term
					checkout := s.PrepareWithHeldVotes()
					decideOnReplicas(s, members, holderCount)
					sim.RequireEqual("the answer before the split", checkout.Answer, nil)
					minority := slices.Concat(members[3:], s.ListMembers(sim.InventoryGroup)[:2], s.ListMembers(sim.PaymentGroup)[:2])
					if isLeaderInMinority {
						copy(minority, members[:2])
					}
					s.SplitNetwork(minority, s.ListOtherNodes(minority), sim.Forever)
					refused := []*sim.ClientRequest{s.NewCheckout("key", 1), s.NewRead(sim.OrderGroup), s.NewRead(sim.InventoryGroup), s.NewRead(sim.PaymentGroup)}
					for _, r := range refused {
						for _, n := range minority {
							s.SendCall(r, n)
						}
					}
					record := s.AwaitOutcome(checkout, schema.OK)
					sim.RequireEqual("whether the first coordinator's attempt committed", record.Attempt.Term == term, holderCount >= sim.QuorumSize || !isLeaderInMinority)
					sim.RequireEqual("the balance in the majority", sim.DecodeRowState(s.Execute(s.NewRead(sim.PaymentGroup))).Quantity, sim.InitialBalance-sim.UnitPrice)
					s.RunFor(time.Second)
					for _, r := range refused {
						sim.RequireEqual("the minority's answer to "+r.String(), r.Answer, nil)
					}
					s.RequireSold(1)
				})
			})
		}
		t.Run(fmt.Sprintf("decision on %s, databases cut from each other", name), func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				checkout, payment := s.PrepareWithHeldVotes(), s.ListMembers(sim.PaymentGroup)
				decideOnReplicas(s, s.ListMembers(sim.OrderGroup), holderCount)
				s.SplitNetwork(payment, s.ListOtherNodes(append(slices.Clone(payment), s.Client)), sim.Forever)
				balance := s.Send(s.NewRead(sim.PaymentGroup))
				s.RunFor(2 * sim.AttemptTimeout)
				sim.RequireEqual("whether the checkout is answered", checkout.Answer != nil, holderCount > 0)
				sim.RequireEqual("the answer to a read of the account in doubt", balance.Answer, nil)
				sim.RequireEqual("the number of reservations", s.CountInDoubt(sim.PaymentGroup), 1)
				s.HealFaults()
				s.AwaitOutcome(checkout, schema.OK)
				s.RequireSold(1)
			})
		})
	}
}

func TestLateAbortFromStalledCoordinatorChangesNothing(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		checkout := s.PrepareWithHeldVotes()
		leader := s.GetLeader(sim.OrderGroup)
		s.HoldMessages(func(m message.Message) bool { return sim.IsVote(m) && m.To.Node == leader.ID })
		leader.BlockActors(sim.Forever, message.LogPort)
		s.FreezeLeader(sim.OrderGroup)
		s.AwaitOutcome(checkout, schema.OK)
		s.RunFor(2 * sim.AttemptTimeout)
		s.ReleaseMessages()
		s.RequireSold(1)
	})
}

func TestLostInternalResponseNeverFailsCommit(t *testing.T) {
	const responseCount = 5 // two votes, the answer, and two acknowledgements of the decision
	for lostIndex := range responseCount {
		sim.RunScenario(t, func(s *sim.Scenario) {
			count := 0
			s.HoldMessages(func(m message.Message) bool {
				if messageType, _ := m.Open(); messageType != message.StreamReply && messageType != message.Responses {
					return false
				}
				count++
				return count == lostIndex+1
			})
			checkout := s.Send(s.NewCheckout("key", 1))
			s.RunUntil("the response to lose", func() bool { return len(s.Held) == 1 })
			s.RestartNodes(false, s.GetLeader(sim.OrderGroup))
			s.AwaitOutcome(checkout, schema.OK)
			s.ReleaseMessages()
			s.RequireSold(1)
		})
	}
}

func TestPrepareAfterAbortAndSnapshotReservesNothing(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool { return sim.HasItem(m, commit.PrepareItem) })
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunUntil("both prepares", func() bool { return len(s.Held) >= 2 })
		s.SendAndAwaitApply(s.NewKeyed(schema.Cancel, "key"))
		s.Network.Intercept = nil
		s.AwaitOutcome(checkout, schema.Cancelled)
		const laterCount = 10
		s.ExecuteCheckouts("later", laterCount)
		for _, group := range []layout.GroupID{sim.InventoryGroup, sim.PaymentGroup} {
			// The preferred leader, which the prepare is addressed to, comes back from a snapshot and leads again.
			n := s.GetLeader(group)
			n.StopProcess(false)
			n.DamageDisk(sim.Emptied, sim.Emptied)
			n.StartProcess()
			s.RunUntil("a leader restored from a snapshot", func() bool { return n.GetStatus(group).State == "leader" && n.GetStatus(group).SnapshotCount > 0 })
		}
		s.ReleaseMessages()
		s.RunFor(50 * time.Millisecond)
		s.RequireSold(laterCount)
	})
}

func TestRefusalAfterLostAnswerIsNotADecline(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		isRefused := false
		s.Network.Intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			rpc.ReadResponseHeader(&reader)
			reader.ReadUint()
			if messageType == message.Responses && schema.Code(reader.ReadUint8()) == schema.NotLeader {
				isRefused = true
			}
			return messageType == message.LeaderHint || (messageType == message.Responses && !isRefused)
		}
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunFor(50 * time.Millisecond)
		leader := s.GetLeader(sim.OrderGroup)
		s.RestartNodes(false, leader)
		leader.BlockActors(sim.Forever, message.ReplicationPort) // It must not win the next election.
		s.RunUntil("a refusal", func() bool { return isRefused })
		s.Network.Intercept = nil
		s.AwaitOutcome(checkout, schema.OK)
		sim.RequireEqual("IsReplayed", checkout.Answer.Response.IsReplayed, true)
		s.RequireSold(1)
	})
}

func TestReplayOfAllMessagesChangesNothing(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.Network.Intercept = func(m message.Message) bool {
			s.Held = append(s.Held, m)
			return false
		}
		refund := s.NewKeyed(schema.Refund, "refund")
		record := s.AwaitOutcome(s.Send(s.NewCheckout("refunded", 3)), schema.OK)
		refund.Order, refund.Restock = record.GetOrderID(), true
		s.AwaitOutcome(s.Send(refund), schema.OK)
		s.AwaitOutcome(s.Send(s.NewCheckout("declined", sim.InitialStock+1)), schema.OutOfStock)
		s.FreezeLeader(sim.OrderGroup)
		s.ExecuteCheckouts("key", 3)
		s.ClearFaultsAndWaitForRecovery()
		s.Random.Shuffle(len(s.Held), func(i, j int) { s.Held[i], s.Held[j] = s.Held[j], s.Held[i] })
		s.ReleaseMessages()
		s.RunFor(100 * time.Millisecond)
		s.RequireSold(3)
	})
}

func TestCommitAndTimeoutAgreeInBothOrders(t *testing.T) {
	t.Run("the commit is proposed first", func(t *testing.T) {
		sim.RunScenario(t, func(s *sim.Scenario) {
			checkout := s.PrepareWithHeldVotes()
			s.RunUntil("a vote", func() bool { return len(s.Held) > 0 })
			sequence := sim.ParseVotes(s.Held[0])[0].Sequence
			s.ReleaseMessages()
			s.HoldMessages(func(m message.Message) bool { return sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp) })
			s.RunFor(2 * sim.AttemptTimeout)
			s.ReleaseMessages()
			sim.RequireEqual("the committed attempt", s.AwaitOutcome(checkout, schema.OK).Attempt.Sequence, sequence)
			s.RequireSold(1)
		})
	})
	t.Run("the abort is proposed first", func(t *testing.T) {
		sim.RunScenario(t, func(s *sim.Scenario) {
			checkout := s.PrepareWithHeldVotes()
			s.HoldMessages(func(m message.Message) bool {
				return sim.IsVote(m) || sim.IsRaftMessage(m, sim.OrderGroup, pb.MsgAppResp)
			})
			s.RunFor(2 * sim.AttemptTimeout)
			sequence := sim.ParseVotes(s.Held[0])[0].Sequence
			s.ReleaseMessages()
			sim.RequireEqual("the committed attempt", s.AwaitOutcome(checkout, schema.OK).Attempt.Sequence, sequence+1)
			s.RequireSold(1)
		})
	})
}

func TestAbortBeforeItsPrepareReservesNothing(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool {
			return sim.HasItem(m, commit.PrepareItem) || sim.HasItem(m, commit.AbortItem)
		})
		checkout := s.Send(s.NewCheckout("key", 1))
		s.RunUntil("both prepares", func() bool { return len(s.Held) >= 2 })
		s.SendAndAwaitApply(s.NewKeyed(schema.Cancel, "key"))
		s.RunFor(2 * message.RoundTimeout)
		aborts := slices.DeleteFunc(slices.Clone(s.Held), func(m message.Message) bool { return !sim.HasItem(m, commit.AbortItem) })
		sim.RequireEqual("the number of aborts", len(aborts), 2)
		s.Held = slices.Concat(aborts, aborts, s.Held[:2])
		s.ReleaseMessages()
		s.AwaitOutcome(checkout, schema.Cancelled)
		s.RequireSold(0)
	})
}

func TestBacklogResolvesAfterCoordinatorQuorumReturns(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		const count = 40
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
		s.ExecuteCheckouts("decided", count)
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Decisions: true, Delivery: true})
		for i := range count {
			s.Send(s.NewCheckout(fmt.Sprint("undecided", i), 1))
		}
		s.History.Requests = s.History.Requests[:len(s.History.Requests)-count] // Nobody retries these, so none may have an outcome.
		s.AwaitPrepared(2 * count)
		for _, n := range append(s.ListMembers(sim.OrderGroup)[:sim.QuorumSize], s.Client) {
			n.StopProcess(false)
		}
		s.RunFor(3 * sim.AttemptTimeout)
		sim.RequireEqual("the number of reservations without a coordinator", s.CountInDoubt(sim.PaymentGroup), 2*count)
		s.RequireSold(count)
	})
}

func TestDuplicatesDuringFailoverHaveOneEffect(t *testing.T) {
	for _, group := range []layout.GroupID{sim.OrderGroup, sim.InventoryGroup, sim.PaymentGroup} {
		for delay := time.Duration(0); delay < 8*time.Millisecond; delay += time.Millisecond {
			sim.RunScenario(t, func(s *sim.Scenario) {
				for _, n := range []*sim.Node{s.Client, s.ListMembers(sim.PaymentGroup)[1]} {
					for _, r := range []*sim.ClientRequest{s.NewCheckout("checkout", 1), s.NewKeyed(schema.Deposit, "deposit"), s.NewKeyed(schema.Withdrawal, "withdrawal")} {
						r.IsRequired = true
						s.SendCall(r, n)
					}
				}
				s.RunFor(delay)
				s.GetLeader(group).StopProcess(false)
				s.RunUntil("the answers", s.History.IsAnswered)
				s.RequireSold(1)
			})
		}
	}
}

func TestOneKeyAtTwoCoordinatorsKeepsTheAcceptedAttempt(t *testing.T) {
	for _, staleQuantity := range []int64{1, 5} {
		sim.RunScenario(t, func(s *sim.Scenario) {
			s.Network.Intercept = func(m message.Message) bool { return m.To.Port == message.GatewayPort } // Gateways miss the new leader's hint.
			staleLeader := s.FreezeLeader(sim.OrderGroup)
			s.HoldMessages(func(m message.Message) bool {
				return sim.HasItem(m, commit.PrepareItem) && m.From.Node != s.GetLeader(sim.OrderGroup).ID
			})
			s.SendCall(s.NewCheckout("key", staleQuantity), staleLeader)
			s.SplitNetwork([]*sim.Node{staleLeader}, s.ListMembers(sim.OrderGroup), sim.Forever)
			s.RunUntil("the stale prepares", func() bool { return len(s.Held) >= 2 })
			s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Delivery: true})
			s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.OK)
			s.ReleaseMessages()
			s.RunFor(50 * time.Millisecond)
			sim.RequireEqual("the number of reservations", s.CountInDoubt(sim.InventoryGroup), 1)
			s.RequireSold(1)
		})
	}
}

// The key commits as a deposit while the inventory group still has the reservation of its earlier checkout.
func TestRecoveryLooksUpTheAttemptAndNotItsKey(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.PrepareWithHeldVotes()
		s.RestartNodes(false, s.Client, s.GetLeader(sim.OrderGroup))
		s.HoldMessages(func(m message.Message) bool { return m.To.Port == message.GetGroupPort(sim.InventoryGroup) })
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Deposit, "key")), schema.OK)
		sim.RequireEqual("the number of reservations", s.CountInDoubt(sim.InventoryGroup), 1)
	})
}

func TestCancelOfParkedCheckoutDuringHoldHasOneDecision(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		s.HoldMessages(func(m message.Message) bool { return m.To.Port == message.GetGroupPort(sim.PaymentGroup) })
		s.Send(s.NewCheckout("first", 1))
		s.RunFor(300 * time.Millisecond) // The payment group now counts as unreachable.
		s.GetLeader(sim.OrderGroup).SetDecisionFailpoint(coordinator.DecisionFailpoint{Decisions: true})
		parked := s.Send(s.NewCheckout("parked", 1))
		s.RunFor(10 * time.Millisecond)
		s.Send(s.NewKeyed(schema.Cancel, "parked"))
		s.RunFor(10 * time.Millisecond)
		s.ReleaseMessages()
		s.RunFor(50 * time.Millisecond)
		s.RequireSold(1)
		s.AwaitOutcome(parked, schema.Cancelled)
	})
}
