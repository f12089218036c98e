package scenario

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const (
	probeSetSize = 16
	probePrice   = 100
	probeBalance = 1_000_000_000
	probeStock   = 1_000_000_000
)

// probeSet is checkouts whose every effect can be read: each has its own customer, and no other traffic uses their SKU.
type probeSet struct {
	runner    *runner
	sku       string
	checkouts []client.CheckoutRequest
	// orderIDs holds the first answer for each customer.
	orderIDs sync.Map
}

// createProbes creates the rows of count checkouts. If isConfined, all use the first order group and the first payment group.
func (r *runner) createProbes(count int, isConfined bool) (*probeSet, error) {
	r.probeCount++
	p := &probeSet{runner: r, sku: fmt.Sprintf("probe-%d", r.probeCount)}
	endSlot := min(r.getFirstGroup(layout.Order).EndSlot, r.getFirstGroup(layout.Payment).EndSlot)
	lines := []client.Line{{SKU: p.sku, Quantity: 1, UnitPrice: probePrice}}
	var accounts []client.NewAccount
	for i := 0; len(accounts) < count; i++ {
		if customerID := fmt.Sprintf("%s-%d", p.sku, i); !isConfined || layout.HashSlot([]byte(customerID)) < endSlot {
			accounts = append(accounts, client.NewAccount{CustomerID: customerID, Balance: probeBalance})
			p.checkouts = append(p.checkouts, client.CheckoutRequest{CustomerID: customerID, IdempotencyKey: "cart", Lines: lines})
		}
	}
	c := r.newClient(r.ListNodes()...)
	if _, err := c.CreateSKUs(r.ctx, []client.NewSKU{{SKU: p.sku, Price: probePrice, Stock: probeStock}}); err != nil {
		return nil, err
	}
	_, err := c.CreateAccounts(r.ctx, accounts)
	return p, err
}

// send sends every checkout and returns the number of answers, each of which must equal the key's first.
func (p *probeSet) send(c *client.Client) (answerCount int, err error) {
	return p.recordResults(c.CheckoutBatch(p.runner.ctx, p.checkouts))
}

func (p *probeSet) recordResults(results []client.CheckoutResult) (answerCount int, err error) {
	for _, result := range results {
		if errors.Is(result.Err, client.ErrOutcomeUnknown) {
			continue
		} else if result.Err != nil {
			return 0, fmt.Errorf("a funded checkout of SKU %s got the answer: %w", p.sku, result.Err)
		}
		if first, _ := p.orderIDs.LoadOrStore(result.Order.CustomerID, result.Order.OrderID); first != result.Order.OrderID {
			return 0, fmt.Errorf("a retry by customer %s returned order %s, expected %s", result.Order.CustomerID, result.Order.OrderID, first)
		}
		answerCount++
	}
	return answerCount, nil
}

// commit is send for a client that must get every answer.
func (p *probeSet) commit(c *client.Client) error {
	answerCount, err := p.send(c)
	if err == nil && answerCount < len(p.checkouts) {
		return fmt.Errorf("%d of %d checkouts of SKU %s were answered within %v", answerCount, len(p.checkouts), p.sku, progressTimeout)
	}
	return err
}

// checkEffects requires exactly one order, one charge and one unit of stock for each checkout, after commit.
func (p *probeSet) checkEffects(c *client.Client) error {
	ctx := p.runner.ctx
	return errors.Join(p.checkStock(c, len(p.checkouts)), operator.RunInParallel(p.checkouts, func(checkout client.CheckoutRequest) error {
		customerID := checkout.CustomerID
		orders, orderErr := collectIDs(c.ListCustomerOrders(ctx, customerID, client.ListOptions{}), func(o client.Order) string { return o.OrderID })
		charges, chargeErr := collectIDs(c.ListCustomerCharges(ctx, customerID, client.ListOptions{}), func(c client.Charge) string { return c.OrderID })
		account, accountErr := c.GetAccount(ctx, customerID)
		if err := errors.Join(orderErr, chargeErr, accountErr); err != nil {
			return err
		}
		expected, _ := p.orderIDs.Load(customerID)
		if len(orders) != 1 || orders[0] != expected || !slices.Equal(orders, charges) || account.Balance != probeBalance-probePrice {
			return fmt.Errorf("customer %s has orders %q, charges %q and balance %d; expected order %s, its charge and balance %d",
				customerID, orders, charges, account.Balance, expected, probeBalance-probePrice)
		}
		return nil
	}))
}

func (p *probeSet) checkStock(c *client.Client, soldCount int) error {
	sku, err := c.GetSKU(p.runner.ctx, p.sku)
	if err == nil && sku.Stock != int64(probeStock-soldCount) {
		return fmt.Errorf("SKU %s has sold %d units, expected %d", p.sku, probeStock-sku.Stock, soldCount)
	}
	return err
}

// checkEverywhere retries the checkouts at every node, and reads their effects there.
func (p *probeSet) checkEverywhere() error {
	return operator.RunInParallel(p.runner.ListNodes(), func(name string) error {
		c := p.runner.newClient(name)
		if err := p.commit(c); err != nil {
			return err
		}
		return p.checkEffects(c)
	})
}

func collectIDs[T any](rows iter.Seq2[T, error], getID func(T) string) (ids []string, err error) {
	for row, err := range rows {
		if err != nil {
			return nil, err
		}
		ids = append(ids, getID(row))
	}
	return ids, nil
}

// rowKind selects a row that a checkout changes. Each is in another kind of group.
type rowKind string

const (
	skuRow     rowKind = "SKU"
	accountRow rowKind = "account"
	outcomeRow rowKind = "outcome"
)

var rowKinds = []rowKind{skuRow, accountRow, outcomeRow}

// readRow reports whether the read of a checkout's row got an answer, which a 404 is too.
func (p *probeSet) readRow(c *client.Client, kind rowKind, checkoutIndex int) (isAnswered bool) {
	ctx, checkout := p.runner.ctx, p.checkouts[checkoutIndex]
	var err error
	switch kind {
	case skuRow:
		_, err = c.GetSKU(ctx, p.sku)
	case accountRow:
		_, err = c.GetAccount(ctx, checkout.CustomerID)
	case outcomeRow:
		_, err = c.GetOutcome(ctx, checkout.CustomerID, checkout.IdempotencyKey)
	}
	return err == nil || errors.Is(err, client.NotFound)
}
