package sim

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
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
				executeElsewhere := func(r *request) rowState {
					s.sendCall(r, otherGateway)
					return decodeRowState(s.await(r))
				}
				copyCount := 0
				s.network.intercept = func(m message.Message) bool {
					switch messageType, _ := m.Open(); {
					case messageType == message.Requests && m.From.Node == s.client.id:
						if copyCount++; copyCount > 1 {
							s.held = append(s.held, m)
						}
						return copyCount > 1
					case messageType == message.Responses && m.To.Node == s.client.id:
						return test.isResponseLost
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
				requireEqual("the price after the first patch", executeElsewhere(s.newRead(inventoryGroup)).price, firstPrice)
				executeElsewhere(s.newPricePatch(laterPrice))
				s.runFor(gateway.DefaultTimeout / 2)
				s.releaseMessages()
				s.runFor(gateway.DefaultTimeout)
				requireEqual("the final price", executeElsewhere(s.newRead(inventoryGroup)).price, laterPrice)
				requireEqual("whether the first patch was answered", first.answer != nil, false)
			})
		})
	}
}
