package coordinator

import (
	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// This file implements failpoint.RecoverByKey, and is unreachable without the build tag. A prepare has no key, so the
// bug needs the transaction of each attempt that any simulated node has started.

type clusterAttempt struct {
	layout *layout.Layout
	id     schema.AttemptID
}

var startedTransactions map[clusterAttempt]*operation.Plan

func (l *leader) recordStartedTransaction(a *attempt) {
	if startedTransactions == nil {
		startedTransactions = map[clusterAttempt]*operation.Plan{}
	}
	startedTransactions[clusterAttempt{l.layout, l.attempts.GetID(&a.Attempt)}] = &operation.Plan{Spec: a.Plan.Spec, KeyHash: a.Plan.KeyHash, Request: a.Plan.Request}
}

func (l *leader) isKeyCommitted(id schema.AttemptID) bool {
	plan := startedTransactions[clusterAttempt{l.layout, id}]
	record, err := schema.DecodeRecord(l.table.NewView(l.store).FindOutcome(plan.KeyHash, plan.Request))
	return plan.Spec.IsKeyed() && err == nil && record.Code == schema.OK
}
