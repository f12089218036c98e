// Command clientcheck shops through several configurations of the Go client until its standard input ends, and checks each
// result, the feed and the stock against what it has sent. It prints VIOLATION for a wrong result and FAILURE for an error.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"strings"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const initialStock = 1_000_000

type shopper struct {
	name, sku string
	store     *client.Client
	interval  time.Duration
	// orderIDs has the acknowledged orders, each of two units, of which one is refunded.
	orderIDs     []string
	failureCount int
	maxLatency   time.Duration
}

func reportViolation(isValid bool, format string, arguments ...any) {
	if !isValid {
		log.Printf("VIOLATION "+format, arguments...)
	}
}

// repeatCall returns the first result without an error. No call of the workload may be declined or refused.
func repeatCall[T any](s *shopper, operation string, call func() (T, error)) T {
	for {
		startTime := time.Now()
		result, err := call()
		latency := time.Since(startTime)
		if s.maxLatency = max(s.maxLatency, latency); latency > 2*time.Second {
			log.Printf("SLOW %s %s %v", s.name, operation, latency.Round(time.Millisecond))
		}
		if err == nil {
			return result
		}
		s.failureCount++
		log.Printf("FAILURE %s %s after %v: %v", s.name, operation, latency.Round(time.Millisecond), err)
		_, isDecline := errors.AsType[*client.DeclineError](err)
		reportViolation(!isDecline && !errors.Is(err, client.NotFound), "%s %s: %v", s.name, operation, err)
		time.Sleep(time.Second)
	}
}

func (s *shopper) buyAndRefund(ctx context.Context, index int) {
	customer, price, store := fmt.Sprintf("%s/%d", s.name, index), int64(100+index), s.store
	repeatCall(s, "patch", func() (*client.SKU, error) { return store.PatchSKU(ctx, s.sku, client.SKUPatch{Price: &price}) })
	rows := repeatCall(s, "lookup", func() ([]client.Availability, error) { return store.FindAvailability(ctx, []string{s.sku}) })
	stock := int64(initialStock - index)
	reportViolation(len(rows) == 1 && rows[0].Price == price && rows[0].MinStock <= stock && stock <= rows[0].MaxStock, "%s: availability %+v", customer, rows)
	lines := []client.Line{{SKU: s.sku, Quantity: 2, UnitPrice: price}}
	hold := repeatCall(s, "hold", func() (*client.Hold, error) {
		return store.CreateHold(ctx, client.HoldRequest{CustomerID: customer, IdempotencyKey: "hold", Lines: lines, TTL: time.Hour})
	})
	checkout := client.CheckoutRequest{
		CustomerID: customer, IdempotencyKey: "pay", Lines: lines, HoldID: hold.HoldID, Payment: client.Payment{Authorization: "card", Amount: 2 * price},
	}
	order := repeatCall(s, "checkout", func() (*client.Order, error) { return store.Checkout(ctx, checkout) })
	reportViolation(order.CustomerID == customer && order.Total == 2*price, "%s: order %+v", customer, order)
	s.orderIDs = append(s.orderIDs, order.OrderID)
	repeatCall(s, "refund", func() (*client.Receipt, error) {
		return store.RefundPart(ctx, order.OrderID, "refund", client.PartialRefund{Amount: price, Lines: []client.RefundLine{{SKU: s.sku, Quantity: 1}}, Restock: true})
	})
	charge := repeatCall(s, "charge", func() (*client.Charge, error) { return store.GetCharge(ctx, order.OrderID) })
	reportViolation(charge.Amount == 2*price && charge.RefundedAmount == price, "%s: charge %+v", customer, charge)
	replay := repeatCall(s, "replay", func() (*client.Order, error) { return store.Checkout(ctx, checkout) })
	reportViolation(replay.IsReplayed && replay.OrderID == order.OrderID, "%s: replay %+v", customer, replay)
	orders := repeatCall(s, "list", func() (orders []client.Order, err error) {
		for listed, err := range store.ListCustomerOrders(ctx, customer, client.ListOptions{}) {
			if err != nil {
				return nil, err
			}
			orders = append(orders, listed)
		}
		return orders, nil
	})
	reportViolation(len(orders) == 1 && orders[0].RefundedAmount == price, "%s: orders %+v", customer, orders)
	sku := repeatCall(s, "sku", func() (*client.SKU, error) { return store.GetSKU(ctx, s.sku) })
	reportViolation(sku.Stock == stock-1, "%s: stock %d; expected %d", customer, sku.Stock, stock-1)
}

// readFeed returns the event types of each order, once a request that started after the end of loadCtx has caught up.
func (s *shopper) readFeed(loadCtx context.Context) map[string]string {
	types := map[string]string{}
	for options := (client.ListOptions{Wait: time.Second}); ; time.Sleep(100 * time.Millisecond) {
		isLast := loadCtx.Err() != nil
		page := repeatCall(s, "feed", func() (*client.Page[client.Event], error) { return s.store.GetEvents(context.Background(), options) })
		for _, event := range page.Data {
			types[event.OrderID] += event.Type + " "
		}
		if options.Cursor = page.NextCursor; isLast && len(page.Data) == 0 && !page.HasMore {
			return types
		}
	}
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	endpoints := flag.String("endpoints", "", "comma-separated URLs of nodes")
	proxy := flag.String("proxy", "", "URL of HAProxy")
	trustPath := flag.String("trust", "", "PEM file with the roots")
	flag.Parse()
	time.AfterFunc(20*time.Minute, func() { log.Fatal("the run has exceeded 20 minutes") })
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(requireValue(os.ReadFile(*trustPath)))
	nodes, proxies := strings.Split(*endpoints, ","), []string{*proxy}
	configs := map[string]client.Config{
		"default": {Endpoints: nodes}, "idle": {Endpoints: nodes}, "batch": {Endpoints: nodes, BatchSize: 10},
		"http1": {Endpoints: nodes, DisableHTTP2: true}, "unrouted": {Endpoints: nodes, DisableRouting: true},
		"proxy": {Endpoints: proxies, DisableRouting: true}, "proxy-routed": {Endpoints: proxies},
	}
	stopCtx, stop := context.WithCancel(context.Background())
	loadCtx, endLoad := context.WithCancel(context.Background())
	var shoppers []*shopper
	var load, consumers sync.WaitGroup
	feeds := make(chan map[string]string, len(configs))
	for name, config := range configs {
		config.Token, config.TLS = os.Getenv("CHECKOUTDB_TOKEN"), &tls.Config{RootCAs: roots}
		store := requireValue(client.New(config))
		for index := range 3 {
			s := &shopper{name: fmt.Sprintf("%s-%d", name, index), sku: fmt.Sprintf("%s-%d", name, index), store: store, interval: 100 * time.Millisecond}
			if name == "idle" {
				s.interval = 12 * time.Second
			}
			requireValue(store.CreateSKUs(stopCtx, []client.NewSKU{{SKU: s.sku, Price: 1, Stock: initialStock}}))
			shoppers = append(shoppers, s)
			load.Go(func() {
				for index := 0; stopCtx.Err() == nil; index++ {
					s.buyAndRefund(context.Background(), index)
					time.Sleep(s.interval)
				}
			})
		}
		consumer := &shopper{name: name, store: requireValue(client.New(config))}
		consumers.Go(func() { feeds <- consumer.readFeed(loadCtx) })
	}
	_, _ = io.Copy(io.Discard, os.Stdin)
	stop()
	load.Wait()
	endLoad()
	consumers.Wait()
	close(feeds)
	orderCount := 0
	for _, s := range shoppers {
		orderCount += len(s.orderIDs)
		log.Printf("%s: %d orders, %d failures, longest call %v", s.name, len(s.orderIDs), s.failureCount, s.maxLatency.Round(time.Millisecond))
	}
	for types := range feeds {
		reportViolation(len(types) == orderCount, "a feed has %d orders; expected %d", len(types), orderCount)
		for _, s := range shoppers {
			for _, id := range s.orderIDs {
				reportViolation(types[id] == "order.committed order.partially_refunded ", "order %s has the events %q", id, types[id])
			}
		}
	}
	log.Printf("checked %d orders", orderCount)
}
