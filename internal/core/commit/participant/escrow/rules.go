// Package escrow lets transactions reserve parts of a row's quantity, instead of locking the row.
//
// A vote compares a change with the bounds that the row's reservations leave. It is Yes if the change fits however they end,
// No if it fails however they end, and otherwise Contended. What differs between accounts and SKUs is in their Rules.
package escrow

import (
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Rules is the behavior of one kind of row.
type Rules interface {
	GetTraits() Traits
	// EvaluateChange returns the verdict on one change of r, with the decline of a No. It may append to r.Detail.
	EvaluateChange(r *Reservation, change *commit.Change, row *Row) (commit.Verdict, schema.Code)
	// AppendValue appends the stored form of row.
	AppendValue(buffer []byte, row *schema.Row) []byte
	// RecordCommit stores what derives from a committed effect, apart from its row. It runs on every replica.
	RecordCommit(coordinator layout.GroupID, id schema.AttemptID, fields *RecordFields, rowName []byte, effect Effect)
}

// Traits are the properties of a kind of row that reads, queues and takeovers rely on.
type Traits struct {
	// IsShared means that every coordinator can change a row. Otherwise one coordinator decides all its changes, in order.
	IsShared bool
	// HasCatalog means that log commands create and patch rows, and that no commit creates one. Otherwise only commits change rows.
	HasCatalog bool
}

// RecordFields has the parts of a commit.Prepare that complete a charge, a refund or a transfer.
type RecordFields struct {
	CreatedAt     int64
	Order         schema.AttemptID
	Authorization []byte
	Request       []byte
}
