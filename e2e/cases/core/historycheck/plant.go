package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
)

// plantedError changes a copy of a valid record so that it breaks one promise.
type plantedError struct {
	name string
	// promise is part of the name of an expected violation.
	promise string
	// plant returns false if the record has no suitable operation. c is the checker of the valid record.
	plant func(c *checker, record *editedRecord) bool
}

type editedRecord struct{ operations []*Operation }

// edit returns a private copy of an operation.
func (r *editedRecord) edit(o *Operation) *Operation {
	index := slices.Index(r.operations, o)
	r.operations[index] = newPointer(*o)
	return r.operations[index]
}

// editFirst applies change to the first suitable operation after the first third of the record.
func (r *editedRecord) editFirst(isSuitable func(*Operation) bool, change func(*Operation)) bool {
	later := r.operations[len(r.operations)/3:]
	index := slices.IndexFunc(later, isSuitable)
	if index >= 0 {
		change(r.edit(later[index]))
	}
	return index >= 0
}

// replaceInResponses changes the responses consistently, as a system with that defect would.
func (r *editedRecord) replaceInResponses(isSuitable func(*Operation) bool, old, replacement string) {
	for _, o := range r.operations {
		if isSuitable(o) && bytes.Contains(o.Response, []byte(old)) {
			edited := r.edit(o)
			edited.Response = bytes.ReplaceAll(o.Response, []byte(old), []byte(replacement))
		}
	}
}

// editKeyRequests changes the request of every attempt of w.
func (r *editedRecord) editKeyRequests(w *write, change func(*Request)) {
	for _, o := range w.attempts {
		edited := r.edit(o)
		edited.Request = newPointer(*o.Request)
		edited.Request.Lines = slices.Clone(o.Request.Lines)
		change(edited.Request)
	}
}

func setField(o *Operation, name string, value any) {
	var fields map[string]json.RawMessage
	_ = json.Unmarshal(o.Response, &fields)
	fields[name] = encodeJSON(value)
	o.Response = encodeJSON(fields)
}

func editPage(kind string, minRowCount int, isFinal bool, change func([]json.RawMessage) []json.RawMessage) func(*checker, *editedRecord) bool {
	return func(_ *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool {
			return o.Kind == kind && o.Status == 200 && (o.IsFinal && (kind != "feed" || o.Reader == finalFeedReader)) == isFinal && len(parseRow(o.Response).Data) >= minRowCount
		}, func(o *Operation) { setField(o, "data", change(parseRow(o.Response).Data)) })
	}
}

func dropFirstRow(rows []json.RawMessage) []json.RawMessage { return rows[1:] }

func findWrite(c *checker, isSuitable func(*write) bool) *write {
	if index := slices.IndexFunc(c.writes, isSuitable); index >= 0 {
		return c.writes[index]
	}
	return nil
}

// plantFalseDecline makes the declined request one that its row could have covered.
func plantFalseDecline(kind, code string, isSuitable func(*checker, *write) bool, change func(*Request)) func(*checker, *editedRecord) bool {
	return func(c *checker, r *editedRecord) bool {
		w := findWrite(c, func(w *write) bool { return w.kind == kind && w.row.Code == code && isSuitable(c, w) })
		if w != nil {
			r.editKeyRequests(w, change)
		}
		return w != nil
	}
}

// plantQuantity adds amount to a read that no write overlaps.
func plantQuantity(kind string, amount int64, fields ...string) func(*checker, *editedRecord) bool {
	return func(c *checker, r *editedRecord) bool {
		var value int64
		return r.editFirst(func(o *Operation) bool {
			if o.Kind != kind || o.Status != 200 {
				return false
			}
			q := &c.getAccount(o.Owner).quantity
			if s := c.skus[o.Owner]; s != nil {
				q = &s.quantity
			}
			sum, concurrent := q.splitDeltas(o.Start, o.End)
			value = sum + amount
			return len(concurrent) == 0
		}, func(o *Operation) {
			for _, field := range fields {
				setField(o, field, value)
			}
		})
	}
}

// plantCatalogChange edits the creation of a SKU that is never patched, so that its last cart of several units violates the attributes.
func plantCatalogChange(change func(*write, *Attributes)) func(*checker, *editedRecord) bool {
	return func(c *checker, r *editedRecord) bool {
		var name string
		var w *write
		for _, cart := range c.writes {
			for skuName, amount := range cart.listStockChanges() {
				if cart.kind == "checkout" && cart.row.Code == "" && amount < -1 && len(c.skus[skuName].versions) == 1 && (w == nil || cart.createdAt > w.createdAt) {
					name, w = skuName, cart
				}
			}
		}
		if w == nil {
			return false
		}
		for _, o := range r.operations {
			if o.Kind == "create_skus" {
				edited := r.edit(o)
				edited.Request = &Request{SKUs: slices.Clone(o.Request.SKUs)}
				if index := slices.IndexFunc(o.Request.SKUs, func(row NewSKU) bool { return row.SKU == name }); index >= 0 {
					change(w, &edited.Request.SKUs[index].Attributes)
				}
			}
		}
		return true
	}
}

var plantedErrors = []plantedError{
	{"stock read is off by one", "quantity", plantQuantity("get_sku", 1, "stock")},
	{"balance read is off by one", "quantity", plantQuantity("get_account", 1, "balance")},
	{"availability excludes the stock", "availability", plantQuantity("get_availability", 1, "min_stock", "max_stock")},
	{"feed omits an event", "feed", editPage("feed", 2, true, dropFirstRow)},
	{"consumer misses an event", "consumer", editPage("feed", 2, false, dropFirstRow)},
	{"consumer gets an event twice", "consumer", editPage("feed", 2, false, func(rows []json.RawMessage) []json.RawMessage { return append(rows, rows[0]) })},
	{"order without a charge", "list", editPage("scan_charges", 2, true, dropFirstRow)},
	{"customer's list omits an order", "list", editPage("list_orders", 2, false, dropFirstRow)},
	{"lookup omits a SKU", "linearizability", editPage("lookup_skus", 1, false, dropFirstRow)},
	{"acknowledged key is lost", "lost", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool { return o.IsFinal && parseRow(o.Response).Operation == "deposit" }, func(o *Operation) { o.Status = 404 })
	}},
	{"replay has another order", "key outcome", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool { return o.Kind == "checkout" && o.Status == 201 && o.IsReplayed }, func(o *Operation) { setField(o, "order_id", "0") })
	}},
	{"cancellation of a committed key succeeds", "key outcome", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool { return o.Kind == "cancel" && parseRow(o.Response).Status == "committed" },
			func(o *Operation) { o.Response = []byte(`{"status":"declined","code":"cancelled"}`) })
	}},
	{"key reads as unused after its outcome", "stale read", func(c *checker, r *editedRecord) bool {
		w := findWrite(c, func(w *write) bool { return w.kind == "checkout" && !w.upperProof.IsFinal })
		r.operations = append(r.operations, &Operation{Kind: "get_key", Owner: w.owner, Key: w.source.Key, Start: w.upper + 1, End: w.upper + 2, Status: 404})
		return true
	}},
	{"charge lacks an acknowledged refund", "stale read", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool {
			found := c.orders[o.ID]
			return o.Kind == "get_charge" && o.Status == 200 && len(found.refunds) > 0 && found.refunds[0].upper < o.Start && found.refunds[0].row.Amount > 0
		}, func(o *Operation) {
			setField(o, "refunded_amount", 0)
			setField(o, "refunded_at", "")
			setField(o, "status", "committed")
		})
	}},
	{"hold expires early", "stale read", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool {
			h := c.holds[o.ID]
			return o.Kind == "get_hold" && o.Status == 200 && h.finalStatus == "expired" && o.End < h.expiresAt
		}, func(o *Operation) { setField(o, "status", "expired") })
	}},
	{"hold ends twice", "hold", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool { return o.Kind == "release" && parseRow(o.Response).Status == "used" }, func(o *Operation) { setField(o, "status", "released") })
	}},
	{"two patches of one version succeed", "patch", func(c *checker, r *editedRecord) bool {
		return r.editFirst(func(o *Operation) bool { return o.Kind == "patch_minimal" && o.Status == 200 }, func(o *Operation) { r.operations = append(r.operations, o) })
	}},
	{"false out_of_stock", "false decline", plantFalseDecline("adjustment", "out_of_stock", func(c *checker, w *write) bool {
		low, _ := c.skus[w.owner].computeRange(w.requestedAt, w.upper)
		return low > 0
	}, func(request *Request) { request.Delta = -1 })},
	{"false insufficient_funds", "linearizability", plantFalseDecline("withdrawal", "insufficient_funds", func(c *checker, w *write) bool {
		low, _ := c.accounts[w.owner].computeRange(w.requestedAt, w.upper)
		return low > 0
	}, func(request *Request) { request.Amount = newPointer(int64(1)) })},
	{"false authorization_used", "linearizability", plantFalseDecline("checkout", "authorization_used", func(*checker, *write) bool { return true },
		func(request *Request) { request.Payment = &Payment{"unused", 1_000_000} })},
	{"false refund_exceeds_order", "linearizability", plantFalseDecline("refund", "refund_exceeds_order", func(*checker, *write) bool { return true },
		func(request *Request) { request.Amount, request.Lines = nil, nil })},
	{"false purchase_limit_exceeded", "linearizability", func(c *checker, r *editedRecord) bool {
		w := findWrite(c, func(w *write) bool {
			return w.row.Code == "purchase_limit_exceeded" && !strings.HasSuffix(w.row.SKU, "-full")
		})
		if w != nil { // The plentiful SKU has no limit.
			name := strings.Split(w.row.SKU, "-")[0] + "-plentiful"
			r.editKeyRequests(w, func(request *Request) { request.Lines = []Line{{name, 1, 100}} })
			r.replaceInResponses(func(o *Operation) bool { return o.Key == w.source.Key }, w.row.SKU, name)
		}
		return w != nil
	}},
	{"authorization pays twice", "linearizability", func(c *checker, r *editedRecord) bool {
		first := map[string]*write{}
		w := findWrite(c, func(w *write) bool {
			if w.kind != "checkout" || w.row.Code != "" || w.request.Payment == nil {
				return false
			}
			first[w.owner] = cmp.Or(first[w.owner], w)
			return first[w.owner] != w
		})
		if w != nil {
			used := first[w.owner].request.Payment.Authorization
			r.editKeyRequests(w, func(request *Request) { request.Payment = &Payment{used, request.Payment.Amount} })
			r.replaceInResponses(func(*Operation) bool { return true }, `"`+w.request.Payment.Authorization+`"`, `"`+used+`"`)
		}
		return w != nil
	}},
	{"purchase limit is exceeded", "customer ", plantCatalogChange(func(_ *write, a *Attributes) { a.PurchaseLimit = newPointer(int64(1)) })},
	{"sale applies at its ends_at", "customer ", plantCatalogChange(func(w *write, a *Attributes) {
		price, _ := a.getOffer(w.createdAt)
		a.OnSale, a.Sale = false, &Sale{Price: price, StartsAt: formatTime(0), EndsAt: w.row.CreatedAt}
	})},
}

// detectPlantedErrors takes a record without violations.
func detectPlantedErrors(o *options, operations []*Operation) (areAllDetected bool) {
	valid, areAllDetected := checkHistory(o, operations), true
	for _, planted := range plantedErrors {
		record, result := &editedRecord{slices.Clone(operations)}, "skipped, because the record has no suitable operation"
		if planted.plant(valid, record) {
			violations := checkHistory(o, record.operations).violations
			index := slices.IndexFunc(violations, func(v violation) bool {
				return strings.Contains(v.promise, planted.promise) || strings.HasPrefix(v.message, planted.promise)
			})
			if result = "NOT DETECTED"; index >= 0 {
				result = "detected as " + violations[index].promise
			}
			areAllDetected = areAllDetected && index >= 0
		}
		fmt.Printf("planted error %q: %s\n", planted.name, result)
	}
	return areAllDetected
}
