package main

import (
	"fmt"
	"net/url"
	"sync"
	"time"
)

// replaceSales sends carts at the instants at which an error of time shows: just after a sale's start, and while a patch
// replaces a running sale by one that starts at once. No such cart has a cause for a decline.
func (w *worker) replaceSales() {
	const patchCount, cartCount, salePrice = 8, 6, 50
	newSale := func(start int64) *Sale {
		return &Sale{Price: salePrice, StartsAt: formatTime(start), EndsAt: formatTime(start + time.Hour.Microseconds())}
	}
	sku, start := fmt.Sprint("sale-", w.keyCount.Add(1)), readClock()+500_000
	skus := []NewSKU{{sku, 1000, Attributes{Price: 100, Sale: newSale(start)}}}
	w.sendUntilAnswered(Operation{Kind: "create_skus", Path: "/v1/skus", Request: &Request{SKUs: skus}}, time.Second)
	time.Sleep(time.Duration(start-readClock()) * time.Microsecond)
	for i := 0; i < patchCount && !w.isStopped.Load(); i++ {
		patch := Operation{Kind: "patch", Owner: sku, Path: "/v1/skus/" + url.PathEscape(sku)}
		if i > 0 {
			patch.IfMatch = w.sendUntilAnswered(Operation{Kind: "get_sku", Owner: sku, Path: patch.Path}, time.Second).ETag
		}
		var carts sync.WaitGroup
		for index := range cartCount {
			delay := w.drawDelay()
			cart := w.newCustomerWrite("checkout", fmt.Sprint(sku, "-c", index), &Request{Lines: []Line{{sku, 1, salePrice}}, Payment: &Payment{fmt.Sprint("auth-", i), salePrice}})
			carts.Go(func() {
				time.Sleep(delay)
				w.sendUntilAnswered(cart, time.Second)
			})
		}
		if i > 0 {
			time.Sleep(w.drawDelay())
			patch.Request = &Request{Sale: encodeJSON(newSale(readClock()))}
			w.sendOnce(patch, 5*time.Second)
		}
		carts.Wait()
	}
}
