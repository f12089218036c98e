package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"
)

const maxAmount, maxActiveHoldCount = 1<<53 - 1, 100

// Operation is one request with its response. A batch is recorded as one Operation per item.
type Operation struct {
	Index int    `json:"index"`
	Kind  string `json:"kind"`
	// Owner is the customer, or the SKU of an adjustment, a patch or a SKU read.
	Owner   string   `json:"owner,omitempty"`
	Key     string   `json:"key,omitempty"`
	ID      string   `json:"id,omitempty"` // order_id or hold_id in the path
	Path    string   `json:"path,omitempty"`
	Request *Request `json:"request,omitempty"`
	IfMatch string   `json:"if_match,omitempty"`
	// Reader identifies the feed consumer or the list scan to which a page belongs.
	Reader    string `json:"reader,omitempty"`
	Node      string `json:"node,omitempty"`
	Transport string `json:"transport,omitempty"`
	// Start and End are Unix microseconds, advanced by the monotonic clock.
	Start      int64           `json:"start"`
	End        int64           `json:"end"`
	Status     int             `json:"status"` // 0 if no response arrived
	IsReplayed bool            `json:"replayed,omitempty"`
	ETag       string          `json:"etag,omitempty"`
	Response   json.RawMessage `json:"response,omitempty"`
	// IsFinal marks the reads that follow the end of all faults and writes.
	IsFinal bool `json:"final,omitempty"`
}

func (o *Operation) String() string {
	request, _ := json.Marshal(o.Request)
	return fmt.Sprintf("#%d %s %s key=%s %.300s at %s/%s [%s, %s] -> %d %.400s", o.Index, o.Kind, o.Path, o.Key, request, o.Node, o.Transport,
		formatClock(o.Start), formatClock(o.End), o.Status, o.Response)
}

func (o *Operation) hasUnknownOutcome() bool {
	return o.Status == 0 || o.Status == 429 || o.Status == 503
}
func (o *Operation) hasStoredOutcome() bool {
	return o.Status == 201 || o.Status == 402 || o.Status == 409
}

// Line is a line of a cart or, without UnitPrice, of a refund.
type Line struct {
	SKU       string `json:"sku"`
	Quantity  int64  `json:"quantity"`
	UnitPrice int64  `json:"unit_price,omitempty"`
}

// Payment is a card payment.
type Payment struct {
	Authorization string `json:"authorization"`
	Amount        int64  `json:"amount"`
}

// Sale is a timed sale.
type Sale struct {
	Price         int64  `json:"price"`
	StartsAt      string `json:"starts_at"`
	EndsAt        string `json:"ends_at"`
	PurchaseLimit *int64 `json:"purchase_limit"`
}

// Request has the fields of all request bodies.
type Request struct {
	CustomerID     string            `json:"customer_id,omitempty"`
	IdempotencyKey string            `json:"idempotency_key,omitempty"`
	Lines          []Line            `json:"lines,omitempty"`
	Tax            int64             `json:"tax,omitempty"`
	Shipping       int64             `json:"shipping,omitempty"`
	Discount       int64             `json:"discount,omitempty"`
	Metadata       map[string]string `json:"metadata,omitempty"`
	Payment        *Payment          `json:"payment,omitempty"`
	HoldID         string            `json:"hold_id,omitempty"`
	TTLSeconds     int64             `json:"ttl_seconds,omitempty"`
	Amount         *int64            `json:"amount,omitempty"`
	Delta          int64             `json:"delta,omitempty"`
	Restock        *bool             `json:"restock,omitempty"`
	Names          []string          `json:"names,omitempty"`
	SKUs           []NewSKU          `json:"skus,omitempty"`
	Accounts       []NewAccount      `json:"accounts,omitempty"`
	Price          *int64            `json:"price,omitempty"`
	OnSale         *bool             `json:"on_sale,omitempty"`
	PurchaseLimit  json.RawMessage   `json:"purchase_limit,omitempty"`
	Sale           json.RawMessage   `json:"sale,omitempty"`
}

func (r *Request) computeTotal() int64 {
	total := r.Tax + r.Shipping - r.Discount
	for _, line := range r.Lines {
		total += line.Quantity * line.UnitPrice
	}
	return total
}

// Attributes are the fields of a SKU that a PATCH can change.
type Attributes struct {
	Price         int64  `json:"price"`
	OnSale        bool   `json:"on_sale"`
	PurchaseLimit *int64 `json:"purchase_limit"`
	Sale          *Sale  `json:"sale"`
}

// NewSKU is a row of a bulk creation.
type NewSKU struct {
	SKU   string `json:"sku"`
	Stock int64  `json:"stock"`
	Attributes
}

// NewAccount is a row of a bulk creation.
type NewAccount struct {
	CustomerID string `json:"customer_id"`
	Balance    int64  `json:"balance"`
}

// Row has the fields of all response bodies.
type Row struct {
	Attributes
	Status         any               `json:"status"` // a string, or the number of a problem
	Code           string            `json:"code"`
	SKU            string            `json:"sku"`
	OrderID        string            `json:"order_id"`
	HoldID         string            `json:"hold_id"`
	RefundID       string            `json:"refund_id"`
	CustomerID     string            `json:"customer_id"`
	IdempotencyKey string            `json:"idempotency_key"`
	Lines          []Line            `json:"lines"`
	RefundedLines  []Line            `json:"refunded_lines"`
	Tax            int64             `json:"tax"`
	Shipping       int64             `json:"shipping"`
	Discount       int64             `json:"discount"`
	Total          int64             `json:"total"`
	Metadata       map[string]string `json:"metadata"`
	Payment        *Payment          `json:"payment"`
	Authorization  string            `json:"authorization"`
	Amount         int64             `json:"amount"`
	Delta          int64             `json:"delta"`
	Restock        bool              `json:"restock"`
	RefundedAmount int64             `json:"refunded_amount"`
	CreatedAt      string            `json:"created_at"`
	ExpiresAt      string            `json:"expires_at"`
	RefundedAt     string            `json:"refunded_at"`
	Balance        int64             `json:"balance"`
	Stock          *int64            `json:"stock"`
	MinStock       *int64            `json:"min_stock"`
	MaxStock       *int64            `json:"max_stock"`
	Supplied       int64             `json:"supplied"`
	WrittenOff     int64             `json:"written_off"`
	Created        int               `json:"created"`
	Existing       int               `json:"existing"`
	Operation      string            `json:"operation"`
	StatusCode     int               `json:"status_code"`
	Body           json.RawMessage   `json:"body"`
	Data           []json.RawMessage `json:"data"`
	NextCursor     *string           `json:"next_cursor"`
	HasMore        bool              `json:"has_more"`
	EventID        string            `json:"event_id"`
	Type           string            `json:"type"`
	Order          *Row              `json:"order"`
	Refund         *Row              `json:"refund"`
}

// parseRow returns an empty Row for a body that is not a JSON object, which then fails its comparison.
func parseRow(body []byte) *Row {
	row := new(Row)
	_ = json.Unmarshal(body, row)
	return row
}

func encodeJSON(value any) json.RawMessage {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return encoded
}

func sortLines(lines []Line) []Line {
	return slices.SortedFunc(slices.Values(lines), func(a, b Line) int {
		return cmp.Or(cmp.Compare(a.SKU, b.SKU), cmp.Compare(a.Quantity, b.Quantity), cmp.Compare(a.UnitPrice, b.UnitPrice))
	})
}

func sumQuantities(lines []Line) map[string]int64 {
	sums := map[string]int64{}
	for _, line := range lines {
		sums[line.SKU] += line.Quantity
	}
	return sums
}

// readClock reads the wall clock that the nodes read, since the checks of time have no tolerance.
func readClock() int64 { return time.Now().UnixMicro() }

func formatTime(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("2006-01-02T15:04:05.000Z")
}

func formatClock(microseconds int64) string {
	return time.UnixMicro(microseconds).UTC().Format("15:04:05.000000")
}

// parseTime returns Unix microseconds.
func parseTime(timestamp string) int64 {
	parsed, _ := time.Parse(time.RFC3339Nano, timestamp)
	return parsed.UnixMicro()
}

func writeRecord(path string, operations []*Operation) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := bufio.NewWriter(file)
	encoder := json.NewEncoder(writer)
	encoder.SetEscapeHTML(false)
	for _, o := range operations {
		err = cmp.Or(err, encoder.Encode(o))
	}
	return cmp.Or(err, writer.Flush(), file.Close())
}

func readRecord(path string) (operations []*Operation, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); decoder.More(); {
		o := new(Operation)
		if err := decoder.Decode(o); err != nil {
			return nil, fmt.Errorf("%s: operation %d: %w", path, len(operations), err)
		}
		operations = append(operations, o)
	}
	return operations, nil
}
