package decode

import "heathmoor.example/checkoutdb/internal/model/schema"

var (
	refundShape     = shape{[]string{"restock", "amount", "lines"}, 1}
	refundLineShape = shape{[]string{"sku", "quantity"}, 2}
)

// DecodeRefund sets request.Restock and request.Refunded.
func (d *Decoder) DecodeRefund(body []byte, request *schema.Request) error {
	var part schema.RefundedPart
	hasLines := false
	d.start(body)
	d.openObject()
	for o := (object{shape: &refundShape}); d.advanceToMember(&o); {
		switch o.name {
		case "restock":
			request.Restock = d.readBool()
		case "amount":
			part.IsRequested, part.Amount = true, d.readInteger(0)
		case "lines":
			hasLines, part.Lines = true, d.readRefundLines()
		}
	}
	switch request.Refunded = nil; {
	case d.err != nil:
	case hasLines && !part.IsRequested:
		d.fail("has lines but no amount; send amount 0 to return units without money")
	case part.IsRequested && part.Amount == 0 && len(part.Lines) == 0:
		d.fail("has amount 0 and no lines, and so refunds nothing")
	case part.IsRequested:
		d.checkQuantities(part.Lines)
		request.Refunded = &part
	}
	return d.finish()
}

func (d *Decoder) readRefundLines() (lines []schema.Line) {
	d.openArray()
	for i := 0; d.advanceToElement(i, maxLineCount); i++ {
		var line schema.Line
		d.openObject()
		for o := (object{shape: &refundLineShape}); d.advanceToMember(&o); {
			if o.name == "sku" {
				line.SKU = d.readName()
			} else {
				line.Quantity = d.readInteger(1)
			}
		}
		lines = append(lines, line)
	}
	return lines
}
