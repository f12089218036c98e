package sim

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

func (s *scenario) newPricePatch(price int64) *request {
	return s.newOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: schema.Patch{HasPrice: true, Price: price}})
}

// A PATCH applies, but its gateway gets no answer. Any further copy from that gateway is held until a later PATCH has
// applied, which the copy would overwrite.
func TestUnansweredPatchAppliesAtMostOnce(t *testing.T) {
	const firstPrice, laterPrice = unitPrice + 1, unitPrice + 2
	for name, test := range map[string]struct{ isResponseLost, isLeaderKilled, isLeaderDeposed bool }{
		"lost response":                    {isResponseLost: true},
		"lost response and a new leader":   {isResponseLost: true, isLeaderKilled: true},
		"leader deposed before the commit": {isLeaderDeposed: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				s.execute(s.newRead(inventoryGroup)) // The client's gateway learns the leader, so the first copy is not refused.
				leader, otherGateway := s.getLeader(inventoryGroup), s.listMembers(paymentGroup)[0]
				executeElsewhere := func(r *request) linearizability.Row {
					s.sendCall(r, otherGateway)
					return decodeRowState(s.await(r))
				}
				copyCount := 0
				s.network.intercept = func(m message.Message) bool {
					switch messageType, _ := m.Open(); {
					case containsOperation(m, schema.PatchSKU) && m.From.Node == s.client.id:
						copyCount++
						if copyCount > 1 {
							s.held = append(s.held, m)
						}
						return copyCount > 1
					case messageType == message.Responses && m.To.Node == s.client.id:
						return test.isResponseLost && copyCount > 0
					}
					return test.isLeaderDeposed && copyCount > 0 && m.To.Node == leader.id && m.From.Node != leader.id &&
						(isRaftMessage(m, inventoryGroup, pb.MsgAppResp) || isRaftMessage(m, inventoryGroup, pb.MsgHeartbeatResp))
				}
				first := s.send(s.newPricePatch(firstPrice))
				s.runFor(clientTimeout / 10)
				if test.isLeaderKilled {
					leader.stopProcess(false)
				}
				if test.isLeaderKilled || test.isLeaderDeposed {
					s.awaitNewLeader(inventoryGroup, leader)
				}
				requireEqual("the price after the first patch", executeElsewhere(s.newRead(inventoryGroup)).Price, firstPrice)
				executeElsewhere(s.newPricePatch(laterPrice))
				s.runFor(gateway.DefaultTimeout / 2)
				s.releaseMessages()
				s.runFor(gateway.DefaultTimeout)
				requireEqual("the final price", executeElsewhere(s.newRead(inventoryGroup)).Price, laterPrice)
				requireEqual("whether the first patch was answered", first.answer != nil, false)
			})
		})
	}
}

func (s *scenario) readSKU() schema.Row {
	r := s.newRead(inventoryGroup)
	s.execute(r)
	return mustDecode(schema.DecodeRow(r.answer.response.Body))
}

// submitPatch starts a patch that is expected to have no effect, and is therefore not part of the history.
func (s *scenario) submitPatch(patch schema.Patch) *gateway.Submission {
	request := schema.Request{Operation: schema.PatchSKU, Owner: skuName, Patch: patch}
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: inventoryGroup, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout, OnDone: func() {}}
	s.client.postEvent(message.GatewayPort, []*gateway.Submission{submission})
	s.runFor(clientTimeout / 5)
	return submission
}

func TestAbandonedPatchIsDropped(t *testing.T) {
	for name, test := range map[string]struct {
		heldOperation              schema.Operation
		isCancelled, hasLaterPatch bool
	}{
		"deadline passes before the gateway sends it": {heldOperation: schema.GetAvailability},
		"client leaves before the gateway sends it":   {heldOperation: schema.GetAvailability, isCancelled: true},
		"deadline passes in the leader's socket":      {heldOperation: schema.PatchSKU},
		"client leaves and a later patch overtakes":   {heldOperation: schema.PatchSKU, isCancelled: true, hasLaterPatch: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(s *scenario) {
				expectedPrice := s.readSKU().Price
				s.network.intercept = func(m message.Message) bool {
					isHeld := containsOperation(m, test.heldOperation) && expectedPrice == unitPrice
					if isHeld {
						s.held = append(s.held, m)
					}
					return isHeld
				}
				abandoned := s.submitPatch(schema.Patch{HasPrice: true, Price: unitPrice + 1})
				requireEqual("whether a request is held", len(s.held) > 0, true)
				if test.isCancelled {
					abandoned.IsCancelled.Store(true)
				} else {
					s.runFor(gateway.DefaultTimeout)
				}
				if test.hasLaterPatch {
					expectedPrice = unitPrice + 2
					s.execute(s.newPricePatch(expectedPrice))
				}
				s.releaseMessages()
				s.runFor(clientTimeout)
				requireEqual("the price", s.readSKU().Price, expectedPrice)
				requireEqual("the code", abandoned.Calls[0].Response.Code, schema.Unavailable)
			})
		})
	}
}

func TestConditionalPatchNeedsCurrentVersion(t *testing.T) {
	runScenario(t, func(s *scenario) {
		first := s.readSKU()
		unchanging := s.newPricePatch(first.Price)
		unchanging.Patch.ExpectedVersions = []schema.Version{schema.NoVersion, first.Version}
		s.execute(unchanging)
		second := s.readSKU()
		requireEqual("whether a patch to the same price kept the version", second.Version == first.Version, false)
		stale := s.submitPatch(schema.Patch{HasPrice: true, Price: unitPrice + 1, ExpectedVersions: []schema.Version{first.Version}})
		requireEqual("the code", stale.Calls[0].Response.Code, schema.PreconditionFailed)
		requireEqual("the version", s.readSKU().Version, second.Version)
	})
}

func TestConcurrentUnconditionalPatchesAllApply(t *testing.T) {
	runScenario(t, func(s *scenario) {
		var patches []*request
		for i := range int64(5) {
			patches = append(patches, s.send(s.newPricePatch(unitPrice+i)))
		}
		for _, patch := range patches {
			requireEqual("the answered price", decodeRowState(s.await(patch)).Price, patch.Patch.Price)
		}
	})
}
