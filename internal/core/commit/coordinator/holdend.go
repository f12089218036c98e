package coordinator

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/scheduler"
	"heathmoor.example/checkoutdb/internal/core/commit/coordinator/twophase"
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// abortInvalidHoldEnd changes the decisions that must not be stored for a hold's checkout or release.
// A stored decline of a release would use up the hold's only key.
func (l *leader) abortInvalidHoldEnd(a *attempt) {
	t, isRelease := a.transaction, a.Plan.Spec.Operation == schema.ReleaseHold
	switch {
	case a.Code == twophase.AbortCode || a.Code == schema.Cancelled:
		t.fullSKUs = nil
	case isRelease && a.Code == schema.LimitExceeded:
		t.fullSKUs, a.Code = append(t.fullSKUs, bytes.Clone(a.SKU)), twophase.AbortCode
	case isRelease && a.Code == schema.OK:
		if a.boundaryWait = l.checkExpiry(a.Plan, a.CreatedAt); a.boundaryWait != nil {
			a.Code, t.fullSKUs = twophase.AbortCode, nil
		}
	case a.Plan.IsLateCheckout(a.CreatedAt), isRelease && a.Code != schema.HoldNotActive:
		a.Code, a.refusal = twophase.AbortCode, schema.Expired // The gateway or the retry scan starts it again.
		t.MarkDecided()
	}
}

// IsLateCheckout implements scheduler.Host.
func (l *leader) IsLateCheckout(now time.Time, t *scheduler.Transaction) bool {
	return t.Plan.HoldExpiry != 0 && t.Plan.IsLateCheckout(l.timestamps.PeekTimestamp(now))
}

// checkExpiry returns nil unless a release at timestamp would be stored as an expiry that the members' clocks have yet to confirm.
func (l *leader) checkExpiry(plan *operation.Plan, timestamp int64) *boundaryWait {
	if hold, _ := schema.PeekHold(plan.Request); timestamp >= hold.ExpiresAt && l.clock.ConfirmTime(hold.ExpiresAt) < hold.ExpiresAt {
		return &boundaryWait{l, hold.ExpiresAt}
	}
	return nil
}

// maxExpiryQueueDelay is the time after a hold's expiry by which its votes should have arrived.
const maxExpiryQueueDelay = 700 * time.Millisecond

// getCreditTimeout returns the twophase.Attempt.CreditTimeout of a release.
func (l *leader) getCreditTimeout(a *twophase.Attempt) time.Duration {
	hold, _ := schema.PeekHold(a.Plan.Request)
	if a.CreatedAt < hold.ExpiresAt || !l.outbox.VersionGate.Allows(version.Second) {
		return 0
	}
	return time.Duration(max(maxExpiryQueueDelay.Milliseconds()-(a.CreatedAt-hold.ExpiresAt), 1)) * time.Millisecond
}

// replanRelease precedes each retry of a release. It writes units off only directly after the votes that refused them.
func (l *leader) replanRelease(t *transaction) {
	if t.GetState() == scheduler.Parked {
		t.fullSKUs = nil
	}
	var request schema.Request
	_ = request.Decode(t.Plan.Request) // This leader has encoded it.
	request.Names = t.fullSKUs
	t.Plan.Request = request.Encode()
	t.Plan.Build(l.layout, &request, activeHoldState)
}
