package payment

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A card authorization pays for one order of its customer. It is reserved like a stock of one, and a payment group's
// state.KeyIndex leads from a used authorization to its charge.

// HashAuthorization returns escrow.Reservation.AuthorizationHash.
func HashAuthorization(hasher index.Hasher, customer, authorization []byte) uint64 {
	return hasher.HashKey(hasher.HashName(customer), authorization)
}

func (p *Rules) evaluateAuthorization(r *escrow.Reservation, customer []byte) (commit.Verdict, schema.Code) {
	p.hasCardPayments = true
	if p.book.IsAuthorizationReserved(r) {
		return commit.Contended, schema.OK
	}
	if !p.store.MayContainHash(state.KeyIndex, r.AuthorizationHash) {
		return commit.Yes, schema.OK
	}
	isUsed := false
	read := func(reader state.Reader) {
		isUsed = p.NewChargeView(reader).isAuthorizationUsed(customer, r.Authorization)
	}
	if fallible, isFallible := p.store.(state.FallibleReader); !isFallible {
		read(p.store)
	} else if isLost := fallible.TryRead(read); isLost {
		return commit.Contended, schema.OK
	}
	if isUsed {
		return commit.No, schema.AuthorizationUsed
	}
	return commit.Yes, schema.OK
}

func (v ChargeView) isAuthorizationUsed(customer, authorization []byte) bool {
	query := index.Query{Table: state.KeyIndex, Hash: HashAuthorization(v.Hasher, customer, authorization)}
	for _, attempt := range query.List(v.Reader) {
		charge, isFound := v.FindCharge(schema.NewOrderID(customer, attempt))
		if isFound && bytes.Equal(charge.Customer, customer) && bytes.Equal(charge.Authorization, authorization) {
			return true
		}
	}
	return false
}

// authorizationLookup is a call of isAuthorizationUsed that a vote will make.
type authorizationLookup struct {
	customer, authorization []byte
	hash                    uint64
}

// HasCardPayments reports whether this leader has voted on one, and so should call QueueAuthorization even if all rows are in memory.
func (p *Rules) HasCardPayments() bool { return p.hasCardPayments }

// StopLeading resets HasCardPayments.
func (p *Rules) StopLeading() { p.hasCardPayments = false }

// QueueAuthorization announces a vote on prepare. LoadQueuedAuthorizations must follow.
func (p *Rules) QueueAuthorization(prepare *commit.Prepare) {
	if len(prepare.Authorization) == 0 {
		return
	}
	customer := prepare.Changes[0].Name
	hash := HashAuthorization(p.index.Hasher, customer, prepare.Authorization)
	p.store.PrefetchHash(state.KeyIndex, hash)
	p.lookups = append(p.lookups, authorizationLookup{customer, prepare.Authorization, hash})
}

// LoadQueuedAuthorizations starts to load what those votes will read.
func (p *Rules) LoadQueuedAuthorizations() {
	var lookups []authorizationLookup
	for _, lookup := range p.lookups {
		if p.store.MayContainHash(state.KeyIndex, lookup.hash) {
			lookups = append(lookups, lookup)
		}
	}
	clear(p.lookups)
	if p.lookups = p.lookups[:0]; len(lookups) == 0 {
		return
	}
	p.store.Preload(func(reader state.Reader) {
		for _, lookup := range lookups {
			p.NewChargeView(reader).isAuthorizationUsed(lookup.customer, lookup.authorization)
		}
	})
}
