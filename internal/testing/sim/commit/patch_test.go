package commit

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

func newPricePatch(s *sim.Scenario, price int64) *sim.ClientRequest {
	return s.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: schema.Patch{HasPrice: true, Price: price}})
}

// A PATCH applies, but its gateway gets no answer. Any further copy from that gateway is held until a later PATCH has
// applied, which the copy would overwrite.
func TestUnansweredPatchAppliesAtMostOnce(t *testing.T) {
	const firstPrice, laterPrice = sim.UnitPrice + 1, sim.UnitPrice + 2
	for name, test := range map[string]struct{ isResponseLost, isLeaderKilled, isLeaderDeposed bool }{
		"lost response":                    {isResponseLost: true},
		"lost response and a new leader":   {isResponseLost: true, isLeaderKilled: true},
		"leader deposed before the commit": {isLeaderDeposed: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				s.Execute(s.NewRead(sim.InventoryGroup)) // The client's gateway learns the leader, so the first copy is not refused.
				leader, otherGateway := s.GetLeader(sim.InventoryGroup), s.ListMembers(sim.PaymentGroup)[0]
				executeElsewhere := func(r *sim.ClientRequest) linearizability.Row {
					s.SendCall(r, otherGateway)
					return sim.DecodeRowState(s.Await(r))
				}
				copyCount := 0
				s.Network.Intercept = func(m message.Message) bool {
					switch messageType, _ := m.Open(); {
					case sim.ContainsOperation(m, schema.PatchSKU) && m.From.Node == s.Client.ID:
						copyCount++
						if copyCount > 1 {
							s.Held = append(s.Held, m)
						}
						return copyCount > 1
					case messageType == message.Responses && m.To.Node == s.Client.ID:
						return test.isResponseLost && copyCount > 0
					}
					return test.isLeaderDeposed && copyCount > 0 && m.To.Node == leader.ID && m.From.Node != leader.ID &&
						(sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgAppResp) || sim.IsRaftMessage(m, sim.InventoryGroup, pb.MsgHeartbeatResp))
				}
				first := s.Send(newPricePatch(s, firstPrice))
				s.RunFor(sim.ClientTimeout / 10)
				if test.isLeaderKilled {
					leader.StopProcess(false)
				}
				if test.isLeaderKilled || test.isLeaderDeposed {
					s.AwaitNewLeader(sim.InventoryGroup, leader)
				}
				sim.RequireEqual("the price after the first patch", executeElsewhere(s.NewRead(sim.InventoryGroup)).Price, firstPrice)
				executeElsewhere(newPricePatch(s, laterPrice))
				s.RunFor(gateway.DefaultTimeout / 2)
				s.ReleaseMessages()
				s.RunFor(gateway.DefaultTimeout)
				sim.RequireEqual("the final price", executeElsewhere(s.NewRead(sim.InventoryGroup)).Price, laterPrice)
				sim.RequireEqual("whether the first patch was answered", first.Answer != nil, false)
			})
		})
	}
}

func readSKU(s *sim.Scenario) schema.Row {
	r := s.NewRead(sim.InventoryGroup)
	s.Execute(r)
	return sim.MustDecode(schema.DecodeRow(r.Answer.Response.Body))
}

// submitPatch starts a patch that is expected to have no effect, and is therefore not part of the history.
func submitPatch(s *sim.Scenario, patch schema.Patch) *gateway.Submission {
	request := schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: patch}
	submission := &gateway.Submission{Calls: []gateway.Call{{Group: sim.InventoryGroup, Request: request.Append(nil)}}, Timeout: gateway.DefaultTimeout, OnDone: func() {}}
	s.Client.PostEvent(message.GatewayPort, []*gateway.Submission{submission})
	s.RunFor(sim.ClientTimeout / 5)
	return submission
}

func TestDelayedPatchHasNoEffect(t *testing.T) {
	for name, hasLaterPatch := range map[string]bool{"deadline passes in the leader's socket": false, "client leaves and a later patch overtakes": true} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				initial := readSKU(s)
				expectedPrice := initial.Price
				s.Network.Intercept = func(m message.Message) bool {
					isHeld := sim.ContainsOperation(m, schema.PatchSKU) && expectedPrice == initial.Price
					if isHeld {
						s.Held = append(s.Held, m)
					}
					return isHeld
				}
				abandoned := submitPatch(s, schema.Patch{HasPrice: true, Price: sim.UnitPrice + 1, ExpectedVersions: []schema.Version{initial.Version}})
				sim.RequireEqual("whether a request is held", len(s.Held) > 0, true)
				if hasLaterPatch {
					abandoned.IsCancelled.Store(true)
					expectedPrice = sim.UnitPrice + 2
					s.Execute(newPricePatch(s, expectedPrice))
				} else {
					s.RunFor(gateway.DefaultTimeout)
				}
				s.ReleaseMessages()
				s.RunFor(sim.ClientTimeout)
				sim.RequireEqual("the price", readSKU(s).Price, expectedPrice)
				sim.RequireEqual("the code", abandoned.Calls[0].Response.Code, schema.Unavailable)
			})
		})
	}
}

func TestPatchWithoutVersionIsRefused(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		refused := submitPatch(s, schema.Patch{HasPrice: true, Price: sim.UnitPrice + 1})
		sim.RequireEqual("the code", refused.Calls[0].Response.Code, schema.InvalidRequest)
		sim.RequireEqual("the price", readSKU(s).Price, sim.UnitPrice)
	})
}

func TestConditionalPatchNeedsCurrentVersion(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		first := readSKU(s)
		unchanging := newPricePatch(s, first.Price)
		unchanging.Patch.ExpectedVersions = []schema.Version{schema.NoVersion, first.Version}
		s.Execute(unchanging)
		second := readSKU(s)
		sim.RequireEqual("whether a patch to the same price kept the version", second.Version == first.Version, false)
		stale := submitPatch(s, schema.Patch{HasPrice: true, Price: sim.UnitPrice + 1, ExpectedVersions: []schema.Version{first.Version}})
		sim.RequireEqual("the code", stale.Calls[0].Response.Code, schema.PreconditionFailed)
		sim.RequireEqual("the version", readSKU(s).Version, second.Version)
	})
}

func TestConcurrentPatchesAllApplyAfterRereading(t *testing.T) {
	sim.RunScenario(t, func(s *sim.Scenario) {
		var patches []*sim.ClientRequest
		for i := range int64(5) {
			patches = append(patches, s.Send(newPricePatch(s, sim.UnitPrice+i)))
		}
		for _, patch := range patches {
			sim.RequireEqual("the answered price", sim.DecodeRowState(s.Await(patch)).Price, patch.Patch.Price)
		}
	})
}
