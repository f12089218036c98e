// Command burstcheck sends concurrent checkouts with short deadlines through several configurations of the Go client until
// its standard input ends. It prints each configuration's commits per second, and VIOLATION for a wrong result.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const workerCount = 24

// orderIDs maps each customer to its acknowledged order, or to "" if its key was cancelled.
var orderIDs sync.Map

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// checkOut reports whether the first call has committed. After an unknown outcome, it cancels the key.
func checkOut(store *client.Client, customer string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), 300*time.Millisecond+rand.N(3*time.Second))
	defer cancel()
	order, err := store.Checkout(ctx, client.CheckoutRequest{
		CustomerID: customer, IdempotencyKey: "key", Lines: []client.Line{{SKU: "TENT", Quantity: 1, UnitPrice: 100}},
		Payment: client.Payment{Authorization: customer, Amount: 100},
	})
	if err == nil && order.CustomerID == customer {
		orderIDs.Store(customer, order.OrderID)
		return true
	}
	if !errors.Is(err, client.ErrOutcomeUnknown) {
		log.Printf("VIOLATION %s: order %+v, error %v", customer, order, err)
	}
	for {
		outcome, err := store.CancelCheckout(context.Background(), customer, "key")
		if err == nil {
			orderIDs.Store(customer, outcome.OrderID)
			return false
		}
		log.Printf("FAILURE cancel %s: %v", customer, err)
		time.Sleep(time.Second)
	}
}

func compareFeed(store *client.Client) {
	eventOrderIDs := map[string]string{}
	for options := (client.ListOptions{}); ; {
		page := requireValue(store.GetEvents(context.Background(), options))
		for _, event := range page.Data {
			eventOrderIDs[event.Order.CustomerID] += event.OrderID
		}
		if options.Cursor = page.NextCursor; len(page.Data) == 0 && !page.HasMore {
			break
		}
	}
	keyCount := 0
	for customer, expected := range orderIDs.Range {
		if keyCount++; eventOrderIDs[fmt.Sprint(customer)] != expected {
			log.Printf("VIOLATION %s: the feed has %q; expected %q", customer, eventOrderIDs[fmt.Sprint(customer)], expected)
		}
	}
	log.Printf("checked %d keys", keyCount)
}

// The arguments are a PEM file with the roots, and a JSON object of named client.Config values.
func main() {
	log.SetFlags(log.Ltime)
	time.AfterFunc(15*time.Minute, func() { log.Fatal("the run has exceeded 15 minutes") })
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(os.Args[1])))
	var configs map[string]client.Config
	if err := json.Unmarshal([]byte(os.Args[2]), &configs); err != nil {
		log.Fatal(err)
	}
	names := slices.Sorted(maps.Keys(configs))
	commitCounts, stores := make([]atomic.Int64, len(names)), make([]*client.Client, len(names))
	var isStopping atomic.Bool
	var workers sync.WaitGroup
	for i, name := range names {
		config := configs[name]
		config.TLS = &tls.Config{RootCAs: roots}
		stores[i] = requireValue(client.New(config))
		for worker := range workerCount {
			workers.Go(func() {
				for index := 0; !isStopping.Load(); index++ {
					if checkOut(stores[i], fmt.Sprintf("%s/%d/%d", name, worker, index)) {
						commitCounts[i].Add(1)
					}
					time.Sleep(time.Until(time.Now().Truncate(200 * time.Millisecond).Add(200 * time.Millisecond)))
				}
			})
		}
	}
	log.Print(names)
	go func() {
		for range time.Tick(time.Second) {
			line := ""
			for i := range names {
				line += fmt.Sprintf("%5d", commitCounts[i].Swap(0))
			}
			log.Print(line)
		}
	}()
	_, _ = io.Copy(io.Discard, os.Stdin)
	isStopping.Store(true)
	workers.Wait()
	compareFeed(stores[0])
}
