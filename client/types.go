package client

import "time"

// Line is one line of a cart. UnitPrice is the price that the shopper saw, in minor units like all money.
type Line struct {
	SKU       string `json:"sku"`
	Quantity  int64  `json:"quantity"`
	UnitPrice int64  `json:"unit_price"`
}

// CheckoutRequest is a purchase. IdempotencyKey is scoped to CustomerID, so keep that ID for the life of a cart, also across a login.
//
// Build the key from the cart's ID and an attempt number that is stored with the cart, as in "cart-81/1". A second press of
// Buy then repeats the key, and cannot buy twice. Increase the number only once the key has a stored decline, which it would
// replay forever. After ErrOutcomeUnknown keep the number, or call CancelCheckout first.
type CheckoutRequest struct {
	CustomerID     string            `json:"customer_id"`
	IdempotencyKey string            `json:"idempotency_key"`
	Lines          []Line            `json:"lines"`
	Tax            int64             `json:"tax"`
	Shipping       int64             `json:"shipping"`
	Discount       int64             `json:"discount"`
	Metadata       map[string]string `json:"metadata,omitempty"`
	// Payment, if set, pays by card: the customer needs no account, and no balance changes.
	Payment Payment `json:"payment,omitzero"`
	// HoldID, if set, buys the units of that hold, whose lines Lines must repeat.
	HoldID string `json:"hold_id,omitzero"`
}

// Payment is a card authorization that the storefront obtained from its processor. It pays for one order of its
// customer, whose total must not exceed Amount.
type Payment struct {
	Authorization string `json:"authorization"`
	Amount        int64  `json:"amount"`
}

// Status is the state of an order, a charge or an idempotency key.
type Status string

// Orders and charges are committed or refunded; keys are committed or declined.
const (
	StatusCommitted Status = "committed"
	StatusRefunded  Status = "refunded"
	StatusDeclined  Status = "declined"
)

// Order is a committed checkout.
type Order struct {
	OrderID string `json:"order_id"`
	CheckoutRequest
	Total      int64     `json:"total"`
	Status     Status    `json:"status"`
	CreatedAt  time.Time `json:"created_at"`
	RefundedAt time.Time `json:"refunded_at,omitzero"`
	// RefundedAmount is the sum of the refunds. Status stays StatusCommitted until no money and no unit remains, and until
	// then RefundedLines has the units that were refunded.
	RefundedAmount int64        `json:"refunded_amount,omitzero"`
	RefundedLines  []RefundLine `json:"refunded_lines,omitempty"`
	// IsReplayed is set if an earlier request or attempt with the same key created the order.
	IsReplayed bool `json:"-"`
}

// Charge is the payment database's row for an order: a debit of the customer's stored balance or, if
// Authorization is set, the use of that card authorization.
type Charge struct {
	OrderID        string    `json:"order_id"`
	CustomerID     string    `json:"customer_id"`
	Amount         int64     `json:"amount"`
	Status         Status    `json:"status"`
	CreatedAt      time.Time `json:"created_at"`
	RefundedAt     time.Time `json:"refunded_at,omitzero"`
	RefundedAmount int64     `json:"refunded_amount,omitzero"`
	Authorization  string    `json:"authorization,omitzero"`
}

// Outcome is the stored result of a checkout key: OrderID or HoldID if it committed, Code if it was declined.
type Outcome struct {
	Status  Status `json:"status"`
	OrderID string `json:"order_id,omitempty"`
	HoldID  string `json:"hold_id,omitempty"`
	Code    Code   `json:"code,omitempty"`
}

// KeyRecord is the stored response to a key of any operation.
type KeyRecord struct {
	Operation  string         `json:"operation"`
	StatusCode int            `json:"status_code"`
	Body       map[string]any `json:"body"`
}

// Receipt is a committed deposit, withdrawal, stock adjustment or refund. Fields of other operations are zero.
type Receipt struct {
	CustomerID string `json:"customer_id,omitempty"`
	SKU        string `json:"sku,omitempty"`
	OrderID    string `json:"order_id,omitempty"`
	Amount     int64  `json:"amount,omitzero"`
	Delta      int64  `json:"delta,omitzero"`
	Restock    bool   `json:"restock,omitzero"`
	// RefundID, Amount and Lines are those of a refund's event. The replay of a refund from an earlier release has none.
	RefundID   string       `json:"refund_id,omitempty"`
	Lines      []RefundLine `json:"lines,omitempty"`
	CreatedAt  time.Time    `json:"created_at"`
	IsReplayed bool         `json:"-"`
}

// Account is what a customer may spend.
type Account struct {
	CustomerID string `json:"customer_id"`
	Balance    int64  `json:"balance"`
	// Supplied is the initial balance plus deposits minus withdrawals, modulo 2^53. Only lists set it.
	Supplied int64 `json:"supplied,omitzero"`
}

// NewAccount is the input of CreateAccounts.
type NewAccount struct {
	CustomerID string `json:"customer_id"`
	Balance    int64  `json:"balance"`
}

// SKU is a product. A nil PurchaseLimit means no limit. Price is the list price, also during a Sale.
type SKU struct {
	SKU           string `json:"sku"`
	Price         int64  `json:"price"`
	Stock         int64  `json:"stock"`
	PurchaseLimit *int64 `json:"purchase_limit"`
	OnSale        bool   `json:"on_sale"`
	Sale          *Sale  `json:"sale"`
	// Supplied is the initial stock plus adjustments, and WrittenOff is the units refunded without restock,
	// both modulo 2^53. Only lists set them.
	Supplied   int64 `json:"supplied,omitzero"`
	WrittenOff int64 `json:"written_off,omitzero"`
	// ETag changes with every patch. Only GetSKU and PatchSKU set it.
	ETag string `json:"-"`
}

// NewSKU is the input of CreateSKUs.
type NewSKU struct {
	SKU           string `json:"sku"`
	Price         int64  `json:"price"`
	Stock         int64  `json:"stock"`
	PurchaseLimit *int64 `json:"purchase_limit,omitzero"`
	// OnSale defaults to true.
	OnSale *bool `json:"on_sale,omitzero"`
	Sale   *Sale `json:"sale,omitzero"`
}

// Sale sets a SKU's price for the checkouts and holds whose CreatedAt is from StartsAt to before EndsAt. They can buy it even
// if OnSale is false. PurchaseLimit counts only the units from that interval, and the SKU's own limit applies too.
type Sale struct {
	Price         int64     `json:"price"`
	StartsAt      time.Time `json:"starts_at"`
	EndsAt        time.Time `json:"ends_at"`
	PurchaseLimit *int64    `json:"purchase_limit,omitzero"`
}

// CreateCounts is the result of a bulk creation. Rows created by an attempt whose response was lost count as Existing.
type CreateCounts struct {
	Created  int `json:"created"`
	Existing int `json:"existing"`
}

// Availability gives the bounds that in-doubt transactions leave on a SKU's stock.
type Availability struct {
	SKU      string `json:"sku"`
	Price    int64  `json:"price"`
	OnSale   bool   `json:"on_sale"`
	Sale     *Sale  `json:"sale"`
	MinStock int64  `json:"min_stock"`
	MaxStock int64  `json:"max_stock"`
	// ETag is that of the SKU.
	ETag string `json:"-"`
}

// The values of Event.Type.
const (
	EventOrderCommitted = "order.committed"
	// EventOrderRefunded is the refund of a whole order at once, and EventOrderPartiallyRefunded any other, even the last.
	EventOrderRefunded          = "order.refunded"
	EventOrderPartiallyRefunded = "order.partially_refunded"
)

// Refund is what one refund returned.
type Refund struct {
	// RefundID names this occurrence. It is kept by a backup, and never repeats, even after a restore.
	RefundID string       `json:"refund_id"`
	Amount   int64        `json:"amount"`
	Lines    []RefundLine `json:"lines"`
	Restock  bool         `json:"restock"`
}

// RefundLine is a refunded quantity of one SKU of an order.
type RefundLine struct {
	SKU      string `json:"sku"`
	Quantity int64  `json:"quantity"`
}

// Event is an entry of the feed. EventID names the movement of money, and is the idempotency key for a card processor.
// If a restore loses a refund, its repetition has the same EventID and a new RefundID, so deduplicate records by both.
type Event struct {
	EventID string `json:"event_id"`
	Type    string `json:"type"`
	OrderID string `json:"order_id"`
	Order   Order  `json:"order"`
	// Refund is nil for EventOrderCommitted.
	Refund *Refund `json:"refund,omitzero"`
}

// Routing is the slot map. A customer's slot is crc32.ChecksumIEEE(customer_id) % SlotCount.
type Routing struct {
	ClusterID string       `json:"cluster_id"`
	SlotCount int          `json:"slot_count"`
	Hash      string       `json:"hash"`
	Groups    []GroupRoute `json:"groups"`
	// IsBusy means that the answering node prefers to get its requests through its followers.
	IsBusy bool `json:"busy"`
}

// GroupRoute describes the group that owns the slots [FirstSlot, EndSlot) of its kind. The leader is a hint.
type GroupRoute struct {
	Group            string   `json:"group"`
	Kind             string   `json:"kind"`
	FirstSlot        int      `json:"first_slot"`
	EndSlot          int      `json:"end_slot"`
	Leader           string   `json:"leader"`
	LeaderAPIAddress string   `json:"leader_api_address"`
	APIAddresses     []string `json:"api_addresses"`
	// AvoidedAPIAddresses has the followers that a busy node finds too slow or loaded to forward its requests.
	AvoidedAPIAddresses []string `json:"avoided_api_addresses,omitempty"`
	// Term orders the hints of different nodes. It is 0 if the node only presumes the leader.
	Term uint64 `json:"term"`
}

// NodeStatus is one node's own view.
type NodeStatus struct {
	Node   string        `json:"node"`
	Role   string        `json:"role"`
	Zone   string        `json:"zone"`
	Groups []GroupStatus `json:"groups"`
}

// GroupStatus is the state of one replica.
type GroupStatus struct {
	Group        string `json:"group"`
	Kind         string `json:"kind"`
	State        string `json:"state"`
	Term         uint64 `json:"term"`
	AppliedIndex uint64 `json:"applied_index"`
	InDoubt      int    `json:"in_doubt"`
}
