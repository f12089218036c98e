package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
)

type explainCommand struct {
	Customer string         `arg:"" help:"Customer ID."`
	Key      string         `arg:"" help:"Idempotency key."`
	Flags    apiClientFlags `embed:""`
}

// explanation has nil for a row that does not exist.
type explanation struct {
	CustomerID string            `json:"customer_id"`
	Key        string            `json:"idempotency_key"`
	Outcome    *client.KeyRecord `json:"outcome"`
	Order      *client.Order     `json:"order"`
	Charge     *client.Charge    `json:"charge"`
	Account    *client.Account   `json:"account"`
}

func (c *explainCommand) Run(ctx context.Context) error {
	e, err := c.readExplanation(ctx)
	if c.Flags.excludeRefusingNodes(ctx, err) {
		e, err = c.readExplanation(ctx)
	}
	if e == nil {
		return err
	}
	return errors.Join(err, c.Flags.printResult(e))
}

// readExplanation returns a partial result with its error once it has read the key.
func (c *explainCommand) readExplanation(ctx context.Context) (*explanation, error) {
	store, err := c.Flags.newClient()
	if err != nil {
		return nil, err
	}
	defer store.Close()
	e := &explanation{CustomerID: c.Customer, Key: c.Key}
	if e.Outcome, err = store.GetKeyRecord(ctx, c.Customer, c.Key); err != nil && !errors.Is(err, client.NotFound) {
		return nil, fmt.Errorf("read the key: %w", err)
	}
	// The outcome is printed even if the payment database is unavailable.
	var problems []error
	if e.Outcome != nil && e.Outcome.StatusCode < 300 {
		if orderID, hasOrder := e.Outcome.Body["order_id"].(string); hasOrder {
			if e.Order, err = store.GetOrder(ctx, orderID); err != nil {
				problems = append(problems, fmt.Errorf("read the order: %w", err))
			}
			if e.Charge, err = store.GetCharge(ctx, orderID); err != nil {
				problems = append(problems, fmt.Errorf("read the charge: %w", err))
			}
		}
	}
	if e.Account, err = store.GetAccount(ctx, c.Customer); err != nil && !errors.Is(err, client.NotFound) {
		problems = append(problems, fmt.Errorf("read the account: %w", err))
	}
	return e, errors.Join(problems...)
}

// FormatText quotes all text that a shopper can supply.
func (e *explanation) FormatText() string {
	output := new(strings.Builder)
	fmt.Fprintf(output, "Customer %q, key %q (money in minor units)\n", e.CustomerID, e.Key)
	switch outcome := e.Outcome; {
	case outcome == nil:
		fmt.Fprintln(output, "Outcome:  none is stored. Nothing has been charged under this key, but a request in flight can still commit.")
	case outcome.StatusCode >= 300:
		fmt.Fprintf(output, "Outcome:  %s declined, %s: %q. Nothing changed, and every retry gets this answer.\n",
			outcome.Operation, outcome.Body["code"], outcome.Body["detail"])
	default:
		fmt.Fprintf(output, "Outcome:  %s committed at %s\n", outcome.Operation, outcome.Body["created_at"])
		if amount, hasAmount := outcome.Body["amount"].(float64); hasAmount {
			fmt.Fprintf(output, "Amount:   %.0f\n", amount)
		}
	}
	if order := e.Order; order != nil {
		fmt.Fprintf(output, "Order:    %s, %s, total %d, created %s (order database)\n", order.OrderID, order.Status, order.Total, order.CreatedAt.Format(time.RFC3339))
		for _, line := range order.Lines {
			fmt.Fprintf(output, "          %d x %q at %d\n", line.Quantity, line.SKU, line.UnitPrice)
		}
		fmt.Fprintf(output, "          tax %d, shipping %d, discount %d\n", order.Tax, order.Shipping, order.Discount)
		for _, name := range slices.Sorted(maps.Keys(order.Metadata)) {
			fmt.Fprintf(output, "          metadata %q: %q\n", name, order.Metadata[name])
		}
	}
	if charge := e.Charge; charge != nil {
		fmt.Fprintf(output, "Charge:   %s, %s, amount %d (payment database)\n", charge.OrderID, charge.Status, charge.Amount)
	}
	if e.Account != nil {
		fmt.Fprintf(output, "Balance:  %d now\n", e.Account.Balance)
	}
	return output.String()
}
