// Command checkout buys one unit of a SKU, the way a storefront would. Run it twice with the same -cart:
// the second run returns the same order and charges nothing.
//
//	export CHECKOUTDB_TOKEN=$(cat CONFIG/storefront.token)
//	go run ./examples/checkout -endpoints URL,URL -customer alice -sku TENT-2P -cart cart-1
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated base URLs of some nodes")
	customerID := flag.String("customer", "", "customer ID")
	skuName := flag.String("sku", "", "SKU to buy")
	cartID := flag.String("cart", "cart-1", "cart ID, which is the idempotency key")
	isCardPayment := flag.Bool("card", false, "deposit the price first, as for a card authorization; needs the admin token")
	flag.Parse()
	config := client.Config{Endpoints: strings.Split(*endpoints, ","), Token: os.Getenv("CHECKOUTDB_TOKEN")}
	if err := buySKU(config, *customerID, *skuName, *cartID, *isCardPayment); err != nil {
		log.Fatal(err)
	}
}

func buySKU(config client.Config, customerID, skuName, cartID string, isCardPayment bool) error {
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()

	sku, err := store.GetAvailability(ctx, skuName)
	if err != nil {
		return err
	}
	if isCardPayment {
		if _, err := store.Deposit(ctx, customerID, "deposit-"+cartID, sku.Price); err != nil {
			return err
		}
	}
	order, err := store.Checkout(ctx, client.CheckoutRequest{
		CustomerID: customerID,
		// The key comes from the cart, not from a random source, so a second press of Buy is a retry.
		IdempotencyKey: cartID,
		Lines:          []client.Line{{SKU: skuName, Quantity: 1, UnitPrice: sku.Price}},
	})
	var decline *client.DeclineError
	switch {
	case err == nil:
		fmt.Printf("order %s, total %d, replayed %t\n", order.OrderID, order.Total, order.IsReplayed)
	case errors.As(err, &decline):
		// A decline is final for this key. Another try needs a new cart ID.
		fmt.Printf("declined: %s\n", decline.Code)
		if isCardPayment {
			// The card will not be captured, so its deposit must not stay spendable.
			_, err := store.Withdraw(ctx, customerID, "release-"+cartID, sku.Price)
			return err
		}
	case errors.Is(err, client.ErrOutcomeUnknown):
		return fmt.Errorf("the order may have been placed; retry with the same cart ID: %w", err)
	default:
		return err
	}
	return nil
}
