package participant

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/index"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// A card authorization pays for one order of its customer. It is reserved like a stock of one, and a payment group's
// state.KeyIndex leads from a used authorization to its charge.

func (p *Participant) hashAuthorization(customer, authorization []byte) uint64 {
	return p.index.HashKey(p.index.HashName(customer), authorization)
}

func (p *Participant) evaluateAuthorization(customer, authorization []byte) (commit.Verdict, schema.Code) {
	p.hasCardPayments = true
	hash := p.hashAuthorization(customer, authorization)
	isSame := func(r *reservation) bool {
		return bytes.Equal(r.authorization, authorization) && bytes.Equal(r.holds[0].row.Name, customer)
	}
	if p.escrow.authorizations.Find(hash, isSame) != nil {
		return commit.Contended, schema.OK
	}
	if !p.store.MayContainHash(state.KeyIndex, hash) {
		return commit.Yes, schema.OK
	}
	isUsed := false
	switch isLost := p.tryRead(func(reader state.Reader) {
		isUsed = p.newChargeView(reader).isAuthorizationUsed(customer, authorization)
	}); {
	case isLost:
		return commit.Contended, schema.OK
	case isUsed:
		return commit.No, schema.AuthorizationUsed
	}
	return commit.Yes, schema.OK
}

func (v chargeView) isAuthorizationUsed(customer, authorization []byte) bool {
	query := index.Query{Table: state.KeyIndex, Hash: v.HashKey(v.HashName(customer), authorization)}
	for _, attempt := range query.List(v.Reader) {
		charge, isFound := v.findCharge(schema.NewOrderID(customer, attempt))
		if isFound && bytes.Equal(charge.Customer, customer) && bytes.Equal(charge.Authorization, authorization) {
			return true
		}
	}
	return false
}

// authorizationLookup is a call of isAuthorizationUsed that Apply will make.
type authorizationLookup struct{ customer, authorization []byte }

func (p *Participant) queueAuthorization(prepare *commit.Prepare) {
	if len(prepare.Authorization) == 0 {
		return
	}
	if customer := prepare.Changes[0].Name; p.store.MayContainHash(state.KeyIndex, p.hashAuthorization(customer, prepare.Authorization)) {
		p.authorizationLookups = append(p.authorizationLookups, authorizationLookup{customer, prepare.Authorization})
	}
}

func (p *Participant) loadQueuedAuthorizations() {
	lookups := p.authorizationLookups
	if len(lookups) == 0 {
		return
	}
	p.authorizationLookups = nil
	p.store.Preload(func(reader state.Reader) {
		for _, lookup := range lookups {
			p.newChargeView(reader).isAuthorizationUsed(lookup.customer, lookup.authorization)
		}
	})
}
