package commit

import (
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// ReadQueue holds the reads of one term, undecoded, until their read points are confirmed. A Proposer confirms or cancels
// them in order, so they need no closure each.
type ReadQueue struct {
	proposer  *replication.Proposer
	responder *rpc.Responder
	serve     func(now time.Time, caller rpc.Caller, encoded []byte)
	// finishFunction is finishOldest, bound once.
	finishFunction replication.ReadCallback
	// reads[head:] are waiting.
	reads []queuedRead
	head  int
}

type queuedRead struct {
	caller  rpc.Caller
	encoded []byte
}

// NewReadQueue returns a ReadQueue that calls serve at each read point.
func NewReadQueue(proposer *replication.Proposer, responder *rpc.Responder, serve func(now time.Time, caller rpc.Caller, encoded []byte)) *ReadQueue {
	q := &ReadQueue{proposer: proposer, responder: responder, serve: serve}
	q.finishFunction = q.finishOldest
	return q
}

// Add takes an encoded schema.Request.
func (q *ReadQueue) Add(caller rpc.Caller, encoded []byte) {
	if len(q.reads) == cap(q.reads) && 2*q.head >= len(q.reads) {
		q.reads, q.head = slices.Delete(q.reads, 0, q.head), 0
	}
	q.reads = append(q.reads, queuedRead{caller, encoded})
	q.proposer.ConfirmRead(q.finishFunction)
}

func (q *ReadQueue) finishOldest(now time.Time, isConfirmed bool) {
	const prefetchDistance = 2
	read := q.reads[q.head]
	cpucache.PrefetchBytes(q.reads[min(q.head+prefetchDistance, len(q.reads)-1)].encoded)
	q.reads[q.head] = queuedRead{}
	q.head++
	if isConfirmed {
		q.serve(now, read.caller, read.encoded)
	} else {
		q.responder.RespondCode(read.caller, schema.NotLeader)
	}
}
