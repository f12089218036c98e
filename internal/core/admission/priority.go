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

// laneKind selects one of a leader's queues, which start their requests in this order.
type laneKind uint8

const (
	readLane laneKind = iota
	writeLane
	// returnLane has the refunds and releases, and pageLane the customers' lists. They can cost a thousand times what their
	// bytes show, so they must not wait in front of other shoppers.
	returnLane
	pageLane
	bulkLane
	laneCount
)

// laneTraits has what distinguishes the lanes. Each starts only as much as completes within its serviceTime, so as the
// latency that they share rises, the one with the shorter time yields. queueTime is the wait under overload.
var laneTraits = [laneCount]struct {
	serviceTime, queueTime time.Duration
	// A request of a lane with hasHiddenWork starts with an estimate of it, which is at least minEstimate.
	hasHiddenWork bool
	minEstimate   Work
	// shedCode is schema.Throttled where a gateway's limit would refuse the requests of another lane too.
	shedCode schema.Code
}{
	readLane:   {serviceTime, serviceTime, true, 0, schema.Overloaded},
	writeLane:  {serviceTime, serviceTime, false, 0, schema.Overloaded},
	returnLane: {serviceTime, serviceTime, true, 1 << 10, schema.Throttled},
	pageLane:   {serviceTime, serviceTime, true, 2 << 10, schema.Throttled},
	bulkLane:   {2 * time.Millisecond, ClientTimeout, false, 0, schema.Overloaded},
}

// selectLane takes an encoded schema.Request that is not Urgent.
func selectLane(priority Priority, request []byte) laneKind {
	switch operation := schema.PeekOperation(request); {
	case priority == Bulk:
		return bulkLane
	case operation == schema.Refund || operation == schema.ReleaseHold:
		return returnLane
	case priority != Read:
		return writeLane
	case schema.PeekLimit(request) > 0:
		return pageLane
	}
	return readLane
}

// Work is the cost of requests: their encoded bytes, which follow the number of lines or rows, plus the constants below.
type Work int

const (
	// requestWork makes a checkout of one line about 128.
	requestWork Work = 64
	// pageItemWork is counted for each item that a page can have.
	pageItemWork Work = 16
	// lineWork is a line's reservation and row at five replicas, which a short SKU's bytes would understate.
	lineWork Work = 32
	// maxRecordWork is about the size of the largest order.
	maxRecordWork Work = 16 << 10
	// MaxBatchWork is the largest Batch: 1,000 checkouts of about ten lines.
	MaxBatchWork Work = 320 << 10
)

// MeasureWork returns the Work of an encoded schema.Request.
func MeasureWork(request []byte) Work {
	pageWork := min(pageItemWork*Work(min(schema.PeekLimit(request), schema.MaxPageSize)), maxStepWork) // schema.MaxPageBytes ends a larger page.
	return requestWork + Work(len(request)) + pageWork
}

// MeasureCartWork returns the Work of returning the lines of an encoded checkout, hold or release.
func MeasureCartWork(request []byte) Work {
	work := Work(len(request))
	for range schema.PeekLines(request) {
		work += lineWork
	}
	return work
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
