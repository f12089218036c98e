package gateway

import (
	"iter"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	callBlockSize = 128
	// maxSpareBlockCount covers the calls that one round completes.
	maxSpareBlockCount = 32
	// responseChunkSize is the number of responses whose cache misses overlap.
	responseChunkSize = 32
)

type callBlock struct {
	calls [callBlockSize]pendingCall
	// mayBeCancelled saves a sweep the cache miss of each call's Submission. Any goroutine may set an element.
	mayBeCancelled [callBlockSize]atomic.Bool
}

// callQueue has the calls with the request IDs from firstID to nextID, some of which have completed. A backlog neither
// moves calls nor touches more memory than they need.
type callQueue struct {
	firstID, nextID uint64
	// blocks[0] has the call firstID, at the index firstID%callBlockSize.
	blocks, spareBlocks []*callBlock
}

func (q *callQueue) countCalls() int { return int(q.nextID - q.firstID) }

// getCall returns nil for an ID outside the queue. It does not read the call.
func (q *callQueue) getCall(id uint64) *pendingCall {
	if id-q.firstID >= q.nextID-q.firstID {
		return nil
	}
	return &q.getBlock(id).calls[id%callBlockSize]
}

func (q *callQueue) getBlock(id uint64) *callBlock {
	return q.blocks[id/callBlockSize-q.firstID/callBlockSize]
}

func (q *callQueue) getCancellationHint(id uint64) *atomic.Bool {
	return &q.getBlock(id).mayBeCancelled[id%callBlockSize]
}

// watchCancellation precedes the first test of the submission's IsCancelled. That flag can notify only one call.
func (q *callQueue) watchCancellation(id uint64, submission *Submission) {
	hint, needsPolling := q.getCancellationHint(id), len(submission.Calls) > 1 || submission.Parent != nil
	if hint.Load() != needsPolling {
		hint.Store(needsPolling)
	}
	if !needsPolling {
		submission.IsCancelled.hint.Store(hint)
	}
}

// findPending returns nil once the call with the request ID id has completed.
func (q *callQueue) findPending(id uint64) *pendingCall {
	if p := q.getCall(id); p != nil && p.call != nil {
		return p
	}
	return nil
}

// addCall returns a zero call.
func (q *callQueue) addCall() (id uint64, p *pendingCall) {
	if id = q.nextID; len(q.blocks) == 0 || id%callBlockSize == 0 {
		if last := len(q.spareBlocks) - 1; last >= 0 {
			q.blocks, q.spareBlocks = append(q.blocks, q.spareBlocks[last]), q.spareBlocks[:last]
		} else {
			q.blocks = append(q.blocks, new(callBlock))
		}
	}
	q.nextID++
	return id, q.getCall(id)
}

// trimCompleted removes the calls before the oldest pending one.
func (q *callQueue) trimCompleted() {
	for q.firstID != q.nextID && q.getCall(q.firstID).call == nil {
		if q.firstID++; q.firstID%callBlockSize == 0 {
			if len(q.spareBlocks) < maxSpareBlockCount {
				q.spareBlocks = append(q.spareBlocks, q.blocks[0])
			}
			q.blocks[0], q.blocks = nil, q.blocks[1:]
		}
	}
}

// listPending yields the pending calls with their IDs, oldest first. The caller may complete them.
func (q *callQueue) listPending() iter.Seq2[uint64, *pendingCall] {
	return func(yield func(uint64, *pendingCall) bool) {
		for id := q.firstID; id != q.nextID; id++ {
			if p := q.getCall(id); p.call != nil && !yield(id, p) {
				return
			}
		}
	}
}

type receivedResponse struct {
	id uint64
	schema.Response
}

// receiveResponses takes the rest of a Responses message. Its calls have left the CPU cache while they waited, so each
// pass over a chunk loads one level of pointers.
func (g *Gateway) receiveResponses(from message.Address, header rpc.ResponseHeader, reader *codec.Reader) {
	chunk := g.responseChunk[:0]
	for id, response := range rpc.ReadResponses(reader) {
		cpucache.PrefetchAhead(response.Body)
		if p := g.getCall(id); p != nil {
			cpucache.PrefetchValue(p)
		}
		if chunk = append(chunk, receivedResponse{id, response}); len(chunk) == responseChunkSize {
			g.receiveChunk(from, header, chunk)
			chunk = chunk[:0]
		}
	}
	g.receiveChunk(from, header, chunk)
}

func (g *Gateway) receiveChunk(from message.Address, header rpc.ResponseHeader, chunk []receivedResponse) {
	for i := range chunk {
		if p := g.findPending(chunk[i].id); p != nil {
			cpucache.PrefetchValue(p.submission)
			cpucache.PrefetchValue(p.call)
		}
	}
	for i := range chunk {
		if p := g.findPending(chunk[i].id); p != nil {
			cpucache.PrefetchClosure(p.submission.OnDone)
		}
	}
	for i := range chunk {
		if p := g.findPending(chunk[i].id); p != nil {
			g.receiveResponse(p, from, header, chunk[i].Response)
		} else {
			g.observeLateResponse(from.Port, chunk[i].id, chunk[i].Code)
		}
	}
	clear(chunk)
}
