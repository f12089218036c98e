// Package admission decides which requests start, which wait and which are shed.
//
// Only a group's leader sees all of its load, so it has the Queue that decides. A gateway's Credit follows those
// decisions, which lets the HTTP layer refuse the excess before parsing it. Replication, votes and decisions never pass
// through this package. journal/decisions/overload/admission.md has the alternatives.
package admission

import (
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Priority is a class of requests. The values are in descending order, and part of the wire format.
type Priority uint8

// The priorities.
const (
	Urgent Priority = iota // never queued or shed
	Read                   // one row, or a short list of one customer
	Write                  // one keyed write
	Batch                  // the checkouts of an ordinary batch, which a leader treats as Write
	Bulk                   // other lists, the feed, creations and oversized batches
	PriorityCount
)

const (
	// serviceTime is the latency that the requests in progress may cause.
	serviceTime = 100 * time.Millisecond
	// normalLatency is the shoppers' mean latency above which bulk work pauses.
	normalLatency = serviceTime / 4
)

// delays has what distinguishes the priorities. Each starts only as much as completes within its serviceTime, so as the
// latency that they share rises, the one with the shorter time yields. queueTime is the wait under overload.
var delays = [PriorityCount]struct{ serviceTime, queueTime time.Duration }{
	Read:  {serviceTime, serviceTime},
	Write: {serviceTime, serviceTime},
	Bulk:  {2 * time.Millisecond, ClientTimeout},
}

// Work is the cost of requests: their encoded bytes, which follow the number of lines or rows, plus the constants below.
type Work int

const (
	// requestWork makes a checkout of one line about 128.
	requestWork Work = 64
	// pageItemWork is counted for each item that a page can have.
	pageItemWork Work = 16
	// MaxBatchWork is the largest Batch: 1,000 checkouts of about ten lines.
	MaxBatchWork Work = 320 << 10
)

// MeasureWork returns the Work of an encoded schema.Request.
func MeasureWork(request []byte) Work {
	pageWork := min(pageItemWork*Work(min(schema.PeekLimit(request), schema.MaxPageSize)), maxStepWork) // schema.MaxPageBytes ends a larger page.
	return requestWork + Work(len(request)) + pageWork
}

// Classify returns the Priority of a client's requests, given the first of them, their number and their sum of Work.
func Classify(first []byte, count int, work Work) Priority {
	operation, owner, _ := schema.PeekKey(first)
	switch limit := schema.PeekLimit(first); {
	case work > MaxBatchWork || limit > schema.DefaultPageSize || limit > 0 && len(owner) == 0:
		return Bulk
	case operation == schema.CreateAccounts || operation == schema.CreateSKUs:
		return Bulk
	case !operation.IsKeyed():
		return Read
	case count > 1:
		return Batch
	}
	return Write
}
