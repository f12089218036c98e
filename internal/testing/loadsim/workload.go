package loadsim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"heathmoor.example/checkoutdb/internal/core/gateway"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

type operationKind uint8

const (
	checkout operationKind = iota
	duplicate
	read
	creation
	feedPage
	largeBatch
	greedyCheckout
	// largeWrite is a single checkout, hold, refund or release of many lines.
	largeWrite
	kindCount
)

func (k operationKind) isStandard() bool { return k <= read }

const (
	unitPrice, initialQuantity = 1999, 1 << 40
	soldOutQuantity            = initialQuantity + 1
	hotSKUIndex                = 0
	greedyCustomerIndex        = 0
	creationSize               = 1000
	// The HTTP layer submits the largest batches in parts of this size, one at a time.
	maxBatchSize, maxLineCount = 250, 100
)

func formatCustomer(index int) []byte { return fmt.Appendf(nil, "customer-%08d", index) }
func formatSKU(index int) []byte      { return fmt.Appendf(nil, "sku-%06d", index) }

// GetHotSKUGroup returns the inventory group of the SKU that is in a fifth of all carts.
func (c *Cluster) GetHotSKUGroup() layout.GroupID {
	return c.findGroup(layout.Inventory, formatSKU(hotSKUIndex))
}

func (c *Cluster) findGroup(kind layout.Kind, name []byte) layout.GroupID {
	return c.Layout.FindGroup(kind, layout.HashSlot(name))
}

func (c *Cluster) createRows() {
	// The accounts of one request must share their order group and their payment group.
	rowsByGroups := map[int][]schema.Row{}
	for i := range c.AccountCount {
		name := formatCustomer(i)
		key := int(c.findGroup(layout.Payment, name))<<16 | int(c.findGroup(layout.Order, name))
		rowsByGroups[key] = append(rowsByGroups[key], schema.Row{Name: name, Quantity: cmp.Or(c.Balance, initialQuantity)})
	}
	for i := range c.SKUCount {
		row := schema.Row{Name: formatSKU(i), Quantity: initialQuantity, Price: unitPrice, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}
		key := int(c.findGroup(layout.Inventory, row.Name))
		rowsByGroups[key] = append(rowsByGroups[key], row)
	}
	g := c.generators[0]
	for _, key := range slices.Sorted(maps.Keys(rowsByGroups)) {
		group := layout.GroupID(key)
		for rows := range slices.Chunk(rowsByGroups[key], creationSize) {
			request := schema.Request{Operation: schema.CreateAccounts, Rows: rows}
			if c.Layout.Groups[group].Kind == layout.Inventory {
				request.Operation = schema.CreateSKUs
			}
			g.startOperation(creation, c.now, gateway.Call{Group: group, Request: request.Append(nil)})
		}
	}
	for g.activeCounts[creation] > 0 {
		if c.Run(100*time.Millisecond).End > time.Minute {
			panic(fmt.Sprintf("loadsim: %d creations are unanswered after a minute", g.activeCounts[creation]))
		}
	}
}

func (g *generator) newCall(kind layout.Kind, request schema.Request) gateway.Call {
	return gateway.Call{Group: g.cluster.findGroup(kind, request.Owner), Request: request.Append(make([]byte, 0, 112))}
}

func (g *generator) drawCustomer() []byte {
	index := g.random.IntN(g.cluster.AccountCount)
	if index == greedyCustomerIndex && g.load.GreedyCustomerRate > 0 {
		index++
	}
	return formatCustomer(index)
}

func (g *generator) drawSKU(mayBeHot bool) []byte {
	if mayBeHot && g.random.IntN(5) == 0 {
		return formatSKU(hotSKUIndex)
	}
	return formatSKU(1 + int(g.skuRanks.Uint64()))
}

func (g *generator) newCheckout(customer []byte, lineCount int) gateway.Call {
	g.checkoutCount++
	request := schema.Request{Operation: schema.Checkout, Owner: customer, Key: fmt.Appendf(nil, "%08x-%016x", g.index, g.checkoutCount)}
	for i := range lineCount {
		request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: g.drawSKU(i == 0), Quantity: 1, UnitPrice: unitPrice})
	}
	if g.load.SoldOutPercent > 0 && g.random.IntN(100) < g.load.SoldOutPercent {
		request.Cart.Lines[0] = schema.Line{SKU: formatSKU(hotSKUIndex), Quantity: soldOutQuantity, UnitPrice: unitPrice}
	}
	return g.newCall(layout.Order, request)
}

func (g *generator) newRead() gateway.Call {
	readKindCount := 2
	if g.load.IsBench && g.lastCheckout != nil {
		readKindCount = 5 // SKU; account and charge; order and outcome
	}
	kindIndex := g.random.IntN(readKindCount)
	if kindIndex >= 3 {
		var last schema.Request
		if err := last.Decode(g.lastCheckout); err != nil {
			panic(err)
		}
		return g.newCall(layout.Order, schema.Request{Operation: schema.GetOutcome, Owner: last.Owner, Key: last.Key})
	}
	if kindIndex == 0 {
		return g.newCall(layout.Inventory, schema.Request{Operation: schema.GetRow, Owner: g.drawSKU(true)})
	}
	return g.newCall(layout.Payment, schema.Request{Operation: schema.GetRow, Owner: g.drawCustomer()})
}

func (g *generator) startArrivals() {
	lineCounts := [10]int{1, 1, 1, 1, 1, 1, 1, 2, 2, 3}
	for g.load.Rate > 0 && g.nextArrival <= g.now {
		call := g.newCheckout(g.drawCustomer(), lineCounts[g.random.IntN(len(lineCounts))])
		g.startOperation(checkout, g.nextArrival, call)
		if g.random.IntN(100) == 0 {
			g.startOperation(duplicate, g.nextArrival, call)
		}
		if g.random.IntN(10) == 0 {
			g.startOperation(read, g.nextArrival, g.newRead())
		}
		g.nextArrival += time.Duration(g.random.ExpFloat64() / g.load.Rate * float64(time.Second))
	}
	for range int(g.load.GreedyCustomerRate * tickInterval.Seconds()) {
		g.startOperation(greedyCheckout, g.now, g.newCheckout(formatCustomer(greedyCustomerIndex), 1))
	}
	for g.activeCounts[feedPage] < g.load.FeedConsumerCount {
		request := schema.Request{Operation: schema.ListEvents, Limit: schema.MaxPageSize}
		g.startOperation(feedPage, g.now, gateway.Call{Group: g.cluster.findGroup(layout.Order, g.drawCustomer()), Request: request.Append(nil)})
	}
	for g.activeCounts[largeBatch] < g.load.BatchClientCount {
		calls := make([]gateway.Call, maxBatchSize)
		for i := range calls {
			calls[i] = g.newCheckout(g.drawCustomer(), maxLineCount)
		}
		g.startOperation(largeBatch, g.now, calls...)
	}
}

func isSoldOut(encoded []byte) bool {
	var request schema.Request
	return request.Decode(encoded) == nil && request.Cart.Lines[0].Quantity == soldOutQuantity
}

// checkResponse relies on unlimited stock and balances: every checkout must commit, unless it has the soldOutQuantity.
func checkResponse(call gateway.Call) {
	isCorrect := call.Response.Code == schema.OK
	if isCorrect && schema.PeekOperation(call.Request) == schema.Checkout {
		record, err := schema.DecodeRecord(call.Response.Body)
		expectedCode := schema.OK
		if isSoldOut(call.Request) {
			expectedCode = schema.OutOfStock
		}
		isCorrect = err == nil && record.Code == expectedCode && bytes.Equal(record.Request, call.Request)
	}
	if !isCorrect {
		panic(fmt.Sprintf("loadsim: the request %q has the wrong response %+v", call.Request, call.Response))
	}
}
