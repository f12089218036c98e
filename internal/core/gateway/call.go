package gateway

import (
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/admission"
	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// DefaultTimeout is the time after which an unanswered call completes as Unavailable.
const DefaultTimeout = 5 * time.Second

// Call is one request to one group.
type Call struct {
	Group layout.GroupID
	// Request is an encoded schema.Request. The gateway does not use it after the call has completed.
	Request []byte
	// Response is set on completion. Its Code is Overloaded if the call was shed, and Unavailable after a timeout
	// or on an isolated node. Its Body may be shared, and must not be changed.
	Response schema.Response
}

// Submission is a set of calls that complete together. The event that starts calls is a []*Submission.
type Submission struct {
	Calls   []Call
	Timeout time.Duration
	// OnStart, if set, runs in the gateway when it starts to count the calls.
	OnStart func()
	// OnDone runs in the gateway when every call has its Response.
	OnDone func()
	// ProbeClient, if set, runs in the gateway when a leader asks whether the client still waits. It returns nil if a departure would
	// have set IsCancelled.
	ProbeClient func() *ClientProbe
	// IsUrgent exempts the calls from queueing and shedding. Otherwise their priority follows from their operation and size.
	IsUrgent bool
	// FollowsBacklog means that its connection has just had to skip requests, because this node could not keep up.
	FollowsBacklog bool
	// IsCancelled may be set by any goroutine once nobody waits for the responses. Calls that are unanswered are not
	// sent again, and complete as Unavailable.
	IsCancelled CancellationFlag
	// Parent, if set, is the request of which this is a part. Its IsCancelled applies too.
	Parent *Submission
	// origin is the sender of a call that this node relays, or nil.
	origin *rpc.Caller
	// nextSharer links the reads that share one call.
	nextSharer     *Submission
	remainingCount int
	deadline       instant
}

// CancellationFlag is an atomic.Bool that also tells the gateway which call to inspect.
type CancellationFlag struct {
	atomic.Bool
	// hint is an element of callBlock.mayBeCancelled. It can belong to a later call, which then is only inspected in vain.
	hint atomic.Pointer[atomic.Bool]
}

// Store sets the flag before it reads hint, and the gateway sets hint before it reads the flag, so one sees the other.
func (f *CancellationFlag) Store(isCancelled bool) {
	f.Bool.Store(isCancelled)
	if hint := f.hint.Load(); isCancelled && hint != nil {
		hint.Store(true)
	}
}

// isAbandoned reports whether the client has stopped waiting.
func (s *Submission) isAbandoned(now instant) bool {
	return now > s.deadline || s.isCancelledByAll()
}

func (s *Submission) getPriority() admission.Priority {
	if s.IsUrgent || len(s.Calls) == 0 {
		return admission.Urgent
	}
	return admission.Classify(s.Calls[0].Request, len(s.Calls), s.MeasureWork())
}

// MeasureWork returns the sum over the calls.
func (s *Submission) MeasureWork() (work admission.Work) {
	for i := range s.Calls {
		work += admission.MeasureWork(s.Calls[i].Request)
	}
	return work
}

func (s *Submission) refuseCall(call *Call, code schema.Code) {
	call.Response = schema.Response{Code: code}
	s.finishCall()
}

func (s *Submission) finishCall() {
	s.remainingCount--
	if s.remainingCount == 0 {
		s.OnDone()
	}
}
