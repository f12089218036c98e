package api

import (
	"bytes"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Until a leader has told an overload from a stall, a flood of batches waits here undecoded, which costs almost nothing
// to keep or to refuse (journal/decisions/overload/admission.md).

// isOrdinaryBatch reports whether the request is expected to have the priority admission.Batch. Shoppers must not wait
// behind larger ones.
func (r *pendingRequest) isOrdinaryBatch() bool {
	return r.route.isBatch && r.contentLength <= int64(admission.MaxBatchWork)
}

// isFlooded reports whether the next batch can be neither decoded nor refused.
func (w *worker) isFlooded() bool {
	backend, precedingWork := w.server.backend, w.unstartedWork
	return backend.IsFlooded(w.index, precedingWork) && !backend.IsShedding(w.index, admission.Batch, 0, precedingWork)
}

func (w *worker) addWaitingBatch(e *exchange) {
	if w.retainBody(e) {
		w.waitingBatches = append(w.waitingBatches, e.pendingRequest)
	}
}

// retainBody moves e.content to e.body, for a later start. It returns false after it has refused the request.
func (w *worker) retainBody(e *exchange) bool {
	// Nothing else bounds the number of small ones.
	if !e.reserveBytes(smallBufferSize + max(len(e.content), 1)) {
		w.sendResponse(e, nil)
		return false
	}
	if e.body == nil {
		e.body = bytes.Clone(e.content)
	}
	e.content = nil
	return true
}

func (w *worker) runWaitingBatches(now time.Time) {
	for len(w.waitingBatches) > 0 {
		r := w.waitingBatches[0]
		remainingTime := r.Timeout - now.Sub(r.startedAt)
		isAbandoned := r.IsCancelled.Load() || remainingTime <= 0
		if !isAbandoned && w.isFlooded() {
			return
		}
		w.waitingBatches[0], w.waitingBatches = nil, w.waitingBatches[1:]
		e := w.exchange.bindRequest(r)
		if isAbandoned {
			e.failCode(schema.Unavailable)
			w.sendResponse(e, nil)
		} else {
			e.content, e.Timeout = e.body, remainingTime
			w.runRequest(e)
		}
	}
}

// estimateWork takes a complete batch, whose content is only its last chunk. A checkout's JSON has about as many bytes as its Work.
func (e *exchange) estimateWork() admission.Work {
	return admission.Work(len(e.fullChunks)*maxBodySize + len(e.content))
}

// addUnstartedWork counts a batch until the gateway does.
func (e *exchange) addUnstartedWork() {
	e.unstartedWork, e.OnStart = int32(e.estimateWork()), e.removeUnstartedWork
	e.worker.unstartedWork += admission.Work(e.unstartedWork)
}

// removeUnstartedWork runs in the gateway, which shares the Loop, and again with the response for a batch that did not get there.
func (r *pendingRequest) removeUnstartedWork() {
	if r.unstartedWork == 0 {
		return
	}
	w := r.worker
	w.unstartedWork -= admission.Work(r.unstartedWork)
	r.unstartedWork = 0
	if len(w.waitingBatches) > 0 {
		w.loop.Wake()
	}
}
