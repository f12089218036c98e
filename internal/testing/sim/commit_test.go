package sim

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
)

// attemptTimeout is the coordinator's.
const attemptTimeout = time.Second

// prepareWithHeldVotes returns a checkout that both participants have reserved, without the coordinator knowing.
func (s *scenario) prepareWithHeldVotes() *request {
	s.holdMessages(isVote)
	checkout := s.send(s.newCheckout("key", 1))
	s.awaitPrepared(1)
	return checkout
}

// decideOnReplicas stores the decision on the first holderCount members, and lets no acknowledgement reach the leader.
func (s *scenario) decideOnReplicas(members []*node, holderCount int) {
	if holderCount > 0 {
		s.releaseMessages()
	}
	s.network.intercept = func(m message.Message) bool {
		return isVote(m) || isRaftMessage(m, orderGroup, pb.MsgAppResp) ||
			(isRaftMessage(m, orderGroup, pb.MsgApp) && !slices.Contains(members[:holderCount], s.nodes[m.To.Node]))
	}
	s.runFor(20 * time.Millisecond)
	s.network.intercept = nil
}

func TestSplitAfterBothPrepares(t *testing.T) {
	for name, holderCount := range map[string]int{"no replica": 0, "a minority": 2, "a majority": 3} {
		for _, isLeaderInMinority := range []bool{true, false} {
			t.Run(fmt.Sprintf("decision on %s, coordinator in the minority %t", name, isLeaderInMinority), func(t *testing.T) {
				runScenario(t, func(s *scenario) {
					members, term := s.listMembers(orderGroup), s.groups[orderGroup].term
					checkout := s.prepareWithHeldVotes()
					s.decideOnReplicas(members, holderCount)
					requireEqual("the answer before the split", checkout.answer, nil)
					minority := slices.Concat(members[3:], s.listMembers(inventoryGroup)[:2], s.listMembers(paymentGroup)[:2])
					if isLeaderInMinority {
						copy(minority, members[:2])
					}
					s.splitNetwork(minority, s.listOtherNodes(minority), forever)
					refused := []*request{s.newCheckout("key", 1), s.newRead(orderGroup), s.newRead(inventoryGroup), s.newRead(paymentGroup)}
					for _, r := range refused {
						for _, n := range minority {
							s.sendCall(r, n)
						}
					}
					record := s.awaitOutcome(checkout, schema.OK)
					requireEqual("whether the first coordinator's attempt committed", record.Attempt.Term == term, holderCount >= quorumSize || !isLeaderInMinority)
					requireEqual("the balance in the majority", decodeRowState(s.execute(s.newRead(paymentGroup))).Quantity, initialBalance-unitPrice)
					s.runFor(time.Second)
					for _, r := range refused {
						requireEqual("the minority's answer to "+r.String(), r.answer, nil)
					}
					s.requireSold(1)
				})
			})
		}
		t.Run(fmt.Sprintf("decision on %s, databases cut from each other", name), func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				checkout, payment := s.prepareWithHeldVotes(), s.listMembers(paymentGroup)
				s.decideOnReplicas(s.listMembers(orderGroup), holderCount)
				s.splitNetwork(payment, s.listOtherNodes(append(slices.Clone(payment), s.client)), forever)
				balance := s.send(s.newRead(paymentGroup))
				s.runFor(2 * attemptTimeout)
				requireEqual("whether the checkout is answered", checkout.answer != nil, holderCount > 0)
				requireEqual("the answer to a read of the account in doubt", balance.answer, nil)
				requireEqual("the number of reservations", s.countInDoubt(paymentGroup), 1)
				s.healFaults()
				s.awaitOutcome(checkout, schema.OK)
				s.requireSold(1)
			})
		})
	}
}

func TestLateAbortFromStalledCoordinatorChangesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		checkout := s.prepareWithHeldVotes()
		leader := s.getLeader(orderGroup)
		s.holdMessages(func(m message.Message) bool { return isVote(m) && m.To.Node == leader.id })
		leader.blockActors(forever, message.LogPort)
		s.freezeLeader(orderGroup)
		s.awaitOutcome(checkout, schema.OK)
		s.runFor(2 * attemptTimeout)
		s.releaseMessages()
		s.requireSold(1)
	})
}

func TestLostInternalResponseNeverFailsCommit(t *testing.T) {
	const responseCount = 5 // two votes, the answer, and two acknowledgements of the decision
	for lostIndex := range responseCount {
		runScenario(t, func(s *scenario) {
			count := 0
			s.holdMessages(func(m message.Message) bool {
				if messageType, _ := m.Open(); messageType != message.StreamReply && messageType != message.Responses {
					return false
				}
				count++
				return count == lostIndex+1
			})
			checkout := s.send(s.newCheckout("key", 1))
			s.runUntil("the response to lose", func() bool { return len(s.held) == 1 })
			s.restartNodes(false, s.getLeader(orderGroup))
			s.awaitOutcome(checkout, schema.OK)
			s.releaseMessages()
			s.requireSold(1)
		})
	}
}

func TestPrepareAfterAbortAndSnapshotReservesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.PrepareItem) })
		checkout := s.send(s.newCheckout("key", 1))
		s.runUntil("both prepares", func() bool { return len(s.held) >= 2 })
		s.execute(s.newKeyed(schema.Cancel, "key"))
		s.awaitOutcome(checkout, schema.Cancelled)
		s.network.intercept = nil
		const laterCount = 10
		s.executeCheckouts("later", laterCount)
		for _, group := range []layout.GroupID{inventoryGroup, paymentGroup} {
			// The preferred leader, which the prepare is addressed to, comes back from a snapshot and leads again.
			n := s.getLeader(group)
			n.stopProcess(false)
			n.damageDisk(emptied, emptied)
			n.startProcess()
			s.runUntil("a leader restored from a snapshot", func() bool { return n.getStatus(group).State == "leader" && n.getStatus(group).SnapshotCount > 0 })
		}
		s.releaseMessages()
		s.runFor(50 * time.Millisecond)
		s.requireSold(laterCount)
	})
}

func (s *scenario) executeCheckouts(keyPrefix string, count int) {
	for i := range count {
		s.awaitOutcome(s.send(s.newCheckout(fmt.Sprint(keyPrefix, i), 1)), schema.OK)
	}
}

func TestRefusalAfterLostAnswerIsNotADecline(t *testing.T) {
	runScenario(t, func(s *scenario) {
		isRefused := false
		s.network.intercept = func(m message.Message) bool {
			messageType, reader := m.Open()
			rpc.ReadResponseHeader(&reader)
			reader.ReadUint()
			if messageType == message.Responses && schema.Code(reader.ReadUint8()) == schema.NotLeader {
				isRefused = true
			}
			return messageType == message.LeaderHint || (messageType == message.Responses && !isRefused)
		}
		checkout := s.send(s.newCheckout("key", 1))
		s.runFor(50 * time.Millisecond)
		leader := s.getLeader(orderGroup)
		s.restartNodes(false, leader)
		leader.blockActors(forever, message.ReplicationPort) // It must not win the next election.
		s.runUntil("a refusal", func() bool { return isRefused })
		s.network.intercept = nil
		s.awaitOutcome(checkout, schema.OK)
		requireEqual("IsReplayed", checkout.answer.response.IsReplayed, true)
		s.requireSold(1)
	})
}

func TestReplayOfAllMessagesChangesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.network.intercept = func(m message.Message) bool {
			s.held = append(s.held, m)
			return false
		}
		refund := s.newKeyed(schema.Refund, "refund")
		record := s.awaitOutcome(s.send(s.newCheckout("refunded", 3)), schema.OK)
		refund.Order, refund.Restock = record.GetOrderID(), true
		s.awaitOutcome(s.send(refund), schema.OK)
		s.awaitOutcome(s.send(s.newCheckout("declined", initialStock+1)), schema.OutOfStock)
		s.freezeLeader(orderGroup)
		s.executeCheckouts("key", 3)
		s.healAndSettle()
		s.random.Shuffle(len(s.held), func(i, j int) { s.held[i], s.held[j] = s.held[j], s.held[i] })
		s.releaseMessages()
		s.runFor(100 * time.Millisecond)
		s.requireSold(3)
	})
}

func TestCommitAndTimeoutAgreeInBothOrders(t *testing.T) {
	t.Run("the commit is proposed first", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			checkout := s.prepareWithHeldVotes()
			s.runUntil("a vote", func() bool { return len(s.held) > 0 })
			sequence := parseVotes(s.held[0])[0].Sequence
			s.releaseMessages()
			s.holdMessages(func(m message.Message) bool { return isRaftMessage(m, orderGroup, pb.MsgAppResp) })
			s.runFor(2 * attemptTimeout)
			s.releaseMessages()
			requireEqual("the committed attempt", s.awaitOutcome(checkout, schema.OK).Attempt.Sequence, sequence)
			s.requireSold(1)
		})
	})
	t.Run("the abort is proposed first", func(t *testing.T) {
		runScenario(t, func(s *scenario) {
			checkout := s.prepareWithHeldVotes()
			s.holdMessages(func(m message.Message) bool { return isVote(m) || isRaftMessage(m, orderGroup, pb.MsgAppResp) })
			s.runFor(2 * attemptTimeout)
			sequence := parseVotes(s.held[0])[0].Sequence
			s.releaseMessages()
			requireEqual("the committed attempt", s.awaitOutcome(checkout, schema.OK).Attempt.Sequence, sequence+1)
			s.requireSold(1)
		})
	})
}

func TestAbortBeforeItsPrepareReservesNothing(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(func(m message.Message) bool { return hasItem(m, commit.PrepareItem) || hasItem(m, commit.AbortItem) })
		checkout := s.send(s.newCheckout("key", 1))
		s.runUntil("both prepares", func() bool { return len(s.held) >= 2 })
		s.execute(s.newKeyed(schema.Cancel, "key"))
		s.runFor(10 * time.Millisecond)
		aborts := slices.DeleteFunc(slices.Clone(s.held), func(m message.Message) bool { return !hasItem(m, commit.AbortItem) })
		requireEqual("the number of aborts", len(aborts), 2)
		s.held = slices.Concat(aborts, aborts, s.held[:2])
		s.releaseMessages()
		s.awaitOutcome(checkout, schema.Cancelled)
		s.requireSold(0)
	})
}

func TestBacklogResolvesAfterCoordinatorQuorumReturns(t *testing.T) {
	runScenario(t, func(s *scenario) {
		const count = 40
		s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
		s.executeCheckouts("decided", count)
		s.getLeader(orderGroup).setHold(coordinator.Hold{Decisions: true, Delivery: true})
		for i := range count {
			s.send(s.newCheckout(fmt.Sprint("undecided", i), 1))
		}
		s.history.requests = s.history.requests[:len(s.history.requests)-count] // Nobody retries these, so none may have an outcome.
		s.awaitPrepared(2 * count)
		for _, n := range append(s.listMembers(orderGroup)[:quorumSize], s.client) {
			n.stopProcess(false)
		}
		s.runFor(3 * attemptTimeout)
		requireEqual("the number of reservations without a coordinator", s.countInDoubt(paymentGroup), 2*count)
		s.requireSold(count)
	})
}

func TestDuplicatesDuringFailoverHaveOneEffect(t *testing.T) {
	for _, group := range []layout.GroupID{orderGroup, inventoryGroup, paymentGroup} {
		for delay := time.Duration(0); delay < 8*time.Millisecond; delay += time.Millisecond {
			runScenario(t, func(s *scenario) {
				for _, n := range []*node{s.client, s.listMembers(paymentGroup)[1]} {
					for _, r := range []*request{s.newCheckout("checkout", 1), s.newKeyed(schema.Deposit, "deposit"), s.newKeyed(schema.Withdrawal, "withdrawal")} {
						r.isRequired = true
						s.sendCall(r, n)
					}
				}
				s.runFor(delay)
				s.getLeader(group).stopProcess(false)
				s.runUntil("the answers", s.history.isAnswered)
				s.requireSold(1)
			})
		}
	}
}

func TestOneKeyAtTwoCoordinatorsKeepsTheAcceptedAttempt(t *testing.T) {
	for _, staleQuantity := range []int64{1, 5} {
		runScenario(t, func(s *scenario) {
			s.network.intercept = func(m message.Message) bool { return m.To.Port == message.GatewayPort } // Gateways miss the new leader's hint.
			staleLeader := s.freezeLeader(orderGroup)
			s.holdMessages(func(m message.Message) bool {
				return hasItem(m, commit.PrepareItem) && m.From.Node != s.getLeader(orderGroup).id
			})
			s.sendCall(s.newCheckout("key", staleQuantity), staleLeader)
			s.splitNetwork([]*node{staleLeader}, s.listMembers(orderGroup), forever)
			s.runUntil("the stale prepares", func() bool { return len(s.held) >= 2 })
			s.getLeader(orderGroup).setHold(coordinator.Hold{Delivery: true})
			s.awaitOutcome(s.send(s.newCheckout("key", 1)), schema.OK)
			s.releaseMessages()
			s.runFor(50 * time.Millisecond)
			requireEqual("the number of reservations", s.countInDoubt(inventoryGroup), 1)
			s.requireSold(1)
		})
	}
}

// The key commits as a deposit while the inventory group still has the reservation of its earlier checkout.
func TestRecoveryLooksUpTheAttemptAndNotItsKey(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.prepareWithHeldVotes()
		s.restartNodes(false, s.client, s.getLeader(orderGroup))
		s.holdMessages(func(m message.Message) bool { return m.To.Port == message.GetGroupPort(inventoryGroup) })
		s.awaitOutcome(s.send(s.newKeyed(schema.Deposit, "key")), schema.OK)
		requireEqual("the number of reservations", s.countInDoubt(inventoryGroup), 1)
	})
}

func TestCancelOfParkedCheckoutDuringHoldHasOneDecision(t *testing.T) {
	runScenario(t, func(s *scenario) {
		s.holdMessages(func(m message.Message) bool { return m.To.Port == message.GetGroupPort(paymentGroup) })
		s.send(s.newCheckout("first", 1))
		s.runFor(300 * time.Millisecond) // The payment group now counts as unreachable.
		s.getLeader(orderGroup).setHold(coordinator.Hold{Decisions: true})
		parked := s.send(s.newCheckout("parked", 1))
		s.runFor(10 * time.Millisecond)
		s.send(s.newKeyed(schema.Cancel, "parked"))
		s.runFor(10 * time.Millisecond)
		s.releaseMessages()
		s.runFor(50 * time.Millisecond)
		s.requireSold(1)
		s.awaitOutcome(parked, schema.Cancelled)
	})
}
