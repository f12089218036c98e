package main

import "testing"

func TestCheckConservation(t *testing.T) {
	conserved := totals{
		orderCount: 2, orderedUnits: 3, orderedAmount: 300, stock: skuCount*initialStock - 3,
		chargeCount: 2, chargedAmount: 300, balance: customerCount*initialBalance - 300,
	}
	if err := conserved.checkConservation(2); err != nil {
		t.Fatal(err)
	}
	for name, corruptTotals := range map[string]func(*totals){
		"missing order":    func(v *totals) { v.orderCount-- },
		"duplicate charge": func(v *totals) { v.chargeCount++ },
		"amount mismatch":  func(v *totals) { v.orderedAmount++ },
		"stock mismatch":   func(v *totals) { v.stock++ },
		"balance mismatch": func(v *totals) { v.balance++ },
		"negative stock":   func(v *totals) { v.minimumStock = -1 },
		"negative balance": func(v *totals) { v.minimumBalance = -1 },
	} {
		corrupted := conserved
		corruptTotals(&corrupted)
		if corrupted.checkConservation(2) == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
