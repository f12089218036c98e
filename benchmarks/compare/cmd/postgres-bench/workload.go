package main

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	skuCount       = 120_000
	customerCount  = 1_000_000
	initialStock   = int64(1_000_000_000)
	initialBalance = int64(1_000_000_000)
	unitPrice      = int64(100)
	hotSKU         = 0 // SKU n > 0 has Zipf rank n.
)

// checkout buys quantity 1 of each entry of skus. A SKU may occur more than once.
type checkout struct {
	customer int32
	key      int64
	skus     []int32
}

func (c checkout) getAmount() int64 { return unitPrice * int64(len(c.skus)) }

// zipfCumulative[i] is the total weight of ranks 1..i+1 for s = 1.0.
// rand.Zipf cannot be used because it requires s > 1.
var zipfCumulative = func() []float64 {
	cumulative := make([]float64, skuCount-1)
	total := 0.0
	for index := range cumulative {
		total += 1 / float64(index+1)
		cumulative[index] = total
	}
	return cumulative
}()

// generateBatch returns batchSize checkouts in ascending customer order, which is the account lock order.
func generateBatch(batchSize int) []checkout {
	batch := make([]checkout, batchSize)
	for index := range batch {
		batch[index] = generateCheckout()
	}
	slices.SortFunc(batch, func(a, b checkout) int { return cmp.Compare(a.customer, b.customer) })
	return batch
}

func generateCheckout() checkout {
	lineCount := [10]int{1, 1, 1, 1, 1, 1, 1, 2, 2, 3}[rand.IntN(10)]
	skus := make([]int32, lineCount)
	for index := range skus {
		if index == 0 && rand.IntN(5) == 0 {
			skus[index] = hotSKU
			continue
		}
		rank, _ := slices.BinarySearch(zipfCumulative, rand.Float64()*zipfCumulative[skuCount-2])
		skus[index] = int32(rank + 1)
	}
	// The key is 41 bits of Unix milliseconds followed by 22 random bits.
	key := time.Now().UnixMilli()<<22 | rand.Int64N(1<<22)
	return checkout{customer: rand.Int32N(customerCount), key: key, skus: skus}
}

// aggregateDemand returns the distinct SKUs of batch and their quantities in descending SKU
// order. That lock order prevents deadlocks and locks the most contended row last.
func aggregateDemand(batch []checkout) (skus, quantities []int32) {
	var lines []int32
	for _, c := range batch {
		lines = append(lines, c.skus...)
	}
	slices.Sort(lines)
	for _, sku := range slices.Backward(lines) {
		if len(skus) == 0 || skus[len(skus)-1] != sku {
			skus, quantities = append(skus, sku), append(quantities, 0)
		}
		quantities[len(quantities)-1]++
	}
	return skus, quantities
}
