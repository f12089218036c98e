package history

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const (
	attemptTimeout    = 500 * time.Millisecond
	maxAttemptTimeout = 8 * time.Second
	retryDelay        = 20 * time.Millisecond
)

// Recorder sends requests and records them. It is safe for concurrent use.
type Recorder struct {
	config client.Config
	store  *client.Client
	// transports has one for each HTTP version. They are net/http's, so that a record does not depend on package client.
	transports []*http.Transport
	origin     time.Time

	mutex   sync.Mutex
	history History
	// eventCursor and eventCount belong to the one goroutine that reads the event feed.
	eventCursor string
	eventCount  int
}

// NewRecorder returns a recorder with a new random prefix. config needs the admin token. The caller must call Close.
func NewRecorder(config client.Config) (*Recorder, error) {
	return ResumeRecorder(config, History{Prefix: "check-" + strconv.FormatUint(rand.Uint64()>>16, 36) + "-"})
}

// ResumeRecorder returns a recorder that continues an earlier history. It reads the event feed from its start.
func ResumeRecorder(config client.Config, history History) (*Recorder, error) {
	store, err := client.New(config)
	if err != nil {
		return nil, err
	}
	r := &Recorder{config: config, store: store, origin: time.Now(), history: history}
	r.transports = []*http.Transport{newTransport(config, false), newTransport(config, !config.DisableHTTP2)}
	if len(history.Calls) > 0 {
		r.origin = r.origin.Add(-history.Calls[len(history.Calls)-1].End)
	}
	return r, nil
}

func newTransport(config client.Config, isHTTP2 bool) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(!isHTTP2)
	protocols.SetHTTP2(isHTTP2)
	protocols.SetUnencryptedHTTP2(isHTTP2)
	return &http.Transport{
		TLSClientConfig: config.TLS.Clone(), MaxIdleConnsPerHost: 64, Protocols: protocols,
		// A timeout leaves an HTTP/2 connection open, even one to a machine that is gone.
		HTTP2: &http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: maxAttemptTimeout},
	}
}

// Close releases the connections.
func (r *Recorder) Close() {
	r.store.Close()
	for _, transport := range r.transports {
		transport.CloseIdleConnections()
	}
}

// AddPrefix returns the name of a row of this history.
func (r *Recorder) AddPrefix(name string) string { return r.history.Prefix + name }

// GetHistory returns the history so far.
func (r *Recorder) GetHistory() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.history
}

// CreateRows creates accounts and SKUs, which no request may name before it returns nil.
func (r *Recorder) CreateRows(ctx context.Context, accounts []client.NewAccount, skus []client.NewSKU) error {
	if _, err := r.store.CreateAccounts(ctx, accounts); err != nil {
		return fmt.Errorf("create accounts: %w", err)
	}
	if _, err := r.store.CreateSKUs(ctx, skus); err != nil {
		return fmt.Errorf("create SKUs: %w", err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Accounts, r.history.SKUs = append(r.history.Accounts, accounts...), append(r.history.SKUs, skus...)
	return nil
}

func (r *Recorder) selectEndpoint() string {
	return r.config.Endpoints[rand.IntN(len(r.config.Endpoints))]
}

// Send sends request to endpoint once, over a random HTTP version, and cancels it after timeout.
func (r *Recorder) Send(ctx context.Context, endpoint string, request Request, timeout time.Duration) *Call {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call := &Call{Request: request, Endpoint: endpoint, Start: time.Since(r.origin)}
	r.performCall(ctx, call)
	if request.Operation == ListOrders || request.Operation == ListCharges {
		r.appendLaterPages(ctx, call)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	call.End = time.Since(r.origin)
	if request.Operation.IsWrite() || !call.IsUnknown() {
		r.history.Calls = append(r.history.Calls, call)
	}
	return call
}

func (r *Recorder) performCall(ctx context.Context, call *Call) {
	if body, err := r.exchange(ctx, call); err == nil {
		r.decodeBody(call, body)
	}
}

// appendLaterPages gives call the status of its last page, which is negative if a cursor repeats.
func (r *Recorder) appendLaterPages(ctx context.Context, call *Call) {
	isUsed := map[string]bool{}
	for response := &call.Response; call.StatusCode == http.StatusOK && response.NextCursor != ""; {
		page := Call{Request: call.Request, Endpoint: call.Endpoint}
		page.Request.Cursor, isUsed[response.NextCursor] = response.NextCursor, true
		r.performCall(ctx, &page)
		call.StatusCode, call.Body, call.Details, call.IsPaged = page.StatusCode, page.Body, append(call.Details, page.Details...), true
		response.Items, response.NextCursor = append(response.Items, page.Response.Items...), page.Response.NextCursor
		if isUsed[response.NextCursor] {
			call.StatusCode, call.Body = -http.StatusOK, "the list repeats the cursor "+response.NextCursor
		}
	}
}

func (r *Recorder) hasPrefix(name string) bool { return strings.HasPrefix(name, r.history.Prefix) }

// SendUntilAnswered repeats request at random nodes. The result is unknown only if ctx ended.
func (r *Recorder) SendUntilAnswered(ctx context.Context, request Request) *Call {
	for attemptCount := 0; ; attemptCount++ {
		call := r.Send(ctx, r.selectEndpoint(), request, min(attemptTimeout<<min(attemptCount/3, 4), maxAttemptTimeout))
		if !call.IsUnknown() || !sleep(ctx, retryDelay*time.Duration(min(attemptCount, 10))) {
			return call
		}
	}
}

// sleep returns false if ctx has ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// exchange sets the call's status only if it returns the whole body.
func (r *Recorder) exchange(ctx context.Context, call *Call) ([]byte, error) {
	request := &call.Request
	path, fields := request.encode()
	method, body := http.MethodGet, []byte(nil)
	if request.Operation.IsWrite() {
		method = http.MethodPost
	}
	if fields != nil {
		body, _ = json.Marshal(fields) // The fields are strings, integers and booleans.
	}
	httpRequest, err := http.NewRequestWithContext(ctx, method, call.Endpoint+"/v1/"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+r.config.Token)
	if request.Operation.hasStoredResponse() {
		httpRequest.Header.Set("Idempotency-Key", request.Key)
	}
	response, err := r.transports[rand.IntN(len(r.transports))].RoundTrip(httpRequest)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil {
		call.StatusCode, call.IsReplayed = response.StatusCode, response.Header.Get("Idempotent-Replayed") == "true"
		call.IsHTTP2 = response.ProtoMajor == 2
	}
	return body, err
}

func (r *Request) encode() (path string, fields map[string]any) {
	query := "?limit=10000"
	if r.Cursor != "" {
		query += "&cursor=" + url.QueryEscape(r.Cursor)
	}
	customer, sku := "customers/"+r.Owner, "skus/"+r.Owner
	switch r.Operation {
	case Checkout:
		fields = map[string]any{"lines": r.Lines, "tax": r.Amount}
		if r.isCardPayment() {
			fields["payment"] = r.Payment
		}
		if r.HoldID != "" {
			fields["hold_id"] = r.HoldID
		}
		return customer + "/checkouts", fields
	case Hold:
		return customer + "/holds", map[string]any{"lines": r.Lines, "ttl_seconds": r.Amount}
	case Release:
		return "holds/" + r.HoldID + "/release", nil
	case GetHold:
		return "holds/" + r.HoldID, nil
	case Cancel:
		return customer + "/checkouts/" + r.Key + "/cancel", nil
	case Refund:
		fields = map[string]any{"restock": r.Restock}
		if r.IsPartial {
			fields["amount"], fields["lines"] = r.Amount, newRefundLines(r.Lines)
		}
		return "orders/" + r.OrderID + "/refunds", fields
	case Deposit:
		return customer + "/deposits", map[string]any{"amount": r.Amount}
	case Withdrawal:
		return customer + "/withdrawals", map[string]any{"amount": r.Amount}
	case Adjustment:
		return sku + "/adjustments", map[string]any{"delta": r.Amount}
	case GetOutcome:
		return customer + "/checkouts/" + r.Key, nil
	case GetOrder:
		return "orders/" + r.OrderID, nil
	case GetCharge:
		return "charges/" + r.OrderID, nil
	case GetAccount:
		return customer + "/account", nil
	case GetSKU:
		return sku, nil
	case GetAvailability:
		return sku + "/availability", nil
	case ListOrders:
		return customer + "/orders" + query, nil
	case ListCharges:
		return customer + "/charges" + query, nil
	}
	return "events" + query, nil
}

// decodeBody marks a body that it cannot decode with a negative status code, which the checker reports.
func (r *Recorder) decodeBody(call *Call, body []byte) {
	var err error
	switch {
	case call.IsUnknown():
		return
	case call.StatusCode >= http.StatusBadRequest:
		// A problem document's status is a number, unlike that of an order.
		var problem struct {
			Code client.Code
			SKU  string
		}
		err = json.Unmarshal(body, &problem)
		call.Response = Response{Code: problem.Code, SKU: problem.SKU}
	case call.Request.Operation == ListEvents:
		err = r.decodeEvents(call, body)
	default:
		err = json.Unmarshal(body, &call.Response)
	}
	if err == nil && call.StatusCode < http.StatusBadRequest {
		err = decodeDetails(call, body, r.hasPrefix)
	}
	if err != nil {
		call.StatusCode = -call.StatusCode
	}
	if call.Request.Operation.IsWrite() || !slices.Contains([]int{http.StatusOK, http.StatusNotFound}, call.StatusCode) {
		call.Body = string(body)
	}
}

func (r *Recorder) decodeEvents(call *Call, body []byte) error {
	var page client.Page[struct {
		Type    string
		OrderID string `json:"order_id"`
		Order   Item
	}]
	if err := json.Unmarshal(body, &page); err != nil {
		return err
	}
	call.IsEmptyPage, call.Response.NextCursor = len(page.Data) == 0, page.NextCursor
	for _, event := range page.Data {
		event.Order.IsPartialEvent = event.Type == client.EventOrderPartiallyRefunded
		if !event.Order.IsPartialEvent && event.Type != "order."+string(event.Order.Status) {
			return fmt.Errorf("an event of type %q has an order with status %q", event.Type, event.Order.Status)
		}
		if event.OrderID != event.Order.OrderID {
			return fmt.Errorf("an event of the order %q has the order %q", event.OrderID, event.Order.OrderID)
		}
		if r.hasPrefix(event.Order.CustomerID) {
			call.Response.Items = append(call.Response.Items, event.Order)
		}
	}
	return nil
}

// readEvents reads the next page of the feed, and returns false if there may be no further event yet.
func (r *Recorder) readEvents(ctx context.Context) bool {
	call := r.SendUntilAnswered(ctx, Request{Operation: ListEvents, Cursor: r.eventCursor})
	if call.StatusCode != http.StatusOK {
		return false
	}
	r.eventCursor = call.Response.NextCursor
	r.eventCount += len(call.Response.Items)
	return !call.IsEmptyPage
}
