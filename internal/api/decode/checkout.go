package decode

import (
	"bytes"
	"math/bits"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/ascii"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	maxLineCount    = 100
	maxMetadataSize = 2 << 10
)

var (
	checkoutShape  = shape{[]string{"lines", "tax", "shipping", "discount", "metadata", "payment", "hold_id"}, 1}
	batchItemShape = shape{append([]string{"customer_id", "idempotency_key"}, checkoutShape.names...), 3}
	lineShape      = shape{[]string{"sku", "quantity", "unit_price"}, 3}
	paymentShape   = shape{[]string{"authorization", "amount"}, 2}
	batchShape     = shape{[]string{"checkouts"}, 1}
)

// DecodeCheckout sets request.Cart, reusing the capacity of its slices.
func (d *Decoder) DecodeCheckout(body []byte, request *schema.Request) error {
	d.start(body)
	d.readCheckout(&checkoutShape, request)
	return d.finish()
}

// DecodeBatch decodes each item into the Owner, Key and Cart of request, and then calls visit with the item's error.
// It returns an error, possibly after some calls, if the body as a whole is invalid.
func (d *Decoder) DecodeBatch(body []byte, request *schema.Request, visit func(itemErr error)) error {
	d.start(body)
	d.openObject()
	for o := (object{shape: &batchShape}); d.advanceToMember(&o); {
		d.openArray()
		for i := 0; d.advanceToElement(i, schema.MaxBatchSize); i++ {
			start, depth := d.offset, d.depth
			d.readCheckout(&batchItemShape, request)
			itemErr := d.err
			if itemErr != nil {
				_, end, err := scanValue(body, start)
				d.offset, d.depth, d.err = end, depth, nil
				if err != nil {
					d.offset = start
					d.fail("is not valid JSON, starting at byte %d: %s", start, Quote(body[start:]))
					continue
				}
			}
			visit(itemErr)
		}
	}
	return d.finish()
}

func (d *Decoder) readCheckout(members *shape, request *schema.Request) {
	cart := &request.Cart
	*cart = schema.Cart{Lines: cart.Lines[:0], Metadata: cart.Metadata[:0]}
	d.openObject()
	for o := (object{shape: members}); d.advanceToMember(&o); {
		switch o.name {
		case "customer_id":
			request.Owner = d.readName()
		case "idempotency_key":
			request.Key = d.readChecked(CheckKey)
		case "lines":
			d.readLines(cart)
		case "tax":
			cart.Tax = d.readInteger(0)
		case "shipping":
			cart.Shipping = d.readInteger(0)
		case "discount":
			cart.Discount = d.readInteger(0)
		case "metadata":
			d.readMetadata(cart)
		case "payment":
			d.readPayment(&cart.Payment)
		case "hold_id":
			cart.Hold = &schema.HoldReference{Text: d.readChecked(CheckKey)}
		}
	}
	if d.err == nil {
		d.checkTotal(cart)
		d.checkQuantities(cart.Lines)
	}
}

func (d *Decoder) readPayment(payment *schema.Payment) {
	d.openObject()
	for o := (object{shape: &paymentShape}); d.advanceToMember(&o); {
		switch o.name {
		case "authorization":
			payment.Authorization = d.readChecked(CheckKey)
		case "amount":
			payment.Amount = d.readInteger(0)
		}
	}
}

func (d *Decoder) readLines(cart *schema.Cart) {
	d.openArray()
	for i := 0; d.advanceToElement(i, maxLineCount); i++ {
		cart.Lines = append(cart.Lines, schema.Line{})
		if line := &cart.Lines[i]; !d.readCompactLine(line) {
			d.readLine(line)
		}
	}
	if len(cart.Lines) == 0 {
		d.fail("must have 1 to %d elements, got 0", maxLineCount)
	}
}

func (d *Decoder) readLine(line *schema.Line) {
	d.openObject()
	for o := (object{shape: &lineShape}); d.advanceToMember(&o); {
		switch o.name {
		case "sku":
			line.SKU = d.readName()
		case "quantity":
			line.Quantity = d.readInteger(1)
		case "unit_price":
			line.UnitPrice = d.readInteger(0)
		}
	}
}

// readCompactLine is readLine for a valid line in the documented order, without whitespace or escapes, as JSON libraries write it.
// It consumes nothing of any other input.
func (d *Decoder) readCompactLine(line *schema.Line) bool {
	const skuPrefix, quantityPrefix, pricePrefix = `{"sku":"`, `","quantity":`, `,"unit_price":`
	rest := d.data[d.offset:]
	if len(rest) < len(skuPrefix) || string(rest[:len(skuPrefix)]) != skuPrefix {
		return false
	}
	rest = rest[len(skuPrefix):]
	size := ascii.CountUnescaped(rest)
	sku := rest[:size:size]
	if rest = rest[size:]; len(rest) < len(quantityPrefix) || string(rest[:len(quantityPrefix)]) != quantityPrefix || CheckName(sku) != nil {
		return false
	}
	quantity, rest := cutDigits(rest[len(quantityPrefix):])
	if quantity < 1 || len(rest) < len(pricePrefix) || string(rest[:len(pricePrefix)]) != pricePrefix {
		return false
	}
	price, rest := cutDigits(rest[len(pricePrefix):])
	if price < 0 || len(rest) == 0 || rest[0] != '}' {
		return false
	}
	line.SKU, line.Quantity, line.UnitPrice, d.offset = sku, quantity, price, len(d.data)-len(rest)+1
	return true
}

func (d *Decoder) readMetadata(cart *schema.Cart) {
	if d.consumeLiteral("null") {
		return
	}
	d.openObject()
	size := 0
	for d.advance(len(cart.Metadata) == 0, '}') {
		entry := schema.MetadataEntry{Name: d.readMemberName()}
		if d.peek() != '"' {
			d.failValue("a string at " + Quote(entry.Name))
		}
		entry.Value = d.readString()
		// An empty entry counts as one byte, which bounds the entry count.
		size += max(len(entry.Name)+len(entry.Value), 1)
		if size > maxMetadataSize {
			d.fail("must have at most %d bytes of names and values, got %d up to %s", maxMetadataSize, size, Quote(entry.Name))
		}
		cart.Metadata = append(cart.Metadata, entry)
		d.pushPath("", 0) // The next call of advance removes it.
	}
	slices.SortFunc(cart.Metadata, func(a, b schema.MetadataEntry) int { return bytes.Compare(a.Name, b.Name) })
	for i := 1; i < len(cart.Metadata) && d.err == nil; i++ {
		if name := cart.Metadata[i].Name; bytes.Equal(name, cart.Metadata[i-1].Name) {
			d.fail("has the name %s twice", Quote(name))
		}
	}
}

func (d *Decoder) checkTotal(cart *schema.Cart) {
	// No addition overflows: there are at most 102 terms, each below 2^53.
	sum := cart.Tax + cart.Shipping
	for i, line := range cart.Lines {
		high, product := bits.Mul64(uint64(line.Quantity), uint64(line.UnitPrice))
		if high != 0 || product > schema.MaxAmount {
			d.fail("has lines[%d] with quantity %d and unit_price %d, whose product exceeds %d", i, line.Quantity, line.UnitPrice, int64(schema.MaxAmount))
			return
		}
		sum += int64(product)
	}
	switch {
	case sum > schema.MaxAmount:
		d.fail("has lines + tax + shipping = %d, which exceeds %d", sum, int64(schema.MaxAmount))
	case sum < cart.Discount:
		d.fail("has a negative total: discount %d exceeds lines + tax + shipping = %d", cart.Discount, sum)
	case cart.Payment.IsCard() && cart.Payment.Amount < sum-cart.Discount:
		d.fail("has payment.amount %d, which is less than the total %d", cart.Payment.Amount, sum-cart.Discount)
	}
}

func (d *Decoder) checkQuantities(lines []schema.Line) {
	var sum int64
	for _, line := range lines {
		sum += line.Quantity
	}
	if sum <= schema.MaxAmount {
		return
	}
	quantities := map[string]int64{}
	for _, line := range lines {
		quantities[string(line.SKU)] += line.Quantity
		if quantities[string(line.SKU)] > schema.MaxAmount {
			d.fail("has a summed quantity above %d for sku %s", int64(schema.MaxAmount), Quote(line.SKU))
			return
		}
	}
}
