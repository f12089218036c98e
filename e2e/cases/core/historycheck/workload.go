package main

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// generation is a set of hot customers and SKUs. Replacing it keeps each object's history short, and makes creations race with requests.
type generation struct {
	customers, skus []string
	// fullSKU and fullCustomer start near maxAmount. plentifulSKU serves the bursts of holds.
	fullSKU, fullCustomer, plentifulSKU string

	mutex         sync.Mutex
	attributes    map[string]Attributes
	orders, holds []*Row
	writes        []Operation
}

type workload struct {
	*recorder
	options     *options
	mutex       sync.Mutex
	generations []*generation
	keyCount    atomic.Int64
	isStopped   atomic.Bool
	background  sync.WaitGroup
}

func runConcurrently(group *sync.WaitGroup, function func()) {
	group.Add(1)
	go func() {
		defer group.Done()
		function()
	}()
}

// generateKey includes characters that need escapes in a path, in JSON and in a quoted header.
func (w *workload) generateKey() string {
	number := w.keyCount.Add(1)
	return fmt.Sprint("k", number, []string{"", "", "", `/a "b\\%41?#`, strings.Repeat("y", 240)}[number%5])
}

func newPointer[T any](value T) *T { return &value }

func drawLimit(random *rand.Rand, probability float64) *int64 {
	if random.Float64() >= probability {
		return nil
	}
	return newPointer(1 + random.Int64N(pickItem(random, []int64{4, 12, 40})))
}

func (w *workload) drawSale(random *rand.Rand) *Sale {
	if !w.options.hasSales {
		return nil
	}
	start := readClock() + pickItem(random, []int64{0, random.Int64N(1200) - 300, random.Int64N(1200) - 300})*1000
	return &Sale{Price: 50 + random.Int64N(3), StartsAt: formatTime(start), EndsAt: formatTime(start + (1+random.Int64N(1500))*1000), PurchaseLimit: drawLimit(random, 0.6)}
}

func (w *workload) addGeneration(random *rand.Rand) {
	prefix := fmt.Sprint("g", len(w.generations), pickItem(random, []string{"", "", "/é %2F?", strings.Repeat("x", 110)}))
	g := &generation{attributes: map[string]Attributes{}, fullSKU: prefix + "-full", fullCustomer: prefix + "-rich", plentifulSKU: prefix + "-plentiful"}
	skus := []NewSKU{{g.fullSKU, maxAmount - 3, Attributes{Price: 100, OnSale: true}}, {g.plentifulSKU, 100_000, Attributes{Price: 100, OnSale: true}}}
	accounts := []NewAccount{{g.fullCustomer, maxAmount - 300}}
	for i := range 1 + random.IntN(5) {
		sku := NewSKU{fmt.Sprintf("%s-s%d", prefix, i), random.Int64N(pickItem(random, []int64{10, 60, 2000})),
			Attributes{Price: 100, OnSale: random.IntN(8) > 0, PurchaseLimit: drawLimit(random, 0.4)}}
		if w.options.isSellOut {
			sku.Stock, sku.OnSale = 3+random.Int64N(25), true
		}
		if random.IntN(2) == 0 {
			sku.Sale = w.drawSale(random)
		}
		g.skus, skus = append(g.skus, sku.SKU), append(skus, sku)
	}
	customerCount := 1 + random.IntN(pickItem(random, []int{3, 8, 20}))
	if w.options.isSellOut {
		customerCount += 15
	}
	for i := range customerCount {
		g.customers = append(g.customers, fmt.Sprintf("%s-c%d", prefix, i))
		if random.IntN(5) > 0 {
			accounts = append(accounts, NewAccount{g.customers[i], random.Int64N(pickItem(random, []int64{1000, 5000, 100_000}))})
		}
	}
	for _, sku := range skus {
		g.attributes[sku.SKU] = sku.Attributes
	}
	w.mutex.Lock()
	w.generations = append(w.generations, g)
	w.mutex.Unlock()
	time.Sleep(time.Duration(random.IntN(20)) * time.Millisecond)
	var group sync.WaitGroup
	for range 1 + random.IntN(2) {
		runConcurrently(&group, func() {
			w.sendUntilAnswered(Operation{Kind: "create_skus", Path: "/v1/skus", Request: &Request{SKUs: skus}}, time.Second)
		})
		runConcurrently(&group, func() {
			w.sendUntilAnswered(Operation{Kind: "create_accounts", Path: "/v1/accounts", Request: &Request{Accounts: accounts}}, time.Second)
		})
	}
	group.Wait()
}

// worker is one closed-loop client. Only its own goroutine may use random.
type worker struct {
	*workload
	random *rand.Rand
	g      *generation
}

func (w *worker) hasChance(probability float64) bool { return w.random.Float64() < probability }

func (w *worker) drawTimeout() time.Duration {
	if w.hasChance(0.12) {
		return time.Duration(200+w.random.IntN(pickItem(w.random, []int{5000, 40_000}))) * time.Microsecond
	}
	return time.Duration(pickItem(w.random, []int{200, 500, 500, 1500, 6000})) * time.Millisecond
}

func (w *worker) drawDelay() time.Duration {
	return time.Duration(w.random.IntN(pickItem(w.random, []int{300, 4000, 20_000}))) * time.Microsecond
}

func (w *worker) drawCustomer() string {
	if w.hasChance(0.02) {
		return w.g.fullCustomer
	}
	return pickItem(w.random, w.g.customers)
}

func (w *worker) drawSKU() string {
	if w.hasChance(0.02) {
		return w.g.fullSKU
	}
	return pickItem(w.random, w.g.skus)
}

// drawRecent prefers the last items, and returns the zero value if there are none.
func drawRecent[T any](w *worker, items *[]T) (item T) {
	w.g.mutex.Lock()
	defer w.g.mutex.Unlock()
	if count := len(*items); count > 0 {
		item = (*items)[count-1-w.random.IntN(min(count, pickItem(w.random, []int{2, 8, 100})))]
	}
	return item
}

func (w *worker) drawLines(drawSKU func() string) (lines []Line) {
	w.g.mutex.Lock()
	defer w.g.mutex.Unlock()
	now := readClock() + w.random.Int64N(20_000) - 10_000
	for range pickItem(w.random, []int{1, 1, 1, 2, 2, 3}) {
		sku := drawSKU()
		price, _ := w.g.attributes[sku].getOffer(now)
		if w.hasChance(0.02) {
			price = pickItem(w.random, []int64{50, 100, 101})
		}
		lines = append(lines, Line{sku, pickItem(w.random, []int64{1, 1, 1, 2, 3, 5}), price})
	}
	return lines
}

func (w *worker) newCustomerWrite(kind, customer string, request *Request) Operation {
	return Operation{Kind: kind, Owner: customer, Key: w.generateKey(), Path: "/v1/customers/" + url.PathEscape(customer) + "/" + kind + "s", Request: request}
}

func (w *worker) drawCheckout() Operation {
	customer, request := w.drawCustomer(), &Request{Lines: w.drawLines(w.drawSKU), Tax: w.random.Int64N(40), Shipping: w.random.Int64N(2) * 7, Discount: w.random.Int64N(2) * 5}
	if hold := drawRecent(w, &w.g.holds); hold != nil && w.hasChance(0.2) {
		request.HoldID = hold.HoldID
		if w.hasChance(0.95) {
			customer = hold.CustomerID
		}
		if w.hasChance(0.95) {
			request.Lines = hold.Lines
		}
	}
	if w.hasChance(0.02) {
		request.Discount += request.computeTotal()
	}
	if w.hasChance(0.1) {
		request.Metadata = map[string]string{"cart": fmt.Sprint(w.random.IntN(1000))}
	}
	if w.hasChance(0.4) {
		// Concurrent checkouts of one customer often share an authorization.
		request.Payment = &Payment{fmt.Sprint("auth-", w.keyCount.Load()/pickItem(w.random, []int64{1, 16, 64})), request.computeTotal() + w.random.Int64N(3)}
	}
	return w.newCustomerWrite("checkout", customer, request)
}

func (w *worker) drawHold() Operation {
	drawSKU := func() string { return pickItem(w.random, w.g.skus) }
	return w.newCustomerWrite("hold", w.drawCustomer(), &Request{Lines: w.drawLines(drawSKU), TTLSeconds: pickItem(w.random, []int64{1, 1, 1, 2, 3})})
}

func (w *worker) drawRefund(order *Row) Operation {
	request := &Request{Restock: newPointer(w.hasChance(0.8))}
	if w.hasChance(0.65) {
		request.Amount = newPointer(w.random.Int64N(order.Total/2 + 2))
		for _, line := range order.Lines {
			if w.hasChance(0.6) {
				request.Lines = append(request.Lines, Line{SKU: line.SKU, Quantity: 1 + w.random.Int64N(line.Quantity)})
			}
		}
		if w.hasChance(0.15) {
			*request.Amount = pickItem(w.random, []int64{0, order.Total})
		}
		if len(request.Lines) == 0 {
			*request.Amount = max(*request.Amount, 1)
		}
	}
	o := w.newCustomerWrite("refund", order.CustomerID, request)
	o.ID, o.Path = order.OrderID, "/v1/orders/"+order.OrderID+"/refunds"
	return o
}

func (w *worker) drawTransfer(customer string) Operation {
	return w.newCustomerWrite(pickItem(w.random, []string{"deposit", "deposit", "withdrawal"}), customer, &Request{Amount: newPointer(1 + w.random.Int64N(900))})
}

func (w *worker) drawAdjustment(sku string) Operation {
	delta := (1 + w.random.Int64N(12)) * pickItem(w.random, []int64{1, 1, -1})
	return Operation{Kind: "adjustment", Owner: sku, Key: w.generateKey(), Path: "/v1/skus/" + url.PathEscape(sku) + "/adjustments", Request: &Request{Delta: delta}}
}

// drawConflict returns another request with the key of write.
func (w *worker) drawConflict(write Operation) Operation {
	other := w.drawAdjustment(write.Owner)
	if write.Kind != "adjustment" {
		other = pickItem(w.random, []Operation{w.drawCheckout(), w.drawCheckout(), w.drawHold(), w.drawTransfer(write.Owner)})
		other.Owner, other.Path = write.Owner, "/v1/customers/"+url.PathEscape(write.Owner)+"/"+other.Kind+"s"
	}
	other.Key = write.Key
	return other
}

func newKeyRead(write *Operation) Operation {
	if write.Kind == "adjustment" {
		return Operation{Kind: "get_sku_key", Owner: write.Owner, Key: write.Key, Path: "/v1/skus/" + url.PathEscape(write.Owner) + "/keys/" + url.PathEscape(write.Key)}
	}
	return Operation{Kind: "get_key", Owner: write.Owner, Key: write.Key, Path: "/v1/customers/" + url.PathEscape(write.Owner) + "/keys/" + url.PathEscape(write.Key)}
}

func newCancellation(write *Operation) Operation {
	return Operation{Kind: "cancel", Owner: write.Owner, Key: write.Key, Path: "/v1/customers/" + url.PathEscape(write.Owner) + "/checkouts/" + url.PathEscape(write.Key) + "/cancel"}
}

func newIDRead(kind, id string) Operation {
	return Operation{Kind: "get_" + kind, ID: id, Path: "/v1/" + kind + "s/" + id}
}

func newRelease(id string) Operation {
	return Operation{Kind: "release", ID: id, Path: "/v1/holds/" + id + "/release"}
}

func (w *worker) drawKeyRead(write *Operation) Operation {
	if write.Kind == "adjustment" || w.hasChance(0.5) {
		return newKeyRead(write)
	}
	return Operation{Kind: "get_outcome", Owner: write.Owner, Key: write.Key, Path: "/v1/customers/" + url.PathEscape(write.Owner) + "/checkouts/" + url.PathEscape(write.Key)}
}

// runWrite sends write, possibly with concurrent duplicates, conflicts, cancellations and reads of its key.
func (w *worker) runWrite(write Operation) {
	var group sync.WaitGroup
	sendBeside := func(probability float64, o Operation) {
		if w.hasChance(probability) {
			delay, timeout := w.drawDelay(), w.drawTimeout()
			runConcurrently(&group, func() {
				time.Sleep(delay)
				w.observeResponse(w.g, w.sendOnce(o, timeout))
			})
		}
	}
	isCancellable := write.Kind == "checkout" || write.Kind == "hold"
	sendBeside(0.2, write)
	sendBeside(0.05, write)
	sendBeside(0.15, w.drawKeyRead(&write))
	if w.hasChance(0.04) {
		sendBeside(1, w.drawConflict(write))
	}
	if isCancellable || write.Kind != "adjustment" && w.hasChance(0.1) {
		sendBeside(0.1, newCancellation(&write))
	}
	w.finishWrite(write, w.sendOnce(write, w.drawTimeout()))
	group.Wait()
	w.g.mutex.Lock()
	w.g.writes = append(w.g.writes, write)
	w.g.mutex.Unlock()
}

// finishWrite retries, cancels or abandons a write whose first response is o.
func (w *worker) finishWrite(write Operation, o *Operation) {
	switch choice := w.random.IntN(10); {
	case !o.hasUnknownOutcome():
	case choice < 2 && write.Kind != "adjustment":
		w.sendUntilAnswered(newCancellation(&write), w.drawTimeout())
	case choice < 3:
		w.sendOnce(w.drawKeyRead(&write), time.Second)
		runConcurrently(&w.background, func() {
			time.Sleep(300 * time.Millisecond)
			w.sendUntilAnswered(newKeyRead(&write), time.Second)
		})
	case choice < 4:
		w.sendOnce(w.drawConflict(write), w.drawTimeout())
		fallthrough
	default:
		o = w.sendUntilAnswered(write, w.drawTimeout())
	}
	w.observeResponse(w.g, o)
	if o.Status == 201 && w.hasChance(0.3) {
		if id := parseRow(o.Response).OrderID; id != "" && w.hasChance(0.5) {
			w.sendOnce(newIDRead(pickItem(w.random, []string{"order", "charge", "charge"}), id), w.drawTimeout())
		} else if o.Kind == "adjustment" {
			w.readSKU(o.Owner)
		} else if len(o.Request.Lines) > 0 && w.hasChance(0.5) {
			w.readSKU(o.Request.Lines[0].SKU)
		} else {
			w.readCustomer(o.Owner)
		}
	}
}

// observeResponse publishes new orders and holds to the other workers.
func (w *workload) observeResponse(g *generation, o *Operation) {
	if o.Status != 201 || o.Kind != "checkout" && o.Kind != "hold" {
		return
	}
	row := parseRow(o.Response)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if o.Kind == "checkout" {
		g.orders = append(g.orders, row)
	} else if !slices.ContainsFunc(g.holds, func(hold *Row) bool { return hold.HoldID == row.HoldID }) {
		g.holds = append(g.holds, row)
		runConcurrently(&w.background, func() { w.watchHold(row) })
	}
}

// watchHold races a checkout or a release with the expiry, and reads the hold until it has ended.
func (w *workload) watchHold(hold *Row) {
	time.Sleep(time.Duration(parseTime(hold.ExpiresAt)-readClock()+rand.Int64N(16_000)-12_000) * time.Microsecond)
	switch rand.IntN(5) {
	case 0:
		w.sendOnce(newRelease(hold.HoldID), time.Second)
	case 1:
		key := w.generateKey()
		request := &Request{Lines: hold.Lines, HoldID: hold.HoldID, Payment: &Payment{"auth-" + key[:min(len(key), 20)], 1_000_000}}
		w.sendUntilAnswered(Operation{Kind: "checkout", Owner: hold.CustomerID, Key: key, Path: "/v1/customers/" + url.PathEscape(hold.CustomerID) + "/checkouts", Request: request}, time.Second)
	}
	for delay := 20 * time.Millisecond; delay < 20*time.Second; delay *= 2 {
		if parseRow(w.sendUntilAnswered(newIDRead("hold", hold.HoldID), time.Second).Response).Status != "active" {
			return
		}
		time.Sleep(delay)
	}
}

func (w *worker) readSKU(sku string) *Operation {
	template := Operation{Kind: "get_sku", Owner: sku, Path: "/v1/skus/" + url.PathEscape(sku)}
	if w.hasChance(0.35) {
		template.Kind, template.Path = "get_availability", template.Path+"/availability"
	}
	o := w.sendOnce(template, w.drawTimeout())
	if o.Status == 200 {
		w.g.mutex.Lock()
		w.g.attributes[sku] = parseRow(o.Response).Attributes
		w.g.mutex.Unlock()
	}
	return o
}

func (w *worker) readCustomer(customer string) {
	o := Operation{Kind: "get_account", Owner: customer, Path: "/v1/customers/" + url.PathEscape(customer) + "/account"}
	if w.hasChance(0.15) {
		list := pickItem(w.random, []string{"orders", "charges"})
		o.Kind, o.Path = "list_"+list, fmt.Sprintf("/v1/customers/%s/%s?limit=%d", url.PathEscape(customer), list, pickItem(w.random, []int{100, 1000}))
	}
	w.sendOnce(o, w.drawTimeout())
}

func (w *worker) patchSKU() {
	sku := pickItem(w.random, w.g.skus)
	read := w.readSKU(sku)
	if read.Status != 200 {
		return
	}
	request := &Request{}
	switch w.random.IntN(5) {
	case 0:
		request.Price = newPointer(100 + w.random.Int64N(3))
	case 1:
		request.OnSale = newPointer(w.hasChance(0.8))
	case 2:
		request.PurchaseLimit = encodeJSON(drawLimit(w.random, 0.6))
	case 3:
		request.Sale = encodeJSON(pickItem(w.random, []*Sale{nil, w.drawSale(w.random), w.drawSale(w.random)}))
	default:
		request.Price, request.OnSale, request.PurchaseLimit = newPointer(int64(100)), newPointer(true), encodeJSON(drawLimit(w.random, 0.3))
	}
	patch := Operation{Kind: pickItem(w.random, []string{"patch", "patch_minimal"}), Owner: sku, Path: "/v1/skus/" + url.PathEscape(sku), IfMatch: read.ETag, Request: request}
	if w.sendOnce(patch, w.drawTimeout()).hasUnknownOutcome() || w.hasChance(0.1) {
		w.sendOnce(patch, w.drawTimeout())
	}
	w.readSKU(sku)
}

func (w *worker) runBatch() {
	var items []Operation
	for range 1 + w.random.IntN(pickItem(w.random, []int{4, 4, 4, 4, 12, 12, 12, w.options.maxBatchSize})) {
		switch items = append(items, w.drawCheckout()); w.random.IntN(12) {
		case 0:
			items = append(items, pickItem(w.random, items))
		case 1:
			conflict, original := w.drawCheckout(), pickItem(w.random, items)
			conflict.Owner, conflict.Key, conflict.Path = original.Owner, original.Key, original.Path
			items = append(items, conflict)
		}
	}
	var group sync.WaitGroup
	if timeout := w.drawTimeout(); w.hasChance(0.3) {
		runConcurrently(&group, func() { w.sendBatch(items, timeout) })
	}
	if delay, cancellation := w.drawDelay(), newCancellation(&items[w.random.IntN(len(items))]); w.hasChance(0.3) {
		runConcurrently(&group, func() {
			time.Sleep(delay)
			w.sendOnce(cancellation, time.Second)
		})
	}
	for i, o := range w.sendBatch(items, w.drawTimeout()) {
		w.finishWrite(items[i], o)
	}
	group.Wait()
}

// runHoldBurst exceeds the limit of 100 active holds.
func (w *worker) runHoldBurst() {
	customer, g := w.drawCustomer(), w.g
	var group sync.WaitGroup
	for range 10 {
		var holds []Operation
		for range 13 {
			holds = append(holds, w.newCustomerWrite("hold", customer, &Request{Lines: []Line{{g.plentifulSKU, 1, 100}}, TTLSeconds: 1 + w.random.Int64N(2)}))
		}
		runConcurrently(&group, func() {
			for _, hold := range holds {
				w.observeResponse(g, w.sendUntilAnswered(hold, time.Second))
			}
		})
	}
	group.Wait()
}

func (w *worker) runStep() {
	w.mutex.Lock()
	w.g = w.generations[max(0, len(w.generations)-1-w.random.IntN(12)/11)]
	w.mutex.Unlock()
	order, hold := drawRecent(w, &w.g.orders), drawRecent(w, &w.g.holds)
	switch choice := w.random.Float64() * 100; {
	case w.options.isSellOut && w.hasChance(0.45):
		w.runWrite(w.drawHold())
	case choice < 24:
		w.runWrite(w.drawCheckout())
	case choice < 27:
		w.runBatch()
	case choice < 36:
		w.runWrite(w.drawHold())
	case choice < 48 && order != nil:
		w.runWrite(w.drawRefund(order))
	case choice < 54:
		w.runWrite(w.drawTransfer(w.drawCustomer()))
	case choice < 60:
		w.runWrite(w.drawAdjustment(w.drawSKU()))
	case choice < 63 && hold != nil:
		w.sendOnce(newRelease(hold.HoldID), w.drawTimeout())
	case choice < 65 && hold != nil:
		w.sendOnce(newIDRead("hold", hold.HoldID), w.drawTimeout())
	case choice < 70 && order != nil:
		w.sendOnce(newIDRead(pickItem(w.random, []string{"order", "charge"}), order.OrderID), w.drawTimeout())
	case choice < 72.5:
		w.patchSKU()
	case choice < 72.53:
		w.runHoldBurst()
	case choice < 74:
		if write := drawRecent(w, &w.g.writes); write.Kind != "" {
			w.observeResponse(w.g, w.sendOnce(write, w.drawTimeout()))
		}
	case choice < 78:
		kind, names := pickItem(w.random, []string{"availability", "skus", "accounts"}), w.g.skus
		if kind == "accounts" {
			names = w.g.customers
		}
		w.sendOnce(Operation{Kind: "lookup_" + kind, Path: "/v1/lookups/" + kind, Request: &Request{Names: append([]string{"missing"}, names...)}}, w.drawTimeout())
	case choice < 91:
		w.readSKU(w.drawSKU())
	default:
		w.readCustomer(w.drawCustomer())
	}
}

// scanList reads all pages of a list. kind is orders, charges, holds, skus or accounts. customer may be empty.
func (w *workload) scanList(kind, customer string, query url.Values) (rows []json.RawMessage, isComplete bool) {
	if kind == "accounts" && w.options.fillerAccountCount > 0 {
		return nil, true
	}
	reader, path := fmt.Sprint("scan-", w.keyCount.Add(1)), "/v1/"+kind
	if customer != "" {
		path = "/v1/customers/" + url.PathEscape(customer) + "/" + kind
	}
	for range 10_000 {
		o := w.sendUntilAnswered(Operation{Kind: "scan_" + kind, Owner: customer, Reader: reader, Path: path + "?" + query.Encode()}, 6*time.Second)
		page := parseRow(o.Response)
		if rows = append(rows, page.Data...); o.Status != 200 || page.NextCursor == nil {
			return rows, o.Status == 200
		}
		query.Set("cursor", *page.NextCursor)
	}
	return rows, false
}

func (w *workload) scanRandomList(random *rand.Rand) {
	kind, customer, query := pickItem(random, []string{"orders", "charges", "orders", "charges", "holds", "skus", "accounts"}), "", url.Values{}
	query.Set("limit", fmt.Sprint(pickItem(random, []int{17, 100, 1000})))
	switch {
	case kind == "holds":
		query.Set("limit", "700")
	case kind == "skus" || kind == "accounts":
	case random.IntN(2) == 0:
		w.mutex.Lock()
		customer = pickItem(random, w.generations[len(w.generations)-1].customers)
		w.mutex.Unlock()
		query.Set("limit", fmt.Sprint(1+random.IntN(9)))
	default:
		from := readClock() - random.Int64N(1_500_000)
		query.Set("created_from", formatTime(from))
		query.Set("created_before", formatTime(from+1000+random.Int64N(2_000_000)))
	}
	w.scanList(kind, customer, query)
}

// consumeFeed reads one partition until a final page shows that it has caught up.
func (w *workload) consumeFeed(reader, partition string, random *rand.Rand) bool {
	query := url.Values{}
	if partition != "" {
		query.Set("partition", partition)
	}
	for {
		isFinal, wait := w.isFinal.Load(), pickItem(random, []int{0, 1, 3})
		query.Set("limit", fmt.Sprint(pickItem(random, []int{1, 7, 100, 1000})))
		if query.Set("wait", fmt.Sprint(wait)); isFinal {
			query.Set("limit", "2000")
			query.Set("wait", "0")
		}
		o := w.sendUntilAnswered(Operation{Kind: "feed", Reader: reader, Owner: partition, Path: "/v1/events?" + query.Encode()}, time.Duration(wait+2)*time.Second)
		page := parseRow(o.Response)
		if o.Status != 200 || page.NextCursor == nil || isFinal && len(page.Data) == 0 && !page.HasMore {
			return o.Status == 200
		}
		if query.Set("cursor", *page.NextCursor); !isFinal {
			time.Sleep(time.Duration(random.IntN(60)) * time.Millisecond)
		}
	}
}

// sendFiller sends a tenth of a second's declines. They create no row or event that the checker reads.
func (w *workload) sendFiller(random *rand.Rand) {
	requests, start := make([]Request, min(w.options.fillerRate/10+1, 1000)), time.Now()
	for i := range requests {
		padding := make([]byte, 1500)
		for j := range padding {
			padding[j] = byte(random.Uint32())
		}
		requests[i] = Request{CustomerID: fmt.Sprint("filler-", random.IntN(100_000)), IdempotencyKey: fmt.Sprint("k", random.Uint64()),
			Lines: []Line{{fmt.Sprint("filler-", i), 1, 1}}, Metadata: map[string]string{"padding": base64.StdEncoding.EncodeToString(padding)}}
	}
	w.exchangeRequest(&Operation{Kind: "batch", Path: "/v1/checkouts/batch"}, encodeJSON(map[string]any{"checkouts": requests}), time.Second)
	time.Sleep(100*time.Millisecond - time.Since(start))
}

// sendOverload sends full batches of unrecorded declines for 3 s, so that the nodes shed requests.
func (w *workload) sendOverload() {
	const senderCount, batchSize = 24, 1000
	var group sync.WaitGroup
	for range senderCount {
		runConcurrently(&group, func() {
			for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
				body, key := []byte(`{"checkouts":[`), rand.Uint64()
				for i := range batchSize {
					body = fmt.Appendf(body, `{"customer_id":"filler-%d","idempotency_key":"%d","lines":[{"sku":"filler-%d","quantity":1,"unit_price":1}]},`, rand.Uint32(), key, i)
				}
				w.exchangeRequest(&Operation{Kind: "batch", Path: "/v1/checkouts/batch"}, append(body[:len(body)-1], "]}"...), 2*time.Second)
			}
		})
	}
	group.Wait()
}

func (w *workload) createFillerAccounts(random *rand.Rand) {
	const chunkSize, maxAttemptCount = 5000, 20
	for count := 0; count < w.options.fillerAccountCount; count += chunkSize {
		request := &Request{}
		for range chunkSize {
			name := make([]byte, 96)
			for i := range name {
				name[i] = byte(random.Uint32())
			}
			request.Accounts = append(request.Accounts, NewAccount{base64.URLEncoding.EncodeToString(name), 1})
		}
		for attempt, o := 0, (&Operation{Kind: "create_accounts", Path: "/v1/accounts"}); attempt < maxAttemptCount && o.Status != 200; attempt++ {
			w.exchangeRequest(o, encodeJSON(request), 6*time.Second)
		}
	}
}

func (w *workload) findLeader(random *rand.Rand) string {
	o := &Operation{Kind: "routing", Path: "/v1/routing"}
	w.exchangeRequest(o, nil, time.Second)
	var routing struct {
		Groups []struct{ Kind, Leader string }
	}
	if json.Unmarshal(o.Response, &routing) == nil && len(routing.Groups) > 0 {
		if leader := pickItem(random, routing.Groups).Leader; leader != "" {
			return leader
		}
	}
	return pickItem(random, w.cluster.nodes).name
}

// recordHistory runs the load and the faults, ends both, and reads the final state.
func recordHistory(o *options, c *cluster) ([]*Operation, error) {
	w := &workload{recorder: newRecorder(c), options: o}
	var loops, consumers sync.WaitGroup
	streamCount := uint64(0)
	newRandom := func() *rand.Rand { streamCount++; return rand.New(rand.NewPCG(o.seed, streamCount)) }
	startLoop := func(step func(*rand.Rand)) {
		random := newRandom()
		runConcurrently(&loops, func() {
			for !w.isStopped.Load() {
				step(random)
			}
		})
	}
	sleepUpTo := func(random *rand.Rand, milliseconds int) {
		time.Sleep(time.Duration(random.IntN(milliseconds)) * time.Millisecond)
	}
	w.createFillerAccounts(newRandom())
	w.addGeneration(newRandom())
	startLoop(func(random *rand.Rand) {
		for deadline := time.Now().Add(time.Duration(random.Int64N(2 * int64(o.generationLifetime)))); !w.isStopped.Load() && time.Now().Before(deadline); {
			time.Sleep(10 * time.Millisecond)
		}
		w.addGeneration(random)
	})
	if o.fillerRate > 0 {
		startLoop(w.sendFiller)
	}
	startLoop(func(random *rand.Rand) { sleepUpTo(random, 800); w.scanRandomList(random) })
	for range o.saleWorkerCount {
		startLoop(func(random *rand.Rand) { (&worker{workload: w, random: random}).replaceSales() })
	}
	for range o.workerCount {
		startLoop(func(random *rand.Rand) { (&worker{workload: w, random: random}).runStep() })
	}
	partitionCount := pickItem(newRandom(), []int{2, 3, 5, 7})
	for i := -1; i < partitionCount; i++ {
		partition, random := strings.TrimPrefix(fmt.Sprintf("%d/%d", i, partitionCount), fmt.Sprint("-1/", partitionCount)), newRandom()
		runConcurrently(&consumers, func() { w.consumeFeed("consumer-"+partition, partition, random) })
	}
	var finalizeAt time.Time
	if o.previousBinary != "" && o.steps == "" {
		finalizeAt = time.Now().Add(o.duration * 6 / 10)
	}
	kinds := strings.Split(strings.Replace(o.faults, "all-kinds", faultKinds, 1), ",")
	for i := 0; i < o.faultLoopCount && o.faults != "none"; i++ {
		// A damaged disk must not overlap another loop's faults, and resizes and backups run one at a time.
		loopKinds := slices.DeleteFunc(slices.Clone(kinds), func(kind string) bool {
			return o.faultLoopCount > 1 && slices.Contains([]string{"empty-disk", "old-disk", "corrupt-disk"}, kind) || i > 0 && (kind == "resize" || kind == "backup" || kind == "stop-writes")
		})
		startLoop(func(random *rand.Rand) {
			if sleepUpTo(random, 3000); !w.isStopped.Load() && len(loopKinds) > 0 {
				fault := &Operation{Kind: "fault", Start: readClock(), Key: pickItem(random, loopKinds)}
				if i == 0 && !finalizeAt.IsZero() && time.Now().After(finalizeAt) {
					fault.Key, finalizeAt = "finalize", time.Time{}
				}
				if fault.Key == "overload" {
					w.sendOverload()
				} else {
					fault.Path = c.injectFault(fault.Key, random, w.findLeader)
				}
				fault.End = readClock()
				w.addOperation(fault)
			}
		})
	}
	for _, step := range strings.FieldsFunc(o.steps, func(character rune) bool { return character == ',' }) {
		time.Sleep(3 * time.Second)
		fault := &Operation{Kind: "fault", Start: readClock(), Key: step}
		err := c.runOperatorStep(step, newRandom())
		fault.End, fault.Path = readClock(), fmt.Sprintf("%d nodes run BINARY and %d --previous: %v", c.countProcesses(o.binary), c.countProcesses(o.previousBinary), err)
		fmt.Printf("step %s from %s to %s: %s\n", step, formatClock(fault.Start), formatClock(fault.End), fault.Path)
		if w.addOperation(fault); err != nil {
			w.addOperation(&Operation{Kind: "failed_command", Path: step, Response: encodeJSON(err.Error())})
		}
	}
	time.Sleep(o.duration)
	w.isStopped.Store(true)
	loops.Wait()
	w.background.Wait()
	statusError := c.runCommand("status", "--wait", "60s")
	err := w.readFinalState(&consumers)
	for command, err := range map[string]error{"status": statusError, "audit": c.runCommand("audit")} {
		if err != nil {
			w.addOperation(&Operation{Kind: "failed_command", Path: command, Response: encodeJSON(err.Error())})
		}
	}
	return w.operations, err
}

// readFinalState gives each key an outcome, waits for the end of all holds, and then reads every key and row.
func (w *workload) readFinalState(consumers *sync.WaitGroup) error {
	w.mutex.Lock()
	w.recorder.mutex.Lock()
	operations := slices.Clone(w.operations)
	w.recorder.mutex.Unlock()
	w.mutex.Unlock()
	requests, keyReads, isAnswered := map[string]Operation{}, map[string]Operation{}, map[string]bool{}
	for _, o := range operations {
		if read := newKeyRead(o); isKeyedWrite(o.Kind) || o.Kind == "cancel" {
			keyReads[read.Path] = read
			if id := read.Path + normalizeRequest(o); o.Kind != "cancel" {
				requests[id] = Operation{Kind: o.Kind, Owner: o.Owner, Key: o.Key, ID: o.ID, Path: o.Path, Request: o.Request}
				isAnswered[id] = isAnswered[id] || !o.hasUnknownOutcome()
			}
		}
	}
	maps.DeleteFunc(requests, func(id string, _ Operation) bool { return isAnswered[id] && rand.IntN(20) > 0 })
	var failure atomic.Pointer[Operation]
	sendAll := func(templates map[string]Operation) {
		var group sync.WaitGroup
		slots := make(chan struct{}, 64)
		for _, template := range templates {
			if failure.Load() != nil {
				break
			}
			slots <- struct{}{}
			runConcurrently(&group, func() {
				if o := w.sendUntilAnswered(template, 3*time.Second); o.hasUnknownOutcome() {
					failure.Store(o)
				}
				<-slots
			})
		}
		group.Wait()
	}
	sendAll(requests)
	for range 30 {
		holds, _ := w.scanList("holds", "", url.Values{"limit": {"10000"}})
		if failure.Load() != nil || !slices.ContainsFunc(holds, func(hold json.RawMessage) bool { return parseRow(hold).Status == "active" }) {
			break
		}
		time.Sleep(1100 * time.Millisecond)
	}
	w.isFinal.Store(true)
	for _, g := range w.generations {
		keyReads[g.fullCustomer] = Operation{Kind: "lookup_accounts", Path: "/v1/lookups/accounts", Request: &Request{Names: append([]string{g.fullCustomer}, g.customers...)}}
	}
	for _, o := range operations {
		if o.Kind == "create_skus" { // The checker knows a SKU's versions only by their ETags.
			for _, sku := range o.Request.SKUs {
				keyReads[sku.SKU] = Operation{Kind: "get_sku", Owner: sku.SKU, Path: "/v1/skus/" + url.PathEscape(sku.SKU)}
			}
		}
	}
	sendAll(keyReads)
	consumers.Wait()
	if o := failure.Load(); o != nil {
		return fmt.Errorf("no outcome within 60 s after the end of all faults: %v", o)
	}
	for _, kind := range []string{"orders", "charges", "holds", "skus", "accounts"} {
		if _, isComplete := w.scanList(kind, "", url.Values{"limit": {"5000"}}); !isComplete {
			return fmt.Errorf("the final list of %s is incomplete", kind)
		}
	}
	if !w.consumeFeed(finalFeedReader, "", rand.New(rand.NewPCG(0, 0))) {
		return fmt.Errorf("the final read of the feed is incomplete")
	}
	return nil
}
