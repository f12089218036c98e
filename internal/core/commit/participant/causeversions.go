package participant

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

func getCounterIndex(row *reservedRow) uint64 { return row.hint.Hash % causeCounterCount }

func (v *causeVersions) addHold(h hold) {
	switch amount := uint64(min(h.amount, maxCountedAmount)); h.kind {
	case commit.Return, commit.Supply:
		v.creditSums[getCounterIndex(h.row)] += amount
	case commit.Purchase, commit.Withdraw:
		v.debitSums[getCounterIndex(h.row)] += amount
	}
}

// getIntervalID identifies the aligned interval around sum whose size is the largest power of two up to shortfall, which
// must be positive. Two sums with one ID differ by less than either shortfall.
func getIntervalID(sum uint64, shortfall int64) uint64 {
	shift := bits.Len64(uint64(min(shortfall, maxCountedAmount))) - 1
	return (sum>>shift<<1 | 1) << shift
}

func (v *causeVersions) getDeclineVersion(row *reservedRow, code schema.Code, amount int64) uint64 {
	lowest, highest := row.getBounds()
	switch code {
	case schema.OutOfStock, schema.InsufficientFunds:
		return v.base + getIntervalID(v.creditSums[getCounterIndex(row)], amount-highest)
	case schema.LimitExceeded:
		return v.base + getIntervalID(v.debitSums[getCounterIndex(row)], amount-(schema.MaxAmount-lowest))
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
