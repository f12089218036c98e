package participant

import "heathmoor.example/checkoutdb/internal/model/schema"

const causeCounterCount = 4096

// causeVersions counts, by row hash, the changes that can end a decline's cause; see commit.Vote.CauseVersion.
// A collision costs only a retry.
type causeVersions struct {
	// base is random, so that the versions of two leaderships differ.
	base uint64
	// A credit counts when it is reserved, because its commit takes effect before this group learns of it.
	creditCounts, patchCounts [causeCounterCount]uint32
}

func getCounterIndex(row *reservedRow) uint64 { return row.hint.Hash % causeCounterCount }

func (v *causeVersions) getDeclineVersion(row *reservedRow, code schema.Code) uint64 {
	switch code {
	case schema.OutOfStock, schema.InsufficientFunds:
		return v.base + uint64(v.creditCounts[getCounterIndex(row)])
	case schema.NotOnSale, schema.PriceChanged:
		return v.base + uint64(v.patchCounts[getCounterIndex(row)])
	case schema.UnknownSKU, schema.UnknownAccount: // Rows are never deleted.
		return v.base
	}
	return 0
}

func (v *causeVersions) getLimitVersion(r *reservation) uint64 {
	version := v.base
	for _, h := range r.holds {
		version += uint64(v.patchCounts[getCounterIndex(h.row)])
	}
	return version
}
