package coordinator

import "heathmoor.example/checkoutdb/internal/schema"

// Prototype of parallel commit, for measurement only: it has no recovery of staged attempts, so it is not safe.
// See journal/parallel-commit.md.

const stagingCommand = abortCommand + 1

func (l *leader) encodeRecord(commandType byte, a *attempt) []byte {
	record := schema.Record{Attempt: l.getAttemptID(a), CreatedAt: a.createdAt, Request: a.transaction.request}
	l.buffer = record.Append(append(l.buffer[:0], commandType))
	return l.buffer
}

func (l *leader) stageAttempt(a *attempt) {
	if a.transaction.operation == schema.Checkout {
		l.proposer.Propose(l.encodeRecord(stagingCommand, a))
		l.staging = append(l.staging, a)
	}
}

func (l *leader) finishStaging() {
	a := l.staging[0]
	l.staging[0], l.staging, a.isStaged = nil, l.staging[1:], true
	l.answerEarly(a)
}

// answerEarly answers once the votes and the staging record are durable.
func (l *leader) answerEarly(a *attempt) {
	if t := a.transaction; a.isStaged && a.phase == proposed && a.code == schema.OK && len(a.purchaseLimits) == 0 {
		l.responder.Respond(t.waiters[0].caller, schema.Response{Body: l.encodeRecord(recordCommand, a)[1:]})
		t.isFirstAnswered = true
	}
}
