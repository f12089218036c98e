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
	reader := codec.NewReader(response.Body)
	return isCreation(p.getOperation()) && !p.call.hasRowCount(reader.ReadUint())
}

func isCreation(operation schema.Operation) bool {
	return operation == schema.CreateAccounts || operation == schema.CreateSKUs
}

func (c *Call) hasRowCount(count uint64) bool {
	var request schema.Request
	return request.Decode(c.Request) == nil && count == uint64(len(request.Rows))
}
