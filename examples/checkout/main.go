// Command checkout buys one unit of a SKU, the way a storefront would.
//
// Its idempotency key is the cart's ID and an attempt number, which a storefront stores with the cart. A second run with
// the same -cart and -attempt, like a second press of Buy, returns the same outcome and charges nothing. That includes
// a decline, so the number increases after one, and only then.
//
//	export CHECKOUTDB_TOKEN=$(cat CONFIG/storefront.token)
//	go run ./examples/checkout -endpoints URL,URL -customer alice -sku TENT-2P -cart cart-1 -card
package main

import (
	"context"
	"crypto/sha256"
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
	cartID := flag.String("cart", "cart-1", "cart ID")
	attemptNumber := flag.Uint("attempt", 1, "1 plus the number of the cart's declined attempts")
	usesCard := flag.Bool("card", false, "authorize the card for this attempt, and void that after a decline; default: pay from the stored balance")
	authorization := flag.String("authorization", "", "pay with an existing authorization, which is never voided because another cart can still use it")
	flag.Parse()
	key := fmt.Sprintf("%s/%d", *cartID, *attemptNumber)
	if *usesCard {
		if *authorization != "" {
			log.Fatal("-card and -authorization exclude each other")
		}
		*authorization = authorizeCard(*customerID, key)
	}
	config := client.Config{Endpoints: strings.Split(*endpoints, ","), Token: os.Getenv("CHECKOUTDB_TOKEN")}
	err := buySKU(config, *customerID, *skuName, key, *authorization)
	if errors.Is(err, errDeclined) {
		if *usesCard { // Only this key sends the authorization, and it can never commit.
			fmt.Printf("void %s\n", *authorization)
		}
		fmt.Printf("to try again, use -attempt %d\n", *attemptNumber+1)
	} else if err != nil {
		log.Fatal(err)
	}
}

// errDeclined means that the key can never commit, so the cart's next attempt cannot cause a second order.
var errDeclined = errors.New("the attempt was declined")

// authorizeCard stands in for the card processor, which returns one authorization per idempotency key. That key includes
// customerID, because two customers can have the same checkout key.
func authorizeCard(customerID, key string) string {
	return fmt.Sprintf("auth_%.8x", sha256.Sum256(fmt.Appendf(nil, "%q %q", customerID, key)))
}

func buySKU(config client.Config, customerID, skuName, key, authorization string) error {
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
	price := sku.Price // The store checks it again, by its own time.
	if now := time.Now(); sku.Sale != nil && !now.Before(sku.Sale.StartsAt) && now.Before(sku.Sale.EndsAt) {
		price = sku.Sale.Price
	}
	checkout := client.CheckoutRequest{
		CustomerID:     customerID,
		IdempotencyKey: key,
		Lines:          []client.Line{{SKU: skuName, Quantity: 1, UnitPrice: price}},
	}
	if authorization != "" {
		checkout.Payment = client.Payment{Authorization: authorization, Amount: price}
	}
	order, err := store.Checkout(ctx, checkout)
	if errors.Is(err, client.IdempotencyKeyReused) {
		order, err = retryAtOriginalPrice(ctx, store, checkout)
	}
	var decline *client.DeclineError
	switch {
	case err == nil:
		// The consumer of the event feed captures the card (see examples/capture).
		fmt.Printf("order %s, total %d, replayed %t\n", order.OrderID, order.Total, order.IsReplayed)
	case errors.As(err, &decline):
		return reportDecline(decline.Code)
	case errors.Is(err, client.ErrOutcomeUnknown):
		return resolveOutcome(store, checkout)
	default:
		return err
	}
	return nil
}

// retryAtOriginalPrice repeats a checkout whose price has changed since its first run, because a retry must be the same
// request. A storefront keeps the price in its cart instead.
func retryAtOriginalPrice(ctx context.Context, store *client.Client, checkout client.CheckoutRequest) (*client.Order, error) {
	outcome, err := store.GetOutcome(ctx, checkout.CustomerID, checkout.IdempotencyKey)
	if err != nil {
		return nil, err
	}
	if outcome.Status != client.StatusCommitted {
		fmt.Printf("declined for another request: %s\n", outcome.Code)
		return nil, errDeclined
	}
	order, err := store.GetOrder(ctx, outcome.OrderID)
	if err != nil {
		return nil, err
	}
	checkout.Lines[0].UnitPrice, checkout.Payment.Amount = order.Lines[0].UnitPrice, order.Payment.Amount
	return store.Checkout(ctx, checkout)
}

// reportDecline ends an attempt, and returns errDeclined.
func reportDecline(code client.Code) error {
	fmt.Printf("declined: %s\n", code)
	return errDeclined
}

// resolveOutcome gives up on a checkout without an answer. Cancelling its key either finds the order or prevents it.
func resolveOutcome(store *client.Client, checkout client.CheckoutRequest) error {
	outcome, err := store.CancelCheckout(context.Background(), checkout.CustomerID, checkout.IdempotencyKey)
	switch {
	case err != nil:
		return fmt.Errorf("the order may have been placed; keep the authorization, and retry with the same -cart and -attempt: %w", err)
	case outcome.Status == client.StatusCommitted:
		fmt.Printf("order %s, found by its key\n", outcome.OrderID)
	default:
		return reportDecline(outcome.Code)
	}
	return nil
}
