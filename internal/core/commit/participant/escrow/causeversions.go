package escrow

import (
	"math/bits"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const causeCounterCount = 4096

// maxCountedAmount caps amounts and shortfalls, so that a version repeats only after 2^32 changes.
const maxCountedAmount = 1 << 31

// causeVersions counts, by row hash, the changes that can end a decline's cause; see commit.Vote.CauseVersion.
// A collision costs only a retry.
type causeVersions struct {
	// base is random, so that the versions of two leaderships differ.
	base uint64
	// A change counts when it is reserved, because its commit takes effect before this group learns of it.
	creditSums, debitSums [causeCounterCount]uint64
	patchCounts           [causeCounterCount]uint32
}

func getCounterIndex(row *Row) uint64 { return row.Hint.Hash % causeCounterCount }

func (v *causeVersions) countChange(change ReservedChange) {
	switch amount := uint64(min(change.Amount, maxCountedAmount)); change.Kind {
	case commit.Return, commit.Supply:
		v.creditSums[getCounterIndex(change.Row)] += amount
	case commit.Purchase, commit.Withdraw:
		v.debitSums[getCounterIndex(change.Row)] += amount
	}
}

// getIntervalID identifies the aligned interval around sum whose size is the largest power of two up to shortfall, which
// must be positive. Two sums with one ID differ by less than either shortfall.
func getIntervalID(sum uint64, shortfall int64) uint64 {
	shift := bits.Len64(uint64(min(shortfall, maxCountedAmount))) - 1
	return (sum>>shift<<1 | 1) << shift
}

func (v *causeVersions) getDeclineVersion(row *Row, code schema.Code, amount, createdAt int64) uint64 {
	lowest, highest := row.GetBounds()
	switch code {
	case schema.OutOfStock, schema.InsufficientFunds:
		return v.base + getIntervalID(v.creditSums[getCounterIndex(row)], amount-highest)
	case schema.LimitExceeded:
		return v.base + getIntervalID(v.debitSums[getCounterIndex(row)], amount-(schema.MaxAmount-lowest))
	case schema.NotOnSale, schema.PriceChanged:
		return v.base + v.getAttributeVersion(row, createdAt)
	case schema.UnknownSKU, schema.UnknownAccount: // Rows are never deleted.
		return v.base
	}
	return 0
}

// getAttributeVersion also changes at the start and at the end of a sale.
func (v *causeVersions) getAttributeVersion(row *Row, createdAt int64) uint64 {
	version := uint64(v.patchCounts[getCounterIndex(row)])
	switch {
	case row.Sale == nil || createdAt < row.Sale.StartsAt:
		return version
	case createdAt < row.Sale.EndsAt:
		return version + 1<<40
	}
	return version + 2<<40
}

func (v *causeVersions) getLimitVersion(r *Reservation) uint64 {
	version := v.base
	for _, change := range r.Changes {
		version += v.getAttributeVersion(change.Row, r.CreatedAt)
	}
	return version
}

// SetVersionBase takes a random value at the start of a leadership.
func (v *causeVersions) SetVersionBase(base uint64) { v.base = base }

// CountPatch follows a change of a row's attributes.
func (v *causeVersions) CountPatch(row *Row) { v.patchCounts[getCounterIndex(row)]++ }
