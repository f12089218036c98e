package rollback

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var otherSKU = []byte("other")

func isWitnessRequest(m message.Message) bool {
	messageType, reader := m.Open()
	commit.ReadHeader(&reader)
	return messageType == message.StreamReply && commit.Status(reader.ReadUint8()) == commit.WitnessRequest
}

// dropPaymentBatches lets the payment group vote on the next prepare, if that is the next batch, and then learn nothing more.
func dropPaymentBatches(s *sim.Scenario) {
	s.Network.Intercept = func(m message.Message) bool {
		return sim.IsBatchFor(m, sim.PaymentGroup) && !sim.HasItem(m, commit.PrepareItem)
	}
}

func copyOrderDatabase(s *sim.Scenario) []sim.GroupCopy {
	return []sim.GroupCopy{s.CopyRunningGroup(sim.OrderGroup), s.CopyRunningGroup(sim.InventoryGroup)}
}

func newPricePatch(s *sim.Scenario) *sim.ClientRequest {
	return s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasPrice: true, Price: sim.UnitPrice + 1}})
}

func listSKUReads(s *sim.Scenario, sku []byte) []*sim.ClientRequest {
	return []*sim.ClientRequest{
		s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: sku}),
		s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.ListRows, Limit: schema.MaxPageSize}),
		s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.GetAvailability, Owner: sku}),
	}
}

func newHoldListRead(s *sim.Scenario) *sim.ClientRequest {
	return s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.ListHolds, Limit: schema.MaxPageSize})
}

// listKeyReads includes a replay, and a write that is refused because its key is used.
func listKeyReads(s *sim.Scenario) []*sim.ClientRequest {
	return []*sim.ClientRequest{s.NewKeyed(schema.GetOutcome, "key"), s.NewKeyed(schema.Cancel, "key"), s.NewKeyed(schema.Deposit, "key")}
}

// unsharedWrites return a write, and the requests whose answers would reveal it.
var unsharedWrites = map[string]func(s *sim.Scenario) (write *sim.ClientRequest, reads []*sim.ClientRequest){
	"cancellation": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		return s.NewKeyed(schema.Cancel, "key"), append(listKeyReads(s), s.NewCheckout("key", 1))
	},
	"inventory decline": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		return s.NewCheckout("key", sim.InitialStock+1), listKeyReads(s)
	},
	"payment decline": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		withdrawal := s.NewKeyed(schema.Withdrawal, "key")
		withdrawal.Amount = sim.InitialBalance + 1
		return withdrawal, listKeyReads(s)
	},
	"adjustment": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		newRequest := func(operation schema.Operation) *sim.ClientRequest {
			return s.NewOwnedRequest(layout.Order, schema.Request{Operation: operation, Owner: sim.SKUName, Key: []byte("key"), Amount: -1})
		}
		// The availability has bounds, which include both outcomes.
		return newRequest(schema.Adjustment), append(listSKUReads(s, sim.SKUName)[:2], newRequest(schema.Adjustment), newRequest(schema.GetAdjustment))
	},
	"hold": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		return s.NewHold("key", 1, 600), slices.Concat(listKeyReads(s), listSKUReads(s, sim.SKUName)[:2], []*sim.ClientRequest{newHoldListRead(s)})
	},
	"patch": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		return newPricePatch(s), listSKUReads(s, sim.SKUName)
	},
	"creation": func(s *sim.Scenario) (*sim.ClientRequest, []*sim.ClientRequest) {
		row := schema.Row{Name: []byte("new"), PurchaseLimit: schema.NoPurchaseLimit}
		return s.NewSKUCreation(row), append(listSKUReads(s, row.Name), s.NewSKUCreation(row))
	},
}

func requireHidden(s *sim.Scenario, requests []*sim.ClientRequest) {
	for _, r := range requests {
		s.Send(r)
	}
	s.RunFor(7 * time.Second)
	for _, r := range requests {
		sim.RequireEqual("whether "+r.String()+" was revealed before it was witnessed", r.Answer != nil, false)
	}
}

func replaceLeader(s *sim.Scenario, group layout.GroupID) {
	leader := s.GetLeader(group)
	leader.StopProcess(false)
	s.AwaitNewLeader(group, leader)
	leader.StartProcess()
}

func TestUnsharedWriteIsUnansweredOrSurvives(t *testing.T) {
	for name, createRequests := range unsharedWrites {
		for _, orderSetCount := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " on ", orderSetCount, " sets"), func(t *testing.T) {
				sim.RunScriptOnSets(t, orderSetCount, func(s *sim.Scenario) {
					s.RunUntilBetweenHeartbeats()
					old := copyOrderDatabase(s)
					dropPaymentBatches(s)
					write, reads := createRequests(s)
					requireHidden(s, []*sim.ClientRequest{write})
					requireHidden(s, reads)
					replaceLeader(s, write.Group)
					requireHidden(s, reads)
					s.RunFor(5 * time.Second) // After a checkpoint, a restart does not apply the write again.
					s.RestartNodes(false, s.ListOtherNodes([]*sim.Node{s.Client})...)
					requireHidden(s, reads)

					s.Network.Intercept = nil
					for _, r := range reads {
						s.Send(r)
					}
					sim.RequireEqual("the code of the first read", s.Await(reads[0]).Code, schema.OK)
					s.RunUntil("all answers", func() bool {
						return !slices.ContainsFunc(reads, func(r *sim.ClientRequest) bool { return r.Answer == nil })
					})
					s.RestoreGroups(old...)
					_, reads = createRequests(s)
					requireRefusal(s, reads[0])
					requireRollbackReport(s, sim.OrderGroup)
				})
			})
		}
	}
}

// No heartbeat lies between the copy and the rollback, and no message is sent after the answer.
func TestAnsweredWriteSurvivesRollbackToItsLastMoment(t *testing.T) {
	for name, createRequests := range unsharedWrites {
		t.Run(name, func(t *testing.T) {
			sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
				s.RunUntilBetweenHeartbeats()
				old := copyOrderDatabase(s)
				write, reads := createRequests(s)
				write.OnAnswer = func(*sim.Call) {
					for _, n := range s.ListOtherNodes([]*sim.Node{s.Client}) {
						n.StopProcess(true)
					}
				}
				s.Execute(write)
				s.RunFor(time.Second)
				s.RestoreGroups(old...)
				s.HealFaults()
				requireRefusal(s, reads[0])
				requireRollbackReport(s, sim.OrderGroup)
			})
		})
	}
}

func TestOutageOfWitnessesDelaysOnlyUnwitnessedWrites(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.CreateFreeSKU(otherSKU, 1, schema.NoPurchaseLimit)
		s.ExecuteCheckouts("committed", 1)
		s.AwaitOutcome(s.Send(s.NewKeyed(schema.Cancel, "cancelled")), schema.Cancelled)
		requireAnswers := func() {
			s.AwaitOutcome(s.Send(s.NewCheckout("committed0", 1)), schema.OK)
			s.AwaitOutcome(s.Send(s.NewCheckout("cancelled", 1)), schema.Cancelled)
			s.Execute(s.NewRead(sim.OrderGroup))
			s.Execute(listSKUReads(s, otherSKU)[0])
		}
		s.RunFor(time.Second)
		for _, n := range s.ListMembers(sim.PaymentGroup) {
			n.StopProcess(false)
		}
		s.RunFor(5 * time.Second)
		s.RestartNodes(false, slices.Concat(s.ListMembers(sim.OrderGroup), s.ListMembers(sim.InventoryGroup))...)
		requireAnswers()
		adjustment := s.NewOwnedRequest(layout.Order, schema.Request{Operation: schema.Adjustment, Owner: otherSKU, Key: []byte("key"), Amount: 1})
		requireHidden(s, []*sim.ClientRequest{s.NewKeyed(schema.Cancel, "key"), newPricePatch(s), adjustment})
		requireAnswers()
		s.GetLeader(sim.OrderGroup).StopProcess(false)
		s.GetLeader(sim.InventoryGroup).StopProcess(false)
		requireAnswers()
	})
}

func TestListOfHoldsWaitsOnlyForUnwitnessedWritesOfHolds(t *testing.T) {
	for _, name := range []string{"cancellation", "inventory decline", "adjustment", "release", "expiry"} {
		t.Run(name, func(t *testing.T) {
			sim.RunScript(t, func(s *sim.Scenario) {
				createRequests, isUnrelated := unsharedWrites[name]
				seconds := int64(600)
				if name == "expiry" {
					seconds = 1
				}
				hold := s.AwaitHold(s.NewHold("hold", 1, seconds))
				s.RunFor(900 * time.Millisecond)
				dropPaymentBatches(s)
				switch {
				case isUnrelated:
					write, _ := createRequests(s)
					s.SendAndAwaitApply(write)
				case name == "release":
					s.SendAndAwaitApply(s.NewRelease(hold))
				}
				s.RunFor(time.Second)
				for range 2 {
					if isUnrelated {
						s.Execute(newHoldListRead(s))
					} else {
						requireHidden(s, []*sim.ClientRequest{newHoldListRead(s)})
					}
					leader := s.GetLeader(sim.OrderGroup)
					leader.StopProcess(false)
					s.AwaitNewLeader(sim.OrderGroup, leader)
				}
			})
		})
	}
}

// A checkpoint must keep the subjects of the unwitnessed writes, or all earlier ones would count as such.
func TestRestartAfterUnwitnessedCancellationBlocksEarlierHold(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		hold := s.AwaitHold(s.NewHold("hold", 1, 600))
		dropPaymentBatches(s)
		s.SendAndAwaitApply(s.NewKeyed(schema.Cancel, "key"))
		s.RunFor(20 * time.Second)
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		s.Execute(s.NewRead(sim.OrderGroup))
		s.Execute(s.NewHoldRead(hold.ID))
		requireRefusal(s, s.NewKeyed(schema.GetOutcome, "key"))
	})
}

// The decline is the only answer that shows the patch, and the order group's memory is lost too.
func TestDeclineThatRevealsPatchHasItsPosition(t *testing.T) {
	sim.RunScript(t, func(s *sim.Scenario) {
		s.RunUntilBetweenHeartbeats()
		old := s.CopyRunningGroup(sim.InventoryGroup)
		s.Network.Intercept = isWitnessRequest
		s.Send(newPricePatch(s))
		s.RunFor(30 * time.Millisecond)
		s.AwaitOutcome(s.Send(s.NewCheckout("key", 1)), schema.PriceChanged)
		s.RestartNodes(false, s.ListMembers(sim.OrderGroup)...)
		s.RestoreGroups(old)
		requireRefusal(s, s.NewRead(sim.InventoryGroup))
		requireRollbackReport(s, sim.InventoryGroup)
	})
}

func TestCatalogWriteIsWitnessedThroughAnyOrderGroup(t *testing.T) {
	sim.RunScriptOnGroups(t, 2, [3]int{2, 1, 1}, func(s *sim.Scenario) {
		for _, unreachable := range s.Layout.ListGroups(layout.Order) {
			s.Network.Intercept = func(m message.Message) bool { return m.To.Port == message.GetGroupPort(unreachable.ID) }
			s.CreateFreeSKU([]byte(unreachable.Name), 1, schema.NoPurchaseLimit)
		}
		s.HoldMessages(isWitnessRequest)
		s.RunFor(time.Second)
		sim.RequireEqual("the number of requests after the last witness", len(s.Held), 0)
	})
}

// The inventory group has every answered batch, so only the position shows its rollback.
func TestLoggedPositionIsComparedBeforeConfirmation(t *testing.T) {
	for _, isRolledBack := range []bool{true, false} {
		sim.RunScript(t, func(s *sim.Scenario) {
			s.RunUntilBetweenHeartbeats()
			old := s.CopyRunningGroup(sim.InventoryGroup)
			s.Network.Intercept = func(m message.Message) bool { return sim.IsBatchFor(m, sim.InventoryGroup) }
			s.Send(newPricePatch(s))
			s.RunFor(6 * time.Second)
			if isRolledBack {
				s.RestoreGroups(old)
				s.ReleaseMessages()
				requireRefusal(s, s.NewRead(sim.InventoryGroup))
				requireRollbackReport(s, sim.InventoryGroup)
				return
			}
			s.RestartNodes(true, s.ListMembers(sim.InventoryGroup)...)
			s.ReleaseMessages()
			sim.RequireEqual("the price", sim.DecodeRowState(s.Execute(s.NewRead(sim.InventoryGroup))).Price, sim.UnitPrice+1)
		})
	}
}

func TestRollbackOfIdleGroupIsDetected(t *testing.T) {
	runForEachGroup(t, func(s *sim.Scenario, group layout.GroupID) {
		s.RunFor(2 * time.Second)
		old := s.CopyGroup(group)
		s.RunFor(1600 * time.Millisecond)
		s.RestartNodes(true, s.Nodes...)
		s.RestoreGroups(old)
		requireRefusal(s, s.NewRead(group))
		requireRollbackReport(s, group)
	})
}

// isUndeliveredCheckoutLost rolls the order database back to copies that precede an acknowledged checkout by copyAge. The payment
// group has only the checkout's prepare.
func isUndeliveredCheckoutLost(s *sim.Scenario, copyAge time.Duration) bool {
	s.RunUntilBetweenHeartbeats()
	old := copyOrderDatabase(s)
	s.RunFor(copyAge)
	dropPaymentBatches(s)
	s.ExecuteCheckouts("key", 1)
	s.RestoreGroups(old...)
	s.Network.Intercept = nil
	read := s.Send(s.NewKeyed(schema.GetOutcome, "key0"))
	s.RunFor(6 * time.Second)
	return read.Answer != nil && read.Answer.Response.Code == schema.NotFound
}

func TestUndeliveredCheckoutSurvivesRollbackOfIdleLog(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		sim.RequireEqual("whether the checkout is lost", isUndeliveredCheckoutLost(s, 500*time.Millisecond), false)
		requireRollbackReport(s, sim.OrderGroup)
	})
}

// The fault model excludes this case: every disk is as after a power loss between the prepare and the decision.
func TestUndeliveredCheckoutIsLostWithCopiesOfItsLastMomentsAsExpected(t *testing.T) {
	sim.RunScriptOnSets(t, 1, func(s *sim.Scenario) {
		knownissue.ExpectFailure(t, knownissue.Deterministic, isUndeliveredCheckoutLost(s, 0), "the acknowledged checkout's key has no outcome")
	})
}
