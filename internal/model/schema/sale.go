package schema

import (
	"math"

	"heathmoor.example/checkoutdb/internal/base/codec"
)

// MaxTime is the last millisecond of the year 9999, after which RFC 3339 has no time.
const MaxTime = 253_402_300_799_999

// Interval has the times from StartsAt to before EndsAt, in milliseconds since the Unix epoch.
type Interval struct{ StartsAt, EndsAt int64 }

// AllTime is the Interval of a SKU's own purchase limit.
var AllTime = Interval{math.MinInt64, math.MaxInt64}

// Contains reports whether createdAt is in i.
func (i Interval) Contains(createdAt int64) bool {
	return i.StartsAt <= createdAt && createdAt < i.EndsAt
}

// Sale replaces a SKU's price and OnSale for the checkouts and holds whose CreatedAt is in its Interval. It is never
// modified, so copies of a Row share it.
type Sale struct {
	Interval
	// PurchaseLimit counts only the units from the Interval. It can be NoPurchaseLimit.
	Price, PurchaseLimit int64
}

// AppliesAt is false for a nil Sale.
func (s *Sale) AppliesAt(createdAt int64) bool { return s != nil && s.Contains(createdAt) }

// NarrowPeriod returns the times around createdAt, in period, during which s neither starts nor ends. A zero period has all times.
func (s *Sale) NarrowPeriod(period Interval, createdAt int64) Interval {
	if period == (Interval{}) {
		period.EndsAt = MaxTime + 1
	}
	for _, boundary := range [...]int64{s.StartsAt, s.EndsAt} {
		if boundary <= createdAt {
			period.StartsAt = max(period.StartsAt, boundary)
		} else {
			period.EndsAt = min(period.EndsAt, boundary)
		}
	}
	return period
}

// Equal accepts nil for either Sale.
func (s *Sale) Equal(other *Sale) bool { return s == other || s != nil && other != nil && *s == *other }

// saleFlag shares a byte with a bool, so that an encoding without a Sale is that of earlier releases.
const saleFlag = 2

func appendBoolAndSale(buffer []byte, value bool, sale *Sale) []byte {
	if buffer = codec.AppendBool(buffer, value); sale == nil {
		return buffer
	}
	buffer[len(buffer)-1] |= saleFlag
	buffer = codec.AppendInt(codec.AppendInt(buffer, sale.StartsAt), sale.EndsAt)
	return codec.AppendInt(codec.AppendInt(buffer, sale.Price), sale.PurchaseLimit)
}

func readBoolAndSale(reader *codec.Reader) (value bool, sale *Sale) {
	flags := reader.ReadUint8()
	if flags&saleFlag != 0 {
		sale = &Sale{Interval{reader.ReadInt(), reader.ReadInt()}, reader.ReadInt(), reader.ReadInt()}
	}
	return flags&^saleFlag != 0, sale
}

// GetPurchaseTime returns the time by which a sale judges a committed checkout or hold. That of a hold's order is the hold's.
func (r *Record) GetPurchaseTime() int64 {
	if hold, hasHold := PeekHold(r.Request); hasHold {
		return hold.CreatedAt
	}
	return r.CreatedAt
}
