// Package payment has the rules and the stored form of accounts, charges and card authorizations.
package payment

import (
	"encoding/binary"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// ValueSize is the size of a stored account. Values have a fixed size, so the store overwrites them in place.
const ValueSize = 16

// Rules implements escrow.Rules.
type Rules struct {
	layout atomic.Pointer[layout.Layout]
	put    state.PutFunc
	store  state.Store
	index  *index.Writer
	book   *escrow.Book
	// hasCardPayments is set by a leader's first one.
	hasCardPayments bool
	lookups         []authorizationLookup
	buffer          []byte
}

// NewRules returns the Rules of a replica whose reservations are in book.
func NewRules(l *layout.Layout, store state.Store, book *escrow.Book) *Rules {
	p := &Rules{store: store, put: store.Put, index: index.NewWriter(store.Put, l.HashSeed), book: book}
	p.SetLayout(l)
	return p
}

// SetLayout takes a layout that has the coordinator of every stored charge.
func (p *Rules) SetLayout(l *layout.Layout) { p.layout.Store(l) }

// SetPut directs all writes to put.
func (p *Rules) SetPut(put state.PutFunc) {
	p.put = put
	p.index.SetPut(put)
}

// GetTraits implements escrow.Rules.
func (*Rules) GetTraits() escrow.Traits { return escrow.Traits{} }

// EvaluateChange implements escrow.Rules. A deposit opens an absent account, and a card needs none.
func (p *Rules) EvaluateChange(r *escrow.Reservation, change *commit.Change, row *escrow.Row) (commit.Verdict, schema.Code) {
	switch {
	case change.Kind == commit.CardPurchase:
		return p.evaluateAuthorization(r, change.Name)
	case change.Kind == commit.CardReturn:
		return commit.Yes, schema.OK
	case !row.IsReadable():
		if verdict, code := row.EvaluateAbsence(change.Kind, change.Kind == commit.Supply, schema.UnknownAccount); verdict != commit.Yes {
			return verdict, code
		}
	}
	return row.EvaluateQuantity(change, schema.InsufficientFunds)
}

// AppendValue implements escrow.Rules.
func (*Rules) AppendValue(buffer []byte, row *schema.Row) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer, uint64(row.Quantity)), uint64(row.Supplied))
}

// DecodeValue reads the output of AppendValue.
func DecodeValue(row *schema.Row, value []byte) {
	row.Quantity, row.Supplied = int64(binary.LittleEndian.Uint64(value)), int64(binary.LittleEndian.Uint64(value[8:]))
}
