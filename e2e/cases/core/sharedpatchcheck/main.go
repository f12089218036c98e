// Sharedpatchcheck checks PatchSKU with several writers and readers per SKU. Every patch has a unique price.
// Unlike patchcheck, it sees a patch that applies twice within one call, or after another client's later patch.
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
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const succeeded, refused, unknown = "ok", "412", "unknown"

var (
	duration      = flag.Duration("duration", 40*time.Second, "duration of the load")
	skuCount      = flag.Int("skus", 8, "number of SKUs")
	maxPause      = flag.Duration("max-pause", 300*time.Millisecond, "longest pause of a writer between calls")
	repeatsPatch  = flag.Bool("repeat-unknown", false, "repeat a patch after ErrOutcomeUnknown, which the check must report")
	previousPrice atomic.Int64
)

// operation is a patch, or a read with price and etag.
type operation struct {
	start, end                         time.Time
	price                              int64
	etag, ifMatch, outcome, configName string
}

type history struct {
	sku            string
	mutex          sync.Mutex
	patches, reads []operation
}

func (h *history) addOperation(list *[]operation, o operation) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	*list = append(*list, o)
}

// readSKU returns "" if the read fails.
func (h *history) readSKU(c *client.Client) (etag string) {
	start := time.Now()
	current, err := c.GetAvailability(context.Background(), h.sku)
	if err != nil {
		return ""
	}
	h.addOperation(&h.reads, operation{start: start, end: time.Now(), price: current.Price, etag: current.ETag})
	return current.ETag
}

func (h *history) patchSKU(c *client.Client, configName string) {
	o := operation{price: previousPrice.Add(1), configName: configName}
	if rand.IntN(3) == 0 {
		o.ifMatch = h.readSKU(c)
	}
	patch := client.SKUPatch{Price: &o.price, IfMatch: o.ifMatch, OmitStock: rand.IntN(2) == 0}
	o.start = time.Now()
	result, err := c.PatchSKU(context.Background(), h.sku, patch)
	if *repeatsPatch && errors.Is(err, client.ErrOutcomeUnknown) {
		result, err = c.PatchSKU(context.Background(), h.sku, patch)
	}
	o.end = time.Now()
	switch {
	case err == nil:
		o.outcome = succeeded
		h.addOperation(&h.reads, operation{start: o.start, end: o.end, price: result.Price, etag: result.ETag})
		if result.Price != o.price {
			o.outcome = fmt.Sprintf("the price %d", result.Price)
		}
	case errors.Is(err, client.PreconditionFailed):
		o.outcome = refused
	case errors.Is(err, client.ErrOutcomeUnknown):
		o.outcome = unknown
	default:
		o.outcome = err.Error()
	}
	h.addOperation(&h.patches, o)
}

func (h *history) findViolations() (violations []string) {
	report := func(format string, arguments ...any) {
		violations = append(violations, fmt.Sprintf(format, arguments...))
	}
	etags, lastStarts, firstEnds := map[int64]string{}, map[string]time.Time{}, map[string]time.Time{}
	for _, read := range h.reads {
		if etag, isKnown := etags[read.price]; isKnown && etag != read.etag {
			report("price %d applied twice: ETags %s and %s", read.price, etag, read.etag)
		}
		etags[read.price] = read.etag
		if read.start.After(lastStarts[read.etag]) {
			lastStarts[read.etag] = read.start
		}
		if end, isKnown := firstEnds[read.etag]; !isKnown || read.end.Before(end) {
			firstEnds[read.etag] = read.end
		}
	}
	successors := map[string]int64{}
	for _, patch := range h.patches {
		etag, isApplied := etags[patch.price]
		switch {
		case patch.outcome == refused && isApplied:
			report("price %d got 412, but applied", patch.price)
		case patch.outcome == refused && lastStarts[patch.ifMatch].After(patch.end):
			report("price %d got 412 for the current ETag %s", patch.price, patch.ifMatch)
		case patch.outcome != succeeded && patch.outcome != refused && patch.outcome != unknown:
			report("price %d got %s", patch.price, patch.outcome)
		}
		if !isApplied {
			continue
		}
		if other, isKnown := successors[patch.ifMatch]; isKnown && patch.ifMatch != "" {
			report("prices %d and %d both replaced the ETag %s", other, patch.price, patch.ifMatch)
		}
		successors[patch.ifMatch] = patch.price
		for _, later := range h.patches {
			laterETag, isLaterApplied := etags[later.price]
			if isLaterApplied && later.start.After(patch.end) && lastStarts[etag].After(firstEnds[laterETag]) {
				report("price %d was read after the later price %d", patch.price, later.price)
				break
			}
		}
	}
	return violations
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
	previousPrice.Store(1)
	reader, deadline := newClient(client.Config{}), time.Now().Add(*duration)
	writers := map[string]*client.Client{
		"routed": newClient(client.Config{}), "unrouted": newClient(client.Config{DisableRouting: true}),
		"http1": newClient(client.Config{DisableHTTP2: true}), "short-timeout": newClient(client.Config{BulkAttemptTimeout: 400 * time.Millisecond, RetryTimeout: time.Second}),
	}
	var clients sync.WaitGroup
	var histories []*history
	repeatUntilDeadline := func(maxPause time.Duration, run func()) {
		clients.Go(func() {
			for ; time.Now().Before(deadline); time.Sleep(rand.N(maxPause)) {
				run()
			}
		})
	}
	for index := range *skuCount {
		h := &history{sku: fmt.Sprintf("shared-%d", index)}
		histories = append(histories, h)
		if _, err := reader.CreateSKUs(context.Background(), []client.NewSKU{{SKU: h.sku, Price: 1, Stock: 1}}); err != nil {
			panic(err)
		}
		for range 2 {
			repeatUntilDeadline(20*time.Millisecond, func() { h.readSKU(reader) })
		}
		for name, writer := range writers {
			repeatUntilDeadline(*maxPause, func() { h.patchSKU(writer, name) })
		}
	}
	clients.Wait()
	counts := map[string]int{}
	for _, h := range histories {
		h.readSKU(reader)
		for _, violation := range h.findViolations() {
			counts["violations"]++
			log.Printf("VIOLATION: %s: %s", h.sku, violation)
		}
		counts["reads"] += len(h.reads)
		for _, patch := range h.patches {
			counts[patch.configName+": "+patch.outcome]++
		}
	}
	fmt.Println(counts)
	os.Exit(min(counts["violations"], 1))
}
