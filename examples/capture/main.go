// Command capture follows the event feed and captures or refunds a card payment for each event.
//
// checkoutdb calls no card network. The storefront authorizes the card and names that authorization in its checkout
// (see examples/checkout), and a consumer like this one settles with the processor afterwards.
//
// An event has two identifiers. EventID names the movement of money, and Refund.RefundID the occurrence. They differ
// after a restore has lost a refund that is then repeated: the card must not be refunded again, but the books need the new refund.
// The database has also forgotten what it has paid, and a lost order can be placed again with its authorization. So this
// consumer keeps a ledger, captures an authorization once, and never returns more than the card has left.
//
//	export CHECKOUTDB_TOKEN=$(cat CONFIG/events.token)
//	go run ./examples/capture -endpoints URL,URL -cursor-file capture.cursor
//
// To share the work among N consumers, start each with -partitions N, its own -partition and its own cursor file.
// Keep all cursor files in one directory: each consumer also reads the ledgers beside its own, since its customers may have had another.
// That directory stands for one account at the processor, so give the consumer of a drill another.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated base URLs of some nodes")
	cursorPath := flag.String("cursor-file", "capture.cursor", "file that stores the position in the feed")
	exitWhenIdle := flag.Bool("exit-when-idle", false, "exit at the current end of the feed")
	options := client.ListOptions{Wait: 30 * time.Second}
	flag.IntVar(&options.Partition.Index, "partition", 0, "index of this consumer, from 0")
	flag.IntVar(&options.Partition.Count, "partitions", 1, "number of consumers")
	flag.Parse()
	if *exitWhenIdle {
		options.Wait = 0
	}
	config := client.Config{Endpoints: strings.Split(*endpoints, ","), Token: os.Getenv("CHECKOUTDB_TOKEN")}
	if err := consumeFeed(config, *cursorPath, options); err != nil {
		log.Fatal(err)
	}
}

// consumeFeed returns at the end of the feed unless options has a Wait.
func consumeFeed(config client.Config, cursorPath string, options client.ListOptions) error {
	store, err := client.New(config)
	if err != nil {
		return err
	}
	defer store.Close()
	payments, err := openLedger(cursorPath + ledgerSuffix)
	if err != nil {
		return err
	}
	defer payments.captureLog.Close()
	saved, err := os.ReadFile(cursorPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for options.Cursor = string(saved); ; {
		page, err := store.GetEvents(context.Background(), options)
		if errors.Is(err, client.CursorInvalidated) {
			// Repeated events move no money, so reading the feed again is safe.
			log.Print("the database was rolled back: reading the feed from its start; refund any captured authorization that no order has any more")
			options.Cursor = ""
			continue
		}
		if err != nil {
			return err
		}
		if err := handlePage(page.Data, payments); err != nil {
			return err
		}
		// Saving after the page is settled means that a crash repeats events and never skips one.
		options.Cursor = page.NextCursor
		if err := replaceFile(cursorPath, []byte(options.Cursor)); err != nil {
			return err
		}
		if len(page.Data) == 0 && !page.HasMore && options.Wait == 0 {
			return nil
		}
	}
}

func handlePage(events []client.Event, payments *ledger) error {
	if err := payments.reserveCaptures(events); err != nil {
		return err
	}
	for _, event := range events {
		if err := handleEvent(event, payments); err != nil {
			return err
		}
	}
	return nil
}

// handleEvent stops at a type from a later release, because both skipping it and guessing could move the wrong money.
func handleEvent(event client.Event, payments *ledger) error {
	switch event.Type {
	case client.EventOrderCommitted, client.EventOrderRefunded, client.EventOrderPartiallyRefunded:
		return errors.Join(settlePayment(event, payments), recordRefund(event))
	}
	return fmt.Errorf("event %s has the unknown type %q; upgrade this consumer", event.EventID, event.Type)
}

func settlePayment(event client.Event, payments *ledger) error {
	order, authorization := event.Order, event.Order.Payment.Authorization
	switch first := payments.captures[authorization]; {
	case authorization == "":
		return nil // The order was paid from a stored balance, which also gets its refund.
	case event.Refund != nil: // An order can have several refunds, each with its own EventID.
		amounts, err := payments.reserveRefund(event, first)
		if err != nil {
			return err
		}
		// If a refund that a restore has lost limits this one, it may have been reserved but never sent.
		isLimited, remainder := amounts[event.EventID] < event.Refund.Amount, first.Amount
		for _, eventID := range slices.Sorted(maps.Keys(amounts)) {
			if remainder -= amounts[eventID]; eventID == event.EventID || isLimited {
				if err := callProcessor("refund", amounts[eventID], authorization, order.OrderID, eventID); err != nil {
					return err
				}
			}
		}
		if isLimited && remainder > 0 {
			_, err = fmt.Printf("review order %s: check that %s has received the %d that another cursor file's ledger has as refunded\n", order.OrderID, authorization, remainder)
		}
		return err
	case first.OrderID == order.OrderID: // The total can be less than the authorized amount.
		return callProcessor("capture", order.Total, authorization, order.OrderID, event.EventID)
	default:
		// A restore has lost the first order, perhaps before its capture was sent. Its key makes a repetition harmless.
		if first.EventID != "" {
			if err := callProcessor("capture", first.Amount, authorization, first.OrderID, first.EventID); err != nil {
				return err
			}
		}
		_, err := fmt.Printf("review order %s of %d: %s was already captured, for order %s of %d\n", order.OrderID, order.Total, authorization, first.OrderID, first.Amount)
		return err
	}
}

// callProcessor stands in for the call to a card processor. With eventID as its idempotency key, a repeated call moves no money.
func callProcessor(action string, amount int64, authorization, orderID, eventID string) error {
	if amount == 0 {
		return nil // A refund can return only units.
	}
	_, err := fmt.Printf("%s %d on %s for order %s (key %s)\n", action, amount, authorization, orderID, eventID)
	return err
}

// recordRefund stands in for the books. Store one row per EventID, and replace it if its RefundID differs: the database has
// lost the former refund, whose time and restock may have been different.
func recordRefund(event client.Event) error {
	refund := event.Refund
	if refund == nil {
		return nil
	}
	_, err := fmt.Printf("record %s for order %s: %d, restock %t (row %s)\n", refund.RefundID, event.OrderID, refund.Amount, refund.Restock, event.EventID)
	return err
}
