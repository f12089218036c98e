// Command mixedstorefront is mixed_storefront.mjs for a Go client with DisableRouting. Its arguments are TOKEN URL RATE EXTRA.
package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"log"
	"os"
	"strconv"
	"time"

	"heathmoor.example/checkoutdb/client"
)

func printResult(operation string, err error) {
	if err != nil {
		fmt.Println(operation, "failed:", err)
	} else {
		fmt.Println(operation, "ok")
	}
}

func checkOut(store *client.Client, key string) error {
	_, err := store.Checkout(context.Background(), client.CheckoutRequest{
		CustomerID: key, IdempotencyKey: key, Lines: []client.Line{{SKU: "TENT", Quantity: 1, UnitPrice: 100}},
		Payment: client.Payment{Authorization: key, Amount: 100},
	})
	return err
}

func main() {
	store, err := client.New(client.Config{Endpoints: os.Args[2:3], Token: os.Args[1], DisableRouting: true, RetryTimeout: 5 * time.Second})
	if err != nil {
		log.Fatal(err)
	}
	rate, err := strconv.Atoi(os.Args[3])
	if err != nil {
		log.Fatal(err)
	}
	for tick := range 1200 {
		for range rate / 10 {
			go func() { printResult("checkout", checkOut(store, rand.Text())) }()
		}
		switch extra := os.Args[4]; {
		case tick%10 != 0:
		case extra == "order":
			go func() {
				_, err := store.GetOrder(context.Background(), "12345")
				printResult(extra, err)
			}()
		case extra == "replay":
			go func() { printResult(extra, checkOut(store, "go-first")) }()
		}
		time.Sleep(100 * time.Millisecond)
	}
}
