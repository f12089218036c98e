package salvage

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestPreparedCreationIsAppliedOnlyWithItsDecision(t *testing.T) {
	h := newShop()
	before, successor, markTail := h.fork(0), h.fork(1), h.markUncommitted(len(h.writes))
	successor.createSKU("unused", 0).code = schema.NotFound
	before.preparedCreation = h.createAccount("bob", 7)
	prepared := before.dumpKinds(t, nil, layout.Inventory, layout.Payment)
	tail, rolledBack := h.dumpKinds(t, markTail, layout.Order), successor.dumpKinds(t, nil, layout.Payment)
	h.sell("bob", "sale", "tent", 2)
	successor.isServed = true
	for name, test := range map[string]struct {
		sources []string
		// balance is 0 for no account.
		balance    int64
		correction Kind
	}{
		"committed":              {[]string{h.dumpKinds(t, nil, layout.Order)}, 5, RowRecovered},
		"in a tail":              {[]string{tail}, 7, RowRecovered},
		"beside rolled-back one": {[]string{tail, rolledBack}, 7, RowRecovered},
		"delivered":              {[]string{h.dumpKinds(t, nil, allKinds...)}, 5, ""},
		"aborted":                {[]string{tail, successor.dumpKinds(t, nil, layout.Payment)}, 0, ""},
		"undecided":              {[]string{before.dumpKinds(t, nil, layout.Order)}, 0, UndecidedCreation},
	} {
		t.Run(name, func(t *testing.T) {
			r := requireSalvage(t, append(test.sources, prepared)...)
			if row, exists := r.rows["bob"]; row.Quantity != test.balance || exists != (test.balance > 0) {
				t.Errorf("the account is %+v, expected the balance %d", row, test.balance)
			}
			if test.correction != "" && len(r.corrections[test.correction]) != 1 || test.correction == "" && len(r.corrections) > 0 {
				t.Errorf("the report has %v, expected %q", r.corrections, test.correction)
			}
		})
	}
}
