package decode

import "heathmoor.example/checkoutdb/internal/model/schema"

var holdShape = shape{[]string{"lines", "ttl_seconds"}, 2}

// DecodeHold sets request.Cart and request.Amount. The lines have the limits of a checkout, which must be able to buy them.
func (d *Decoder) DecodeHold(body []byte, request *schema.Request) error {
	cart := &request.Cart
	*cart = schema.Cart{Lines: cart.Lines[:0], Metadata: cart.Metadata[:0]}
	d.start(body)
	d.openObject()
	for o := (object{shape: &holdShape}); d.advanceToMember(&o); {
		if o.name == "lines" {
			d.readLines(cart)
		} else {
			request.Amount = d.readBoundedInteger(1, schema.MaxHoldSeconds)
		}
	}
	if d.err == nil {
		d.checkTotal(cart)
		d.checkQuantities(cart.Lines)
	}
	return d.finish()
}
