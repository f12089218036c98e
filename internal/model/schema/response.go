package schema

// Code is the result of a request, or the outcome stored in a Record.
type Code uint8

// The values are stored on disk: add new ones at the end.
const (
	OK Code = iota

	// Declines appear only in Record.Code.
	InsufficientFunds
	UnknownAccount
	OutOfStock
	UnknownSKU
	PriceChanged
	NotOnSale
	PurchaseLimitExceeded
	Cancelled
	AlreadyRefunded
	LimitExceeded
	AuthorizationUsed
	RefundExceedsOrder
	HoldNotActive
	HoldMismatch

	// The remaining codes are never stored.
	NotFound
	KeyReused
	InvalidRequest // includes a cursor that the group did not issue
	PreconditionFailed
	CursorInvalidated
	WritesStopped
	SalvageRequired
	Overloaded
	Unavailable    // the outcome is unknown
	ClusterRetired // the same, and only the cluster that has replaced this one knows it
	NotLeader      // consumed by the gateway
	Expired        // the request arrived after its deadline and was not started; consumed by the gateway
	Throttled      // the request's owner has too many in progress; the gateway reports Overloaded
	codeEnd
)

var codeNames = [codeEnd]string{
	"ok", "insufficient_funds", "unknown_account", "out_of_stock", "unknown_sku", "price_changed", "not_on_sale",
	"purchase_limit_exceeded", "cancelled", "already_refunded", "limit_exceeded", "authorization_used", "refund_exceeds_order",
	"hold_not_active", "hold_mismatch",
	"not_found", "idempotency_key_reused", "invalid_request", "precondition_failed", "cursor_invalidated", "writes_stopped",
	"salvage_required", "overloaded", "unavailable", "cluster_retired", "not_leader", "expired", "throttled",
}

// IsOutcome reports whether a Record may have the code.
func (c Code) IsOutcome() bool { return c < NotFound }

// String returns the code's name in the HTTP API.
func (c Code) String() string {
	if c >= codeEnd {
		return "unknown"
	}
	return codeNames[c]
}

// Response answers a Request. Body is empty unless Code is OK.
type Response struct {
	Code Code
	// IsReplayed is set if another request created the Record in Body.
	IsReplayed bool
	Body       []byte
}

// NewResponse returns a response with body, or NotFound if body is nil.
func NewResponse(body []byte) Response {
	if body == nil {
		return Response{Code: NotFound}
	}
	return Response{Body: body}
}
