package client

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"net/http"

	"github.com/go-json-experiment/json"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
)

// ReadKind selects the row of a Read.
type ReadKind uint8

// Each kind reads what the method of the same noun, such as GetSKU, does.
const (
	ReadSKU ReadKind = iota
	ReadAvailability
	ReadAccount
	ReadOrder
	ReadCharge
	ReadOutcome
	readKindCount
)

// readRoutes has the path of each ReadKind, whose name is between prefix and suffix.
var readRoutes = [readKindCount]struct {
	group                    groupKind
	nameField                string
	prefix, suffix           string
	isNamedByOrderID, hasKey bool
}{
	ReadSKU:          {group: inventoryKind, nameField: "sku", prefix: "/v1/skus/"},
	ReadAvailability: {group: inventoryKind, nameField: "sku", prefix: "/v1/skus/", suffix: "/availability"},
	ReadAccount:      {group: paymentKind, nameField: "customer_id", prefix: "/v1/customers/", suffix: "/account"},
	ReadOrder:        {group: orderKind, nameField: "order_id", prefix: "/v1/orders/", isNamedByOrderID: true},
	ReadCharge:       {group: paymentKind, nameField: "order_id", prefix: "/v1/charges/", isNamedByOrderID: true},
	ReadOutcome:      {group: orderKind, nameField: "customer_id", prefix: "/v1/customers/", suffix: "/checkouts/", hasKey: true},
}

// Read is an asynchronous read of one row. Like a Submission, it can be reused from the start of OnReply.
type Read struct {
	inlinePath [64]byte
	call       call

	Kind ReadKind
	// Name is the SKU, the customer ID or the order ID. Key is the idempotency key of a ReadOutcome.
	Name, Key string
	// OnReply is called exactly once, possibly before SubmitRead returns. It must not block.
	OnReply func(Reply)
}

func (r *Read) receive(response httpclient.Response, err error) {
	r.OnReply(Reply{Err: err, StatusCode: response.StatusCode, ETag: response.ETag, Body: response.Body, AttemptCount: r.call.attemptCount})
}

// SubmitRead starts a read without blocking. The caller bounds the number of unanswered reads.
func (c *Client) SubmitRead(r *Read) {
	path := r.call.exchange.Path
	if path == nil {
		path = r.inlinePath[:]
	}
	request, err := c.buildReadRequest(path, r.Kind, r.Name, r.Key)
	if err != nil {
		r.OnReply(Reply{Err: err})
		return
	}
	r.call.initialize(context.Background(), c, &request)
	r.call.receiver, r.call.exchange.HandlerHint = r, cpucache.NewClosureHint(r.OnReply)
	r.call.startAttempt(c.selectTarget(r.call.group, nil, false))
}

// buildReadRequest overwrites buffer with the request's path.
func (c *Client) buildReadRequest(buffer []byte, kind ReadKind, name, key string) (r request, err error) {
	if kind >= readKindCount {
		return r, newInvalidRequestError("Read.Kind is %d, expected less than %d", kind, readKindCount)
	}
	route := &readRoutes[kind]
	if err = validateName(route.nameField, name); route.hasKey {
		err = cmp.Or(err, validateKey(key))
	}
	if err != nil {
		return r, err
	}
	if route.isNamedByOrderID {
		r.group = c.findGroup(route.group, hashOrderID(name))
	} else {
		buffer = append(buffer[:0], name...) // This saves an allocation for the hash.
		r.group = c.findGroup(route.group, crc32.ChecksumIEEE(buffer))
	}
	r.Method, r.Path = http.MethodGet, append(appendPathSegment(append(buffer[:0], route.prefix...), name), route.suffix...)
	if route.hasKey {
		r.Path = appendPathSegment(r.Path, key)
	}
	return r, nil
}

func fetchRow[T any](ctx context.Context, c *Client, kind ReadKind, name, key string) (*T, error) {
	r, err := c.buildReadRequest(make([]byte, 0, 96), kind, name, key)
	return fetch[T](ctx, c, &r, err)
}

// DecodeRow sets row, a pointer to a zero value of the type that the Read's blocking method returns, or returns that method's error.
func (r *Reply) DecodeRow(row any) error {
	if r.Err != nil {
		return r.Err
	}
	if r.StatusCode >= http.StatusMultipleChoices {
		return decodeProblem(r.StatusCode, false, r.Body)
	}
	if err := json.Unmarshal(r.Body, row); err != nil {
		return fmt.Errorf("decode the row: %w", err)
	}
	setETag(row, r.ETag)
	return nil
}

func setETag(row any, entityTag string) {
	switch row := row.(type) {
	case *SKU:
		row.ETag = entityTag
	case *Availability:
		row.ETag = entityTag
	}
}
