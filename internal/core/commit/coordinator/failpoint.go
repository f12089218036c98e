package coordinator

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// This file implements failpoint.RecoverByKey, and is unreachable without the build tag. A prepare has no key, so the
// bug needs the transaction of each attempt that any simulated node has started.

type clusterAttempt struct {
	layout *layout.Layout
	id     schema.AttemptID
}

var startedTransactions map[clusterAttempt]*transaction

func (l *leader) recordStartedTransaction(a *attempt) {
	if startedTransactions == nil {
		startedTransactions = map[clusterAttempt]*transaction{}
	}
	t := a.transaction
	startedTransactions[clusterAttempt{l.layout, l.getAttemptID(a)}] = &transaction{operation: t.operation, keyHash: t.keyHash, request: t.request}
}

func (l *leader) isKeyCommitted(id schema.AttemptID) bool {
	t := startedTransactions[clusterAttempt{l.layout, id}]
	record, err := schema.DecodeRecord(l.table.NewView(l.store).FindOutcome(t.keyHash, t.request))
	return t.operation != schema.CreateAccounts && err == nil && record.Code == schema.OK
}
