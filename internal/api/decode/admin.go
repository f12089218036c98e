package decode

import "heathmoor.example/checkoutdb/internal/model/schema"

// MaxRowCount is the most rows or names in one body.
const MaxRowCount = 10_000

var (
	amountShape   = shape{[]string{"amount"}, 1}
	deltaShape    = shape{[]string{"delta"}, 1}
	patchShape    = shape{[]string{"price", "purchase_limit", "on_sale", "sale"}, 0}
	skusShape     = shape{[]string{"skus"}, 1}
	skuShape      = shape{[]string{"sku", "price", "stock", "purchase_limit", "on_sale", "sale"}, 3}
	accountsShape = shape{[]string{"accounts"}, 1}
	accountShape  = shape{[]string{"customer_id", "balance"}, 2}
	namesShape    = shape{[]string{"names"}, 1}
)

// DecodeAmount sets request.Amount from the body of a deposit or a withdrawal.
func (d *Decoder) DecodeAmount(body []byte, request *schema.Request) error {
	d.start(body)
	d.openObject()
	for o := (object{shape: &amountShape}); d.advanceToMember(&o); {
		request.Amount = d.readInteger(1)
	}
	return d.finish()
}

// DecodeAdjustment sets request.Amount from the body of a stock adjustment.
func (d *Decoder) DecodeAdjustment(body []byte, request *schema.Request) error {
	d.start(body)
	d.openObject()
	for o := (object{shape: &deltaShape}); d.advanceToMember(&o); {
		request.Amount = d.readInteger(-schema.MaxAmount)
		if request.Amount == 0 {
			d.fail("must not be 0")
		}
	}
	return d.finish()
}

// DecodePatch sets request.Patch.
func (d *Decoder) DecodePatch(body []byte, request *schema.Request) error {
	patch := &request.Patch
	*patch = schema.Patch{}
	d.start(body)
	d.openObject()
	for o := (object{shape: &patchShape}); d.advanceToMember(&o); {
		switch o.name {
		case "price":
			patch.HasPrice, patch.Price = true, d.readInteger(0)
		case "purchase_limit":
			patch.HasPurchaseLimit, patch.PurchaseLimit = true, d.readPurchaseLimit()
		case "on_sale":
			patch.HasOnSale, patch.OnSale = true, d.readBool()
		case "sale":
			patch.HasSale, patch.Sale = true, d.readSale()
		}
	}
	return d.finish()
}

// DecodeSKUs returns the rows of POST /v1/skus. Names can repeat.
func (d *Decoder) DecodeSKUs(body []byte) ([]schema.Row, error) {
	return d.decodeRows(body, &skusShape, &skuShape, schema.Row{PurchaseLimit: schema.NoPurchaseLimit, OnSale: true})
}

// DecodeAccounts returns the rows of POST /v1/accounts. Names can repeat.
func (d *Decoder) DecodeAccounts(body []byte) ([]schema.Row, error) {
	return d.decodeRows(body, &accountsShape, &accountShape, schema.Row{})
}

// DecodeNames returns the SKUs or customer IDs of a lookup. They can repeat.
func (d *Decoder) DecodeNames(body []byte, maxCount int) (names [][]byte, err error) {
	d.start(body)
	d.openObject()
	for o := (object{shape: &namesShape}); d.advanceToMember(&o); {
		d.openArray()
		for i := 0; d.advanceToElement(i, maxCount); i++ {
			names = append(names, d.readName())
		}
	}
	return names, d.finish()
}

func (d *Decoder) decodeRows(body []byte, bodyShape, rowShape *shape, defaults schema.Row) ([]schema.Row, error) {
	var rows []schema.Row
	d.start(body)
	d.openObject()
	for o := (object{shape: bodyShape}); d.advanceToMember(&o); {
		d.openArray()
		for i := 0; d.advanceToElement(i, MaxRowCount); i++ {
			rows = append(rows, d.readRow(rowShape, defaults))
		}
	}
	return rows, d.finish()
}

func (d *Decoder) readRow(members *shape, row schema.Row) schema.Row {
	d.openObject()
	for o := (object{shape: members}); d.advanceToMember(&o); {
		switch o.name {
		case "sku", "customer_id":
			row.Name = d.readName()
		case "stock", "balance":
			row.Quantity = d.readInteger(0)
		case "price":
			row.Price = d.readInteger(0)
		case "purchase_limit":
			row.PurchaseLimit = d.readPurchaseLimit()
		case "on_sale":
			row.OnSale = d.readBool()
		case "sale":
			row.Sale = d.readSale()
		}
	}
	return row
}

func (d *Decoder) readPurchaseLimit() int64 {
	if d.consumeLiteral("null") {
		return schema.NoPurchaseLimit
	}
	return d.readInteger(0)
}
