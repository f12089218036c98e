// Command storefront starts five availability lookups and five checkouts per second for at most five minutes, and prints
// one line for each. Its arguments are the endpoints.
package main

import (
	"context"
	"crypto/rand"
	"log"
	"os"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func printResult(operation string, err error) {
	if err != nil {
		log.Println(operation, "failed:", err)
	} else {
		log.Println(operation, "ok")
	}
}

func main() {
	store, err := client.New(client.Config{Endpoints: os.Args[1:], Token: os.Getenv("CHECKOUTDB_TOKEN")})
	if err != nil {
		log.Fatal(err)
	}
	for range 1500 {
		go func() {
			_, err := store.FindAvailability(context.Background(), []string{"TENT"})
			printResult("lookup", err)
		}()
		go func() {
			key := rand.Text()
			_, err := store.Checkout(context.Background(), client.CheckoutRequest{
				CustomerID: key, IdempotencyKey: key, Lines: []client.Line{{SKU: "TENT", Quantity: 1, UnitPrice: 100}},
				Payment: client.Payment{Authorization: key, Amount: 100},
			})
			printResult("checkout", err)
		}()
		time.Sleep(200 * time.Millisecond)
	}
}
