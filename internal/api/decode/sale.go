package decode

import (
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

var saleShape = shape{[]string{"price", "starts_at", "ends_at", "purchase_limit"}, 3}

// ParseTime returns the Unix milliseconds of an RFC 3339 time. It rounds up, which keeps the result of every comparison
// with a stored timestamp, whether the time is an inclusive lower bound or an exclusive upper one.
func ParseTime(text string) (milliseconds int64, err error) {
	parsed, err := time.Parse(time.RFC3339, strings.ToUpper(text))
	return parsed.Add(time.Millisecond - 1).UnixMilli(), err
}

// readSale returns nil for null.
func (d *Decoder) readSale() *schema.Sale {
	if d.consumeLiteral("null") {
		return nil
	}
	sale := &schema.Sale{PurchaseLimit: schema.NoPurchaseLimit}
	var startText, endText []byte
	d.openObject()
	for o := (object{shape: &saleShape}); d.advanceToMember(&o); {
		switch o.name {
		case "price":
			sale.Price = d.readInteger(0)
		case "starts_at":
			sale.StartsAt, startText = d.readTime()
		case "ends_at":
			sale.EndsAt, endText = d.readTime()
		case "purchase_limit":
			sale.PurchaseLimit = d.readPurchaseLimit()
		}
	}
	if sale.StartsAt >= sale.EndsAt {
		d.fail("must have starts_at before ends_at, got %s and %s", Quote(startText), Quote(endText))
	}
	return sale
}

func (d *Decoder) readTime() (milliseconds int64, text []byte) {
	text = d.readString()
	milliseconds, err := ParseTime(string(text))
	if err != nil || milliseconds < 0 || milliseconds > schema.MaxTime {
		d.fail("must be an RFC 3339 time from 1970 to 9999, such as 2027-02-01T09:00:00Z, got %s", Quote(text))
	}
	return milliseconds, text
}
