// Patchcheck checks the results of the Go client's PatchSKU. Every patch has a unique price, so a price identifies
// its patch. Each SKU has one writer, which reads the SKU after every call.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/client"
)

var (
	duration    = flag.Duration("duration", 40*time.Second, "duration of the load")
	writerCount = flag.Int("writers", 8, "number of SKUs per client configuration")

	mutex  sync.Mutex
	counts = map[string]int{}
)

func incrementCount(name string) {
	mutex.Lock()
	defer mutex.Unlock()
	counts[name]++
}

func reportViolation(format string, arguments ...any) {
	incrementCount("violations")
	log.Printf("VIOLATION: "+format, arguments...)
}

func readSKU(reader *client.Client, sku string) *client.Availability {
	current, err := reader.GetAvailability(context.Background(), sku)
	if err != nil {
		log.Printf("reading %s: %v", sku, err)
		os.Exit(3)
	}
	return current
}

func runWriter(writer, reader *client.Client, configName, sku string) {
	etagsByPrice, unknownPrices := map[int64]string{}, map[int64]bool{}
	current := readSKU(reader, sku)
	for price, deadline := int64(2), time.Now().Add(*duration); time.Now().Before(deadline); price++ {
		patch, isStale := client.SKUPatch{Price: &price, OmitStock: rand.IntN(2) == 0}, false
		switch rand.IntN(4) {
		case 0:
			patch.IfMatch = current.ETag
		case 1:
			patch.IfMatch = etagsByPrice[current.Price-1]
			isStale = patch.IfMatch != ""
		}
		start, previous := time.Now(), current
		result, err := writer.PatchSKU(context.Background(), sku, patch)
		elapsed := time.Since(start)
		current = readSKU(reader, sku)
		outcome := "ok"
		switch {
		case err == nil:
			if isStale || result.Price != price || current.Price != price || current.ETag != result.ETag {
				reportViolation("%s: price %d, stale %t: got %+v, then read %+v", sku, price, isStale, result, current)
			}
			clear(unknownPrices)
		case errors.Is(err, client.ErrOutcomeUnknown):
			outcome, unknownPrices[price] = fmt.Sprintf("unknown, stale %t", isStale), !isStale
			log.Printf("%s: after %v, applied %t, OmitStock %t: %.150v", sku, elapsed, current.Price == price, patch.OmitStock, err)
		case errors.Is(err, client.PreconditionFailed):
			if outcome = "412"; !isStale && current.ETag == previous.ETag {
				reportViolation("%s: 412 for the current ETag %s", sku, current.ETag)
			}
		default:
			reportViolation("%s: unexpected error %v", sku, err)
		}
		if err != nil && current.Price != previous.Price && !unknownPrices[current.Price] {
			reportViolation("%s: after %v for price %d, price %d became %d", sku, err, price, previous.Price, current.Price)
		}
		if etag, isKnown := etagsByPrice[current.Price]; isKnown && etag != current.ETag {
			reportViolation("%s: price %d applied twice: ETags %s and %s", sku, current.Price, etag, current.ETag)
		}
		etagsByPrice[current.Price] = current.ETag
		incrementCount(configName + ": " + outcome)
		if elapsed > 2500*time.Millisecond {
			incrementCount(configName + ": over 2.5 s, " + outcome)
		}
		time.Sleep(rand.N(20 * time.Millisecond))
	}
}

func newClient(config client.Config) *client.Client {
	config.Token = os.Getenv("CHECKOUTDB_TOKEN")
	for _, address := range flag.Args() {
		config.Endpoints = append(config.Endpoints, "http://"+address)
	}
	c, err := client.New(config)
	if err != nil {
		panic(err)
	}
	return c
}

func main() {
	flag.Parse()
	reader := newClient(client.Config{})
	var writers sync.WaitGroup
	for name, config := range map[string]client.Config{
		"routed": {}, "unrouted": {DisableRouting: true}, "http1": {DisableHTTP2: true}, "unrouted-http1": {DisableRouting: true, DisableHTTP2: true},
	} {
		writer := newClient(config)
		for index := range *writerCount {
			sku := fmt.Sprintf("%s-%d", name, index)
			if _, err := reader.CreateSKUs(context.Background(), []client.NewSKU{{SKU: sku, Price: 1, Stock: 1}}); err != nil {
				panic(err)
			}
			writers.Go(func() { runWriter(writer, reader, name, sku) })
		}
	}
	writers.Wait()
	fmt.Println(counts)
	os.Exit(min(counts["violations"], 1))
}
