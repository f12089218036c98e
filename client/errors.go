package client

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/go-json-experiment/json"
)

// Code is a stable error code of the API. It is an error, so that errors.Is(err, client.OutOfStock) works.
type Code string

func (c Code) Error() string { return string(c) }

// The codes of a DeclineError.
const (
	InsufficientFunds     Code = "insufficient_funds"
	UnknownAccount        Code = "unknown_account"
	AuthorizationUsed     Code = "authorization_used"
	OutOfStock            Code = "out_of_stock"
	UnknownSKU            Code = "unknown_sku"
	PriceChanged          Code = "price_changed"
	NotOnSale             Code = "not_on_sale"
	PurchaseLimitExceeded Code = "purchase_limit_exceeded"
	Cancelled             Code = "cancelled"
	AlreadyRefunded       Code = "already_refunded"
	RefundExceedsOrder    Code = "refund_exceeds_order"
	LimitExceeded         Code = "limit_exceeded"
	HoldNotActive         Code = "hold_not_active"
	HoldMismatch          Code = "hold_mismatch"
)

// The codes of an APIError.
const (
	NotFound             Code = "not_found"
	IdempotencyKeyReused Code = "idempotency_key_reused"
	InvalidRequest       Code = "invalid_request"
	RequestTooLarge      Code = "request_too_large"
	Overloaded           Code = "overloaded"
	Unavailable          Code = "unavailable"
	// ClusterRetired means that the endpoint still leads to a cluster that another one has replaced.
	ClusterRetired Code = "cluster_retired"
	// Misdirected means that the endpoint belongs to another cluster than Config.ClusterID.
	Misdirected Code = "misdirected"
	// PreconditionFailed means that the SKU no longer has the ETag in SKUPatch.IfMatch.
	PreconditionFailed Code = "precondition_failed"
	// PreconditionRequired means that SKUPatch.IfMatch is "*", or that a proxy has removed the ETag or If-Match header.
	PreconditionRequired Code = "precondition_required"
	// CursorInvalidated means that the history behind an event cursor was rolled back. Read the feed again from its start.
	CursorInvalidated Code = "cursor_invalidated"
)

// ErrOutcomeUnknown matches, with errors.Is, the error of a write that may or may not take effect.
// Retry it with the same key, or call CancelCheckout. Never show it to a shopper as a failed purchase.
var ErrOutcomeUnknown = errors.New("outcome unknown")

// ErrClosed is the cause of errors after Close.
var ErrClosed = errors.New("client is closed")

// DeclineError is a stored, final outcome: every retry with the same key returns it again. Another attempt at the
// same cart needs a new key (see CheckoutRequest).
type DeclineError struct {
	StatusCode int
	Code       Code
	Detail     string
	// SKU is the cause of an inventory decline.
	SKU        string
	IsReplayed bool
}

func (e *DeclineError) Error() string { return fmt.Sprintf("declined: %s: %s", e.Code, e.Detail) }

func (e *DeclineError) Unwrap() error { return e.Code }

// APIError is a refusal that stored nothing.
type APIError struct {
	StatusCode int
	Code       Code
	Detail     string
}

func (e *APIError) Error() string {
	return fmt.Sprintf("HTTP %d %s: %s", e.StatusCode, e.Code, e.Detail)
}

func (e *APIError) Unwrap() error { return e.Code }

// UnknownOutcomeError reports a write that got no final answer.
type UnknownOutcomeError struct {
	// Cause is the last attempt's error.
	Cause error
}

func (e *UnknownOutcomeError) Error() string { return "outcome unknown: " + e.Cause.Error() }

// Is matches ErrOutcomeUnknown and whatever Cause matches, except PreconditionFailed, after which a caller applies its
// change again. There is no Unwrap method, so that errors.As cannot present the last attempt's APIError as the result of
// the whole write.
func (e *UnknownOutcomeError) Is(target error) bool {
	return target == ErrOutcomeUnknown || target != PreconditionFailed && errors.Is(e.Cause, target)
}

func newInvalidRequestError(format string, arguments ...any) error {
	return &APIError{StatusCode: http.StatusBadRequest, Code: InvalidRequest, Detail: fmt.Sprintf(format, arguments...)}
}

func decodeProblem(statusCode int, isReplayed bool, body []byte) error {
	var problem struct {
		Code   Code   `json:"code"`
		Detail string `json:"detail"`
		SKU    string `json:"sku"`
	}
	if json.Unmarshal(body, &problem) != nil || problem.Code == "" {
		return &APIError{StatusCode: statusCode, Detail: fmt.Sprintf("unexpected response body %.200q", body)}
	}
	if statusCode == http.StatusPaymentRequired || statusCode == http.StatusConflict {
		return &DeclineError{StatusCode: statusCode, Code: problem.Code, Detail: problem.Detail, SKU: problem.SKU, IsReplayed: isReplayed}
	}
	return &APIError{StatusCode: statusCode, Code: problem.Code, Detail: problem.Detail}
}

func isRetryable(statusCode int) bool {
	return statusCode == http.StatusTooManyRequests || statusCode == http.StatusRequestTimeout || statusCode >= 500
}

// settlesWrite reports whether a response also decides the earlier attempts of the same write. A 401 after
// a token rotation, or a proxy's error page, says nothing about them.
func settlesWrite(statusCode int, body []byte) bool {
	if statusCode == http.StatusOK || statusCode == http.StatusCreated {
		return true
	}
	switch err := decodeProblem(statusCode, false, body).(type) { //nolint:errorlint // decodeProblem does not wrap.
	case *DeclineError:
		return true
	case *APIError:
		return err.Code == InvalidRequest || err.Code == RequestTooLarge || err.Code == IdempotencyKeyReused || err.Code == NotFound
	}
	return false
}
