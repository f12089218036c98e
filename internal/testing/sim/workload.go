package sim

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// markerSKU starts with every bit of its stock set, and each checkout buys another power of two.
	// A read of its stock therefore names the checkouts that it has seen.
	markerSKU      = "marker"
	markerBitCount = 53
	// maxKeyCount bounds the history of one customer, and so the cost of its check.
	maxKeyCount = 250
	// These limits keep the number of concurrent operations on an object within reach of the linearizability search.
	maxPatchCount, maxAbandonedCount = 5, 2
)

// workload generates requests on few rows with little stock and money, so that nearly all of them conflict.
type workload struct {
	*Simulation
	customers [][]byte
	// skus has the initial rows, with the prices of the latest patches.
	skus []schema.Row
	// idleWriterCount and idleReaderCount are the clients without a request in flight.
	idleWriterCount, idleReaderCount int
	// extremePercent is the share of amounts near schema.MaxAmount.
	extremePercent int
	// cardPercent is the share of checkouts that pay by card.
	cardPercent int
	// partialRefundPercent is the share of refunds that name an amount.
	partialRefundPercent int
	// holdPercent is the share of keyed requests that create or end a hold, and salePercent that of SKUs and patches with a sale.
	holdPercent, salePercent int
	// isReadHeavy adds readers, and aims them at the first customer, to expose the order of that customer's commits.
	isReadHeavy bool

	keyed  []*ClientRequest
	orders []knownOrder
	holds  []schema.HoldView
	feeds  []feed // by order group
	// consumers replace feeds in a run with resizes.
	consumers []*consumer

	markerCount, patchCount, abandonedCount, shortHoldCount int
}

type knownOrder struct {
	customer []byte
	id       schema.OrderID
	cart     schema.Cart
}

// feed is the state of one consumer of events.
type feed struct {
	items  [][]byte
	cursor []byte
	isBusy bool
}

func newWorkload(s *Simulation) *workload {
	w := &workload{
		Simulation: s, idleWriterCount: 2 + s.Random.IntN(5), idleReaderCount: 1 + s.Random.IntN(3),
		partialRefundPercent: DrawElement(s.Random, 0, 60, 90),
		holdPercent:          DrawElement(s.Random, 0, 25, 60), salePercent: DrawElement(s.Random, 0, 0, 70),
		cardPercent:    DrawElement(s.Random, 0, 30, 90),
		extremePercent: DrawElement(s.Random, 0, 0, 0, 30), feeds: make([]feed, s.GroupCounts[layout.Order]),
	}
	if s.hasResizes {
		w.consumers = []*consumer{s.newConsumer(schema.GetPartition(0, 1)), s.newConsumer(schema.GetPartition(s.Random.IntN(2), 2))}
	}
	w.isReadHeavy = s.DrawChance(20)
	if w.isReadHeavy {
		w.idleReaderCount += 3
	}
	for count := DrawElement(s.Random, 1, 2, 3, 5); len(w.customers) < count; {
		// Distinct slots let an order ID identify its customer.
		name := fmt.Appendf(nil, "customer-%d", s.Random.IntN(1000))
		if !slices.ContainsFunc(w.customers, func(other []byte) bool { return layout.HashSlot(other) == layout.HashSlot(name) }) {
			w.customers = append(w.customers, name)
		}
	}
	for i := range 1 + s.Random.IntN(4) {
		w.skus = append(w.skus, schema.Row{
			Name: fmt.Appendf(nil, "sku-%d-%d", i, s.Random.IntN(1000)), Quantity: w.drawAmount(DrawElement[int64](s.Random, 3, 10, 30, 200)),
			Price: s.Random.Int64N(3), PurchaseLimit: DrawElement[int64](s.Random, schema.NoPurchaseLimit, schema.NoPurchaseLimit, 2, 5), OnSale: true,
		})
		if sku := &w.skus[i]; w.salePercent > 0 {
			sku.Sale = w.drawSale()
			sku.OnSale = sku.Sale == nil || s.DrawChance(80)
		}
	}
	return w
}

// drawAmount returns an amount from 1 to limit or, in some runs, one near the maximum.
func (w *workload) drawAmount(limit int64) int64 {
	if w.DrawChance(w.extremePercent) {
		return schema.MaxAmount - w.Random.Int64N(limit)
	}
	return 1 + w.Random.Int64N(limit)
}

// drawCustomer and drawSKU prefer the first rows.
func (w *workload) drawCustomer() []byte {
	return w.customers[w.Random.IntN(1+w.Random.IntN(len(w.customers)))]
}

func (w *workload) drawSKU() *schema.Row { return &w.skus[w.Random.IntN(1+w.Random.IntN(len(w.skus)))] }

// createRows leaves some rows absent, for later creations and deposits.
func (w *workload) createRows() {
	w.SendUntilAnswered(w.NewSKUCreation(schema.Row{Name: []byte(markerSKU), Quantity: schema.MaxAmount, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}))
	for _, sku := range w.skus {
		if w.DrawChance(95) {
			w.SendUntilAnswered(w.NewSKUCreation(sku))
		}
	}
	for _, customer := range w.customers {
		if w.DrawChance(85) {
			w.SendUntilAnswered(w.newAccountCreation(customer))
		}
	}
}

func (s *Simulation) NewSKUCreation(row schema.Row) *ClientRequest {
	return s.NewRequest(layout.Inventory, layout.HashSlot(row.Name), schema.Request{Operation: schema.CreateSKUs, Rows: []schema.Row{row}})
}

// newAccountCreation creates the account of first, and some others of the same groups unless a resize could separate them.
func (w *workload) newAccountCreation(first []byte) *ClientRequest {
	body, firstSlot := schema.Request{Operation: schema.CreateAccounts}, layout.HashSlot(first)
	for _, customer := range w.customers {
		slot := layout.HashSlot(customer)
		isInSameGroup := func(kind layout.Kind) bool {
			return w.Layout.FindGroup(kind, slot) == w.Layout.FindGroup(kind, firstSlot)
		}
		if slot == firstSlot || (!w.hasResizes && isInSameGroup(layout.Order) && isInSameGroup(layout.Payment) && w.DrawChance(25)) {
			body.Rows = append(body.Rows, schema.Row{Name: customer, Quantity: w.drawAmount(DrawElement[int64](w.Random, 6, 20, 60, 400))})
		}
	}
	return w.NewRequest(layout.Order, firstSlot, body)
}

// startRound makes each idle client send a few requests, one after the other.
func (w *workload) startRound() {
	for range w.idleWriterCount {
		w.runClient(&w.idleWriterCount, w.startWrite, 50)
	}
	for range w.idleReaderCount {
		if w.isReadHeavy {
			w.runClient(&w.idleReaderCount, w.startCustomerRead, 75)
		} else {
			w.runClient(&w.idleReaderCount, w.startRead, 50)
		}
	}
}

func (w *workload) runClient(idleCount *int, start func(onDone func()), continuePercent int) {
	*idleCount--
	w.Schedule(w.DrawDuration(2*w.GetCommitTime()), func() {
		if w.History.areClientsStopped {
			return
		}
		start(func() {
			*idleCount++
			if w.DrawChance(continuePercent) {
				w.runClient(idleCount, start, continuePercent)
			}
		})
	})
}

// startProbes uses every stream, to show that each one makes progress after the faults.
func (w *workload) startProbes() {
	for _, customer := range w.customers {
		body := schema.Request{Operation: schema.Checkout, Owner: customer, Key: []byte("probe")}
		for _, sku := range w.skus {
			body.Cart.Lines = append(body.Cart.Lines, schema.Line{SKU: sku.Name, Quantity: 1, UnitPrice: sku.Price})
		}
		w.NewOwnedRequest(layout.Order, body)
	}
}

func (w *workload) startWrite(onDone func()) {
	switch percentile := w.Random.IntN(100); {
	case percentile < 3:
		w.sendWrite(w.newAccountCreation(w.drawCustomer()), onDone)
	case percentile < 5:
		w.sendWrite(w.NewSKUCreation(*w.drawSKU()), onDone)
	case percentile < 11 && w.patchCount < maxPatchCount:
		w.patchCount++
		w.sendOnce(w.newPatch(), onDone)
	case len(w.keyed) >= maxKeyCount || (percentile < 17 && len(w.keyed) > 0):
		w.sendWrite(w.newVariant(DrawElement(w.Random, w.keyed...)), onDone)
	default:
		r := w.addKeyedRequest(w.drawKeyedBody())
		w.sendWrite(r, onDone)
		if w.DrawChance(25) {
			w.Schedule(w.DrawDuration(w.GetCommitTime()), func() {
				if !w.History.areClientsStopped {
					w.sendToRandomNode(w.newVariant(r))
				}
			})
		}
	}
}

func (w *workload) sendWrite(r *ClientRequest, onDone func()) {
	if w.abandonedCount < maxAbandonedCount && w.DrawChance(5) {
		w.abandonedCount++
		w.sendOnce(r, onDone)
		return
	}
	r.OnAnswer = func(c *Call) {
		if (c.Operation == schema.Checkout || c.Operation == schema.Hold) && c.Response.Code == schema.OK {
			switch record := MustDecode(schema.DecodeRecord(c.Response.Body)); {
			case record.Code != schema.OK:
			case c.Operation == schema.Hold && !c.Response.IsReplayed:
				w.observeHold(&record, &c.Request)
			case c.Operation == schema.Checkout:
				w.orders = append(w.orders, knownOrder{c.Owner, record.GetOrderID(), c.Cart})
			}
		}
		onDone()
	}
	w.SendUntilAnswered(r)
}

// sendOnce continues after the answer or after ClientTimeout.
func (w *workload) sendOnce(r *ClientRequest, onDone func()) {
	isDone := false
	finish := func() {
		if !isDone {
			isDone, r.LastCallTime = true, 0
			onDone()
		}
	}
	r.OnAnswer = func(*Call) { finish() }
	w.sendToRandomNode(r)
	w.Schedule(ClientTimeout, finish)
}

func (w *workload) newKeyedBody() schema.Request {
	return schema.Request{Owner: w.drawCustomer(), Key: fmt.Appendf(nil, "key-%d", len(w.keyed))}
}

func (w *workload) addKeyedRequest(body schema.Request) *ClientRequest {
	w.keyed = append(w.keyed, w.NewOwnedRequest(layout.Order, body))
	return w.keyed[len(w.keyed)-1]
}

func (w *workload) drawKeyedBody() schema.Request {
	body := w.newKeyedBody()
	switch percentile := w.Random.IntN(100); {
	case w.DrawChance(w.holdPercent):
		w.drawHoldRequest(&body)
	case percentile < 12:
		body.Operation, body.Amount = schema.Deposit, w.drawAmount(10)
	case percentile < 19:
		body.Operation, body.Amount = schema.Withdrawal, w.drawAmount(10)
	case percentile < 30:
		body.Operation, body.Owner, body.Amount = schema.Adjustment, w.drawSKU().Name, w.drawAmount(5)*DrawElement[int64](w.Random, 1, 1, -1)
	case percentile < 45 && len(w.orders) > 0:
		order := w.orders[max(0, len(w.orders)-1-w.Random.IntN(3))]
		body.Operation, body.Owner, body.Order, body.Restock = schema.Refund, order.customer, order.id, w.DrawChance(70)
		if w.DrawChance(w.partialRefundPercent) {
			body.Refunded = drawRefundedPart(w.Random, &order.cart)
		}
	default:
		body.Operation, body.Cart = schema.Checkout, w.drawCart(body.Owner)
		w.drawPayment(&body)
	}
	return body
}

// drawPayment lets consecutive keys share an authorization, so that they compete for it.
func (w *workload) drawPayment(checkout *schema.Request) {
	if w.DrawChance(w.cardPercent) {
		checkout.Cart.Payment = schema.Payment{Authorization: fmt.Appendf(nil, "card-%d", len(w.keyed)/4), Amount: checkout.Cart.GetTotal()}
	}
}

// drawCart can repeat a SKU and can have a wrong price. Its sums stay within the limits that the API enforces.
func (w *workload) drawCart(customer []byte) schema.Cart {
	if sku := w.drawSKU(); w.getPrice(sku, customer) <= 1 && w.DrawChance(w.extremePercent) {
		return schema.Cart{Lines: []schema.Line{{SKU: sku.Name, Quantity: w.drawAmount(5), UnitPrice: w.getPrice(sku, customer)}}}
	}
	cart := schema.Cart{Tax: w.Random.Int64N(2)}
	for range DrawElement(w.Random, 1, 1, 2, 3) {
		sku := w.drawSKU()
		line := schema.Line{SKU: sku.Name, Quantity: DrawElement[int64](w.Random, 1, 1, 2), UnitPrice: w.getPrice(sku, customer)}
		if w.DrawChance(3) {
			line.UnitPrice++
		}
		cart.Lines = append(cart.Lines, line)
	}
	if w.markerCount < markerBitCount && w.DrawChance(50) {
		cart.Lines = append(cart.Lines, schema.Line{SKU: []byte(markerSKU), Quantity: 1 << w.markerCount})
		w.markerCount++
	}
	return cart
}

// newVariant uses the key of original again: for a duplicate, a cancel or another body.
func (w *workload) newVariant(original *ClientRequest) *ClientRequest {
	body := original.Request
	switch percentile := w.Random.IntN(100); {
	case body.Operation == schema.ReleaseHold:
		return w.NewOwnedRequest(layout.Order, body)
	case percentile < 55:
		body.Cart.Lines = slices.Clone(body.Cart.Lines)
		slices.Reverse(body.Cart.Lines)
	case body.Operation == schema.Adjustment:
		body.Amount = 7
	case percentile < 80:
		body = schema.Request{Operation: schema.Cancel, Owner: body.Owner, Key: body.Key}
	case percentile < 90:
		body = schema.Request{Operation: schema.Deposit, Owner: body.Owner, Key: body.Key, Amount: 7}
	default:
		body = schema.Request{Operation: schema.Checkout, Owner: body.Owner, Key: body.Key, Cart: w.drawCart(body.Owner)}
	}
	return w.NewOwnedRequest(layout.Order, body)
}

func (w *workload) newPatch() *ClientRequest {
	sku := w.drawSKU()
	patch := schema.Patch{
		HasPrice: w.DrawChance(50), Price: w.Random.Int64N(3), HasOnSale: w.DrawChance(50), OnSale: w.DrawChance(70),
		HasPurchaseLimit: w.DrawChance(50), PurchaseLimit: DrawElement[int64](w.Random, schema.NoPurchaseLimit, 1, 3, 6),
	}
	if patch.HasPrice {
		sku.Price = patch.Price
	}
	if patch.HasSale = w.DrawChance(w.salePercent); patch.HasSale {
		patch.Sale = w.drawSale()
		sku.Sale = patch.Sale
	}
	return w.NewOwnedRequest(layout.Inventory, schema.Request{Operation: schema.PatchSKU, Owner: sku.Name, Patch: patch})
}
