package commit

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func containsCode(m message.Message, code schema.Code) bool {
	if messageType, reader := m.Open(); messageType == message.Responses {
		rpc.ReadResponseHeader(&reader)
		for _, response := range rpc.ReadResponses(&reader) {
			if response.Code == code {
				return true
			}
		}
	}
	return false
}

// The first copy of a patch applies, and its response is lost. Every later execution of the patch fails its condition.
func TestDuplicatedMessageDoesNotRefuseAppliedPatch(t *testing.T) {
	for name, test := range map[string]struct{ isRequestDuplicated, isLeaderRestarted bool }{
		"refusal of the second copy":          {},
		"request":                             {isRequestDuplicated: true},
		"request for the leader's next start": {isRequestDuplicated: true, isLeaderRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			sim.RunScenario(t, func(s *sim.Scenario) {
				// The patch is not part of the history, so it changes only the version.
				patch := schema.Patch{HasPrice: true, Price: sim.UnitPrice, ExpectedVersions: []schema.Version{readSKU(s).Version}}
				var requests []message.Message
				isApplied, isDuplicated := false, false
				s.Network.Intercept = func(m message.Message) bool {
					switch {
					case sim.ContainsOperation(m, schema.PatchSKU):
						requests = append(requests, m)
					case m.To.Node == s.Client.ID && containsCode(m, schema.OK):
						isApplied = true
						return true
					case !test.isRequestDuplicated && !isDuplicated && containsCode(m, schema.PreconditionFailed):
						isDuplicated = true
						s.Transmit(m)
					}
					return false
				}
				awaitResponse := s.SubmitAt(s.Client, sim.InventoryGroup, schema.Request{Operation: schema.PatchSKU, Owner: sim.SKUName, Patch: patch})
				s.RunUntil("the lost response", func() bool { return isApplied })
				sim.RequireEqual("the number of copies before the response", len(requests), 1)
				if test.isLeaderRestarted {
					s.RestartNodes(false, s.GetLeader(sim.InventoryGroup))
					s.RunFor(time.Millisecond)
				}
				if test.isRequestDuplicated {
					isDuplicated = true
					s.NewPacket(requests[0]).Execute()
				}
				sim.RequireEqual("the code", awaitResponse().Code, schema.Unavailable)
				sim.RequireEqual("whether a message was duplicated", isDuplicated, true)
				s.ReleaseMessages()
				sim.RequireEqual("whether the patch has applied", readSKU(s).Version != patch.ExpectedVersions[0], true)
			})
		})
	}
}
