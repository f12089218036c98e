package render

import (
	"net/http"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Outcome is a schema.Code, or a refusal that only the HTTP layer produces.
type Outcome uint8

// The outcomes that have no schema.Code.
const (
	Unauthorized = Outcome(schema.NotLeader) + 1 + iota
	Forbidden
	MethodNotAllowed
	RequestTimeout
	RequestTooLarge
	Conflict
	Misdirected
	PreconditionRequired
	InternalError
	// OutcomeCount is the exclusive upper bound of Outcome.
	OutcomeCount
)

var problems = [OutcomeCount]struct {
	statusCode int
	// name is empty for a schema.Code, and detail is the default that AppendProblem uses.
	name, detail string
}{
	schema.OK:                    {http.StatusOK, "", ""},
	schema.InsufficientFunds:     {http.StatusPaymentRequired, "", "the customer's balance is less than the amount"},
	schema.UnknownAccount:        {http.StatusPaymentRequired, "", "the customer has no account"},
	schema.OutOfStock:            {http.StatusConflict, "", "the SKU's stock is less than the quantity"},
	schema.UnknownSKU:            {http.StatusConflict, "", "the SKU does not exist"},
	schema.PriceChanged:          {http.StatusConflict, "", "the SKU's price differs from unit_price"},
	schema.NotOnSale:             {http.StatusConflict, "", "the SKU is not on sale"},
	schema.PurchaseLimitExceeded: {http.StatusConflict, "", "the quantity would exceed the SKU's purchase_limit for this customer"},
	schema.Cancelled:             {http.StatusConflict, "", "the idempotency key was cancelled"},
	schema.AlreadyRefunded:       {http.StatusConflict, "", "the order was refunded under another idempotency key"},
	schema.LimitExceeded:         {http.StatusConflict, "", "the balance or stock would exceed 9007199254740991"},
	schema.AuthorizationUsed:     {http.StatusPaymentRequired, "", "the authorization has paid for another order of this customer"},
	schema.RefundExceedsOrder:    {http.StatusConflict, "", "the amount or a line's quantity exceeds what remains of the order"},
	schema.HoldNotActive:         {http.StatusConflict, "", "the hold was used or released, or has expired"},
	schema.HoldMismatch:          {http.StatusConflict, "", "hold_id names no hold of this customer with these lines"},
	schema.NotFound:              {http.StatusNotFound, "", "the resource does not exist"},
	schema.KeyReused:             {http.StatusUnprocessableEntity, "", "the idempotency key has a stored outcome for a different request"},
	schema.InvalidRequest:        {http.StatusBadRequest, "", "the request is invalid"},
	schema.SalvageRequired:       {http.StatusServiceUnavailable, "", "this cluster has lost writes in only some groups, and accepts no new ones; an operator must replace it by means of dump and salvage"},
	schema.WritesStopped:         {http.StatusServiceUnavailable, "", "an operator has stopped writes; retry later with the same idempotency key"},
	schema.CursorInvalidated:     {http.StatusGone, "", "the cursor is from another cluster, from a history that was rolled back, or from a group that a resize has replaced; read the list from its start, and in the feed skip the events already processed, which are identified by event_id and refund_id"},
	schema.PreconditionFailed:    {http.StatusPreconditionFailed, "", "If-Match does not have the SKU's current ETag; read the SKU again"},
	schema.Overloaded:            {http.StatusTooManyRequests, "", "the request was shed under overload; retry it with the same idempotency key"},
	schema.Unavailable:           {http.StatusServiceUnavailable, "", "no quorum answered before the timeout or a leader change, so the outcome is unknown; retry with the same idempotency key"},
	schema.ClusterRetired:        {http.StatusServiceUnavailable, "", "another cluster has replaced this one; retry there with the same idempotency key"},
	Unauthorized:                 {http.StatusUnauthorized, "unauthorized", "the Authorization header must be \"Bearer\" and a valid token"},
	Forbidden:                    {http.StatusForbidden, "forbidden", "this token may not call this endpoint"},
	MethodNotAllowed:             {http.StatusMethodNotAllowed, "method_not_allowed", "the path does not support this method"},
	RequestTimeout:               {http.StatusRequestTimeout, "request_timeout", "the request did not arrive within the read timeout"},
	RequestTooLarge:              {http.StatusRequestEntityTooLarge, "request_too_large", "the request is too large"},
	Conflict:                     {http.StatusConflict, "conflict", "the request conflicts with the node's state"},
	Misdirected:                  {http.StatusMisdirectedRequest, "misdirected", "the request is for another cluster"},
	PreconditionRequired:         {http.StatusPreconditionRequired, "precondition_required", "header If-Match must have the ETag of a read of the SKU or its availability; it is missing or *"},
	InternalError:                {http.StatusInternalServerError, "internal_error", "the outcome is unknown; the node's log has the cause"},
}

// ConvertCode returns the Outcome of a code. A code that no client should see leaves the outcome unknown.
func ConvertCode(code schema.Code) Outcome {
	if code >= schema.NotLeader {
		return Outcome(schema.Unavailable)
	}
	return Outcome(code)
}

// String returns the problem's code, or "ok".
func (o Outcome) String() string {
	if o >= Unauthorized {
		return problems[o].name
	}
	return schema.Code(o).String()
}

// GetStatusCode returns the HTTP status of a problem.
func (o Outcome) GetStatusCode() int { return problems[o].statusCode }

// defaultDocuments makes a refusal under overload a copy.
var defaultDocuments = func() (documents [OutcomeCount][]byte) {
	for outcome := range OutcomeCount {
		documents[outcome] = append(appendProblemMembers(nil, outcome, ""), '}')
	}
	return documents
}()

// AppendProblem appends an RFC 9457 document. An empty detail selects the outcome's default.
func AppendProblem(buffer []byte, outcome Outcome, detail string) []byte {
	if detail == "" {
		return append(buffer, defaultDocuments[outcome]...)
	}
	return append(appendProblemMembers(buffer, outcome, detail), '}')
}

func appendProblemMembers(buffer []byte, outcome Outcome, detail string) []byte {
	if detail == "" {
		detail = problems[outcome].detail
	}
	buffer = appendText(buffer, `{"title":`, http.StatusText(outcome.GetStatusCode()))
	buffer = AppendInteger(buffer, `,"status":`, int64(outcome.GetStatusCode()))
	return appendText(appendText(buffer, `,"code":`, outcome.String()), `,"detail":`, detail)
}
