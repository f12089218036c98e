package history

import (
	"net/http"
	"slices"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/linearizability"
)

type checker struct {
	*Report
	history       History
	outcomes      []*outcome
	byKey         map[scopedKey]*outcome
	orders, holds map[string]*outcome
	skus          map[string]client.NewSKU
	objects       map[string]*object
}

// Check verifies a history that Resolve has completed.
func Check(history History) *Report {
	c := &checker{
		Report: &Report{Outcomes: map[string]int{}, Violations: []Violation{}}, history: history,
		holds: map[string]*outcome{}, byKey: map[scopedKey]*outcome{}, orders: map[string]*outcome{}, skus: map[string]client.NewSKU{}, objects: map[string]*object{},
	}
	for _, account := range history.Accounts {
		c.getObject(account.CustomerID).Initial = linearizability.Row{Exists: true, Quantity: account.Balance}
	}
	for _, sku := range history.SKUs {
		c.skus[sku.SKU] = sku
		c.getObject(sku.SKU).Initial = linearizability.Row{Exists: true, OnSale: sku.OnSale == nil || *sku.OnSale, Quantity: sku.Stock, Price: sku.Price, Sale: newSaleState(sku.Sale)}
	}
	c.countCalls(history.Calls)
	// Each step relies on the earlier ones having found nothing. The simple checks precede the search, which would
	// also find many of their violations, because their messages are more precise.
	for _, check := range []func(){
		c.checkResponses, c.checkKeys, c.linkRefunds, c.linkHolds, c.checkRows, c.checkDetails, c.checkVisibility, c.checkEventFeed, c.checkConservation, c.checkLinearizability,
	} {
		check()
		if !c.IsClean() {
			break
		}
	}
	c.ObjectCount = len(c.objects)
	return c.Report
}

func listExpectedStatusCodes(operation Operation) []int {
	switch {
	case operation.hasStoredResponse():
		return []int{http.StatusCreated, http.StatusPaymentRequired, http.StatusConflict, http.StatusUnprocessableEntity}
	case operation == Cancel || operation == Release || operation == GetHold || operation == ListOrders || operation == ListCharges || operation == ListEvents:
		return []int{http.StatusOK}
	}
	return []int{http.StatusOK, http.StatusNotFound}
}

func (c *checker) checkResponses() {
	for _, call := range c.history.Calls {
		if !call.IsUnknown() && !slices.Contains(listExpectedStatusCodes(call.Request.Operation), call.StatusCode) {
			c.addViolation(UnexpectedResponse, "%v", call)
		}
		if response := &call.Response; min(response.Balance, response.Stock, response.MinStock, response.Supplied) < 0 {
			c.addViolation(NegativeQuantity, "%v: %+v", call, *response)
		}
	}
}

// checkConservation compares each final balance and stock with the initial one plus the committed writes.
func (c *checker) checkConservation() {
	changes := map[string]int64{}
	for _, o := range c.outcomes {
		if !o.IsCommitted() {
			continue
		}
		for _, name := range o.listRows() {
			changes[name] += o.getDelta(name)
		}
	}
	for _, call := range c.history.Calls {
		if name := call.Request.Owner; call.IsFinal && (call.Request.Operation == GetAccount || call.Request.Operation == GetSKU) {
			actual, expected := call.Response.Balance+call.Response.Stock, c.getObject(name).Initial.Quantity+changes[name]
			if actual != expected {
				c.addViolation(NotConserved, "%s ends with %d, expected %d", name, actual, expected)
			}
		}
	}
}
