package gateway

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Equal reads of one event share a call, so a popular row costs its leader once per gateway and event, and not once per shopper.
// All of them had arrived before the call's first copy was sent, so its read point lies within each of them. A read of a
// later event must not join: it may follow a write that the call misses (journal/decisions/performance/shared-reads.md).

// sharedReads has the last calls of the current event that reads can join, by the hash of their request.
type sharedReads [64]sharedRead

type sharedRead struct{ hash, requestID uint64 }

func (s *Submission) isShareable(priority admission.Priority) bool {
	if priority != admission.Read || len(s.Calls) != 1 || s.origin != nil {
		return false
	}
	switch schema.PeekOperation(s.Calls[0].Request) {
	case schema.GetRow, schema.GetAvailability:
		return true
	default:
		return false
	}
}

// shareRead adds submission to the pending call of an equal read. If it returns false, the caller adds that call next.
func (g *Gateway) shareRead(submission *Submission) bool {
	call := &submission.Calls[0]
	hash := xxh3.Hash(call.Request)
	entry := &g.sharedReads[hash%uint64(len(g.sharedReads))]
	if entry.hash == hash && entry.requestID >= g.eventFirstID {
		p := g.findPending(entry.requestID)
		if p != nil && p.group == call.Group && p.submission.Timeout == submission.Timeout && bytes.Equal(p.call.Request, call.Request) {
			submission.nextSharer, p.submission.nextSharer = p.submission.nextSharer, submission
			work := admission.MeasureWork(call.Request)
			p.work += work // The credit also bounds the memory of the waiting requests.
			g.getFlow(p).credit.Take(work)
			return true
		}
	}
	*entry = sharedRead{hash, g.nextID}
	return false
}

// isCancelledByAll reports whether nobody waits for the call that s has started.
func (s *Submission) isCancelledByAll() bool {
	for ; s != nil; s = s.nextSharer {
		if !s.IsCancelled.Load() && (s.Parent == nil || !s.Parent.IsCancelled.Load()) {
			return false
		}
	}
	return true
}

// completeSharers passes response to the reads that have joined s.
func (s *Submission) completeSharers(response schema.Response) {
	for s.nextSharer != nil {
		sharer := s.nextSharer
		s.nextSharer, sharer.nextSharer = sharer.nextSharer, nil
		sharer.Calls[0].Response = response
		sharer.finishCall()
	}
}
