package gateway

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// isCountUncertain reports whether a bulk creation may have counted the rows of its own other copy as existing.
// The first copy cannot have, if it started before any other was sent.
func (p *pendingCall) isCountUncertain(response schema.Response) bool {
	if p.unrefusedCount < 2 || response.Code != schema.OK || !response.IsReplayed && !p.hasOverlappingCopies {
		return false
	}
	if operation := p.getOperation(); operation != schema.CreateAccounts && operation != schema.CreateSKUs {
		return false
	}
	var request schema.Request
	reader := codec.NewReader(response.Body)
	return request.Decode(p.call.Request) != nil || reader.ReadUint() != uint64(len(request.Rows))
}
