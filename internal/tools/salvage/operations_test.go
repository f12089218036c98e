package salvage

import (
	"math"
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/core/commit/operation"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// plannedHistory takes each write's effects from its operation.Spec, as a cluster does, and not from the model of salvage's tests.
type plannedHistory struct {
	*history
	rows map[string]*schema.Row
}

func newPlannedHistory() *plannedHistory {
	rows := map[string]*schema.Row{"tent": {Quantity: 100, Supplied: 100}, "alice": {Quantity: 50, Supplied: 50}}
	return &plannedHistory{newShop(), rows}
}

// commit takes the result of the Spec's FindSubject.
func (h *plannedHistory) commit(request schema.Request, subject []byte) *write {
	spec := operation.FindSpec(request.Operation)
	if spec.Resolve != nil {
		fullSKUs := request.Names
		spec.Resolve(&request, subject)
		request.Names = fullSKUs
	}
	plan := operation.Plan{Spec: spec.Refine(&request), Request: request.Append(nil), Owner: request.Owner}
	plan.Build(testLayout, &request, subject)
	w := h.add(request)
	w.code = plan.Decline
	for i := 0; i < len(plan.Changes) && w.code == schema.OK; i++ {
		change := plan.Changes[i]
		escrow.Effect{Kind: change.Kind, Amount: change.Amount}.ChangeRow(h.rows[string(change.Name)])
	}
	return w
}

func newTentRequest(requested schema.Operation, key string, quantity int64) schema.Request {
	cart := schema.Cart{Lines: []schema.Line{{SKU: []byte("tent"), Quantity: quantity, UnitPrice: 1}}}
	return schema.Request{Operation: requested, Owner: []byte("alice"), Key: []byte(key), Cart: cart, Amount: 600}
}

func (h *plannedHistory) hold(key string, quantity int64) *write {
	return h.commit(newTentRequest(schema.Hold, key, quantity), nil)
}

func encodeActiveHold(hold *write) []byte {
	record := hold.getRecord()
	return record.Append(schema.HoldState{}.Append(nil))
}

func (h *plannedHistory) release(hold *write) *write {
	return h.commit(schema.Request{Operation: schema.ReleaseHold}, encodeActiveHold(hold))
}

func (h *plannedHistory) buyHold(hold *write, key string) *write {
	request := newTentRequest(schema.Checkout, key, hold.request.Cart.Lines[0].Quantity)
	request.Order, request.Cart.Hold = hold.getOrderID(), &schema.HoldReference{Text: []byte(schema.HoldID(hold.getOrderID()).String())}
	return h.commit(request, encodeActiveHold(hold))
}

func commitAmount(requested schema.Operation, owner string) func(*plannedHistory) {
	return func(h *plannedHistory) {
		h.commit(schema.Request{Operation: requested, Owner: []byte(owner), Key: []byte("key"), Amount: 7}, nil)
	}
}

var operationExamples = map[schema.Operation]func(*plannedHistory){
	schema.Checkout: func(h *plannedHistory) {
		h.commit(newTentRequest(schema.Checkout, "order", 2), nil)
		h.buyHold(h.hold("hold", 3), "held order")
	},
	schema.Refund: func(h *plannedHistory) {
		for key, isRestock := range map[string]bool{"restock": true, "write-off": false} {
			order := h.commit(newTentRequest(schema.Checkout, "order for "+key, 2), nil)
			record := order.getRecord()
			refund := schema.Request{Operation: schema.Refund, Key: []byte(key), Order: order.getOrderID(), Restock: isRestock}
			h.commit(refund, schema.AppendOrderView(nil, schema.RefundStatus{}, record.Append(nil))).order = order
		}
	},
	schema.ReleaseHold: func(h *plannedHistory) {
		h.release(h.hold("hold", 3))
		h.commit(schema.Request{Operation: schema.ReleaseHold, Names: [][]byte{[]byte("tent")}}, encodeActiveHold(h.hold("write-off", 2)))
	},
	schema.Deposit:    commitAmount(schema.Deposit, "alice"),
	schema.Withdrawal: commitAmount(schema.Withdrawal, "alice"),
	schema.Adjustment: commitAmount(schema.Adjustment, "tent"),
	schema.Cancel:     commitAmount(schema.Cancel, "alice"),
	schema.Hold:       func(h *plannedHistory) { h.hold("hold", 3) },
}

// salvageAfter gives salvage the participants from before writes, so that it must derive all their effects.
func salvageAfter(t *testing.T, writes func(*plannedHistory)) (*plannedHistory, *result) {
	h := newPlannedHistory()
	participants := h.dumpKinds(t, nil, layout.Inventory, layout.Payment)
	writes(h)
	return h, requireSalvage(t, participants, h.dumpKinds(t, nil, layout.Order))
}

// Salvage names operations itself, so this test fails for a new Spec until salvage accounts for it.
func TestEveryKeyedOperationHasTheEffectsOfItsSpec(t *testing.T) {
	for requested := range schema.Operation(math.MaxUint8) {
		if !operation.IsKeyed(requested) {
			continue
		}
		if operationExamples[requested] == nil || operationNames[requested] == "" {
			t.Errorf("operation %d needs an element of operationExamples and of operationNames", requested)
			continue
		}
		t.Run(operationNames[requested], func(t *testing.T) {
			h, r := salvageAfter(t, operationExamples[requested])
			if last := h.writes[len(h.writes)-1]; last.request.Operation != requested {
				t.Fatalf("the example ends with operation %d", last.request.Operation)
			}
			for name, expected := range h.rows {
				if actual := r.rows[name]; actual.Quantity != expected.Quantity || actual.Supplied != expected.Supplied || actual.WrittenOff != expected.WrittenOff {
					t.Errorf("the row %q is %+v, expected %+v", name, actual, *expected)
				}
			}
			if count, expected := len(r.items[layout.Order][schema.RecordSection]), len(h.writes)-len(newShop().writes); count != expected {
				t.Errorf("the result has %d records, expected %d", count, expected)
			}
		})
	}
}

// sumTakenUnits is the view of a restored cluster, which refuses writes unless it equals what has left the stock.
func (r *result) sumTakenUnits(t *testing.T) (unitCount int64) {
	for _, item := range r.items[layout.Order][schema.RecordSection] {
		var request schema.Request
		record, _ := schema.DecodeRecord(item)
		if requireNoError(t, request.Decode(record.Request)); record.Code == schema.OK && len(request.Cart.Lines) > 0 {
			unitCount += request.GetStockSign() * request.Cart.Lines[0].Quantity
		}
	}
	return unitCount
}

func (h *plannedHistory) lose(lost *write) {
	h.writes = slices.DeleteFunc(h.writes, func(w *write) bool { return w == lost })
}

func TestEachHoldKeepsOneEnd(t *testing.T) {
	for name, test := range map[string]struct {
		writes                       func(*plannedHistory)
		stock, balance               int64
		voidedCount, endedHoldsCount int
	}{
		"order of a lost hold": {func(h *plannedHistory) {
			hold := h.hold("hold", 3)
			h.buyHold(hold, "order")
			h.lose(hold)
		}, 97, 47, 0, 0},
		"release of a lost hold": {func(h *plannedHistory) {
			hold := h.hold("hold", 3)
			h.release(hold)
			h.lose(hold)
		}, 100, 50, 1, 0},
		"release and order": {func(h *plannedHistory) {
			hold := h.hold("hold", 3)
			h.release(hold)
			h.buyHold(hold, "order")
		}, 97, 47, 1, 0},
		"two orders": {func(h *plannedHistory) {
			hold := h.hold("hold", 3)
			h.buyHold(hold, "first")
			h.buyHold(hold, "second")
		}, 94, 44, 0, 0},
		"declined release of a lost order": {func(h *plannedHistory) {
			hold := h.hold("hold", 3)
			order, release := h.buyHold(hold, "order"), h.release(hold)
			release.code, release.request.Cart.Hold.UsedBy = schema.HoldNotActive, order.attempt
			h.lose(order)
		}, 97, 50, 1, 0},
		"lost release of units that were held again": {func(h *plannedHistory) {
			release := h.release(h.hold("first", 80))
			h.hold("second", 70)
			h.lose(release)
		}, 30, 50, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			_, r := salvageAfter(t, test.writes)
			r.requireQuantities(t, test.stock, test.balance)
			if len(r.corrections[RecordVoided]) != test.voidedCount || len(r.corrections[HoldReleased]) != test.endedHoldsCount || len(r.corrections[Compensation]) > 0 {
				t.Errorf("the corrections are %v, expected %d voided records, %d ended holds and no compensation", r.corrections, test.voidedCount, test.endedHoldsCount)
			}
			if unitCount := r.sumTakenUnits(t); unitCount != 100-test.stock {
				t.Errorf("the records take %d units, expected %d", unitCount, 100-test.stock)
			}
		})
	}
}
