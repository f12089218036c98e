// Package operation has one Spec for each kind of write that an order group coordinates.
//
// A Spec says what the write changes at the participants (Plan), what earlier commits of its customer forbid it (Check), and
// what its commit stores in the order group (Apply). Idempotency, cancellation, two-phase commit, retries, queues, purchase
// limits and card authorizations follow from the Spec and its Plan, and name no operation.
package operation

import (
	"fmt"
	"iter"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// KeyScope says to whom an idempotency key belongs.
type KeyScope uint8

const (
	// NoKey is for a bulk creation of accounts, which is safe to repeat.
	NoKey KeyScope = iota
	CustomerKey
	SKUKey
)

// PurchaseEffect is the sign with which a commit's lines count toward its customer's purchase limits.
type PurchaseEffect int8

// The zero value means that they do not count.
const (
	// AddsPurchases also makes the scheduler treat the write as a cart, which competes for stock in its customer's order.
	AddsPurchases    PurchaseEffect = 1
	RemovesPurchases PurchaseEffect = -1
)

// View reads an order group's applied state. Its methods are valid only within the call that receives it.
type View interface {
	state.Reader
	// Read answers a read request.
	Read(request *schema.Request) schema.Response
	// FindHoldToEnd returns an encoded schema.HoldView, or nil. It also reads the rows that the apply of an end needs.
	FindHoldToEnd(id schema.HoldID) []byte
}

// Writer stores what derives from a commit.
type Writer interface {
	// AddOrder and AddRefund also add the event.
	AddOrder(order Commit)
	AddRefund(refund schema.RefundRow)
	// WriteHold takes the commit that creates or ends a hold.
	WriteHold(commit Commit)
	Put(table state.Table, key, value []byte)
}

// Commit is an applied commit. Request is the encoded schema.Request.
type Commit struct {
	Attempt   schema.AttemptID
	CreatedAt int64
	OwnerHash uint64
	Request   []byte
}

// StoredCheck returns a decline, schema.OK, or schema.Unavailable for a retry after the proposed commits, with
// the restrictions of state.Store's StartRead.
type StoredCheck func(state.Reader) schema.Code

// Spec defines one operation. Only Operation and Plan are required.
type Spec struct {
	Operation schema.Operation
	KeyScope  KeyScope
	Purchases PurchaseEffect
	// ActiveHolds is what a commit adds to the number of its customer's active holds.
	ActiveHolds int8
	// IsCancellable lets a schema.Cancel of its key decline it.
	IsCancellable bool
	// IsStoredAtParticipants adds the request to each prepare, because no other row there would show the commit.
	IsStoredAtParticipants bool
	// IsInventoryOnly means that no plan changes an account. No payment group then has evidence of a commit, so one must
	// witness it before it is revealed.
	IsInventoryOnly bool
	// LocksOrder runs the transactions with one Request.Order one at a time. Each one's Plan gets a subject that has the
	// earlier ones' commits, and that cannot change until its own outcome.
	LocksOrder bool

	// FindSubject returns the stored row that a request acts on, with the restrictions of state.Store's StartRead. Resolve sets the
	// fields that the client does not send, such as Owner. If it is set and the subject is nil, the response is schema.NotFound.
	FindSubject func(view View, request *schema.Request) (subject []byte)
	Resolve     func(request *schema.Request, subject []byte)
	// Plan adds the changes of a request, or sets Plan.Decline. subject is the result of FindSubject.
	Plan func(plan *Plan, request *schema.Request, subject []byte)
	// Check runs when all participants have voted Yes and the customer's earlier attempts are decided. The earlier commits
	// are in proposed, newest first, or in the store. It returns a decline, or else schema.OK and a check of the store or nil.
	Check func(plan *Plan, proposed iter.Seq[*Plan]) (schema.Code, StoredCheck)
	// Apply runs on every replica, also for the records of a backup. The record and its key are already stored.
	Apply func(writer Writer, commit Commit)
}

// IsKeyed reports whether the operation stores an outcome under an idempotency key.
func (s *Spec) IsKeyed() bool { return s.KeyScope != NoKey }

// IsVisibleToChecks reports whether a proposed commit is passed to Check and counted by purchase limits.
func (s *Spec) IsVisibleToChecks() bool {
	return s.Purchases != 0 || s.ActiveHolds != 0 || s.Check != nil
}

var registry [256]*Spec

func init() {
	for _, spec := range []*Spec{&checkout, &cancel, &refund, &deposit, &withdrawal, &adjustment, &accountCreation, &hold, &holdRelease} {
		Register(spec)
	}
}

// Register adds a Spec. It may be called only during the initialization of a package.
func Register(spec *Spec) {
	if registry[spec.Operation] != nil || spec.Plan == nil {
		panic(fmt.Sprintf("operation %d is already registered, or its Spec has no Plan", spec.Operation))
	}
	registry[spec.Operation] = spec
}

// FindSpec returns nil unless order groups coordinate the operation.
func FindSpec(operation schema.Operation) *Spec { return registry[operation] }

// IsKeyed reports whether an operation has a Spec with an idempotency key.
func IsKeyed(operation schema.Operation) bool {
	return registry[operation] != nil && registry[operation].IsKeyed()
}
