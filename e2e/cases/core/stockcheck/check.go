package main

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"
)

const (
	maxStock        = 1000
	notLinearizable = "HISTORIES WITHOUT A SERIAL ORDER"
	neverShort      = "DECLINES WITHOUT A SHORTAGE OF COMMITTED STOCK"
)

// operation requires a stock from minStock to maxStock, and adds delta to it.
type operation struct {
	name                       string
	start, end, earliestCommit time.Duration
	delta, minStock, maxStock  int
}

// hasSerialOrder searches all orders of the operations outside doneMask, of which there are at most 64.
func hasSerialOrder(operations []operation, doneMask uint64, stock int, failedMasks map[uint64]bool) bool {
	if failedMasks[doneMask] {
		return false
	}
	firstEnd := time.Duration(math.MaxInt64)
	for i, o := range operations {
		if doneMask>>i&1 == 0 {
			firstEnd = min(firstEnd, o.end)
		}
	}
	var candidates []int
	for i, o := range operations {
		switch {
		case doneMask>>i&1 == 1 || o.start > firstEnd || stock < o.minStock || stock > o.maxStock:
		case o.delta == 0: // It excludes no order of the others.
			return hasSerialOrder(operations, doneMask|1<<i, stock, failedMasks)
		default:
			candidates = append(candidates, i)
		}
	}
	failedMasks[doneMask] = true
	return firstEnd == math.MaxInt64 || slices.ContainsFunc(candidates, func(i int) bool {
		return hasSerialOrder(operations, doneMask|1<<i, stock+operations[i].delta, failedMasks)
	})
}

// mayHaveBeenShort counts each credit only from its acknowledgement, and each debit from its earliest possible commit.
func mayHaveBeenShort(decline operation, initialStock int, operations []operation) bool {
	return slices.ContainsFunc(operations, func(candidate operation) bool {
		moment, stock := min(max(candidate.earliestCommit, decline.start), decline.end), initialStock
		for _, o := range operations {
			if o.delta > 0 && o.end < moment || o.delta < 0 && o.earliestCommit <= moment {
				stock += o.delta
			}
		}
		return stock <= decline.maxStock
	})
}

func checkHistory(sku string, initialStock int, operations []operation, counts map[string]int) {
	slices.SortFunc(operations, func(a, b operation) int { return cmp.Compare(a.start, b.start) })
	report := func(violation, detail string) {
		if counts[violation]++; counts[violation] == 1 {
			fmt.Printf("%s: %s with stock %d %s\n", violation, sku, initialStock, detail)
			for _, o := range operations {
				if violation == notLinearizable || o.delta != 0 {
					fmt.Printf("  %v to %v, commit after %v: %s %+d, stock %d to %d\n", o.start, o.end, o.earliestCommit, o.name, o.delta, o.minStock, o.maxStock)
				}
			}
		}
	}
	if counts["histories"]++; !hasSerialOrder(operations, 0, initialStock, map[uint64]bool{}) {
		report(notLinearizable, "")
	}
	for _, o := range operations {
		if counts[o.name]++; o.name == "decline" && !mayHaveBeenShort(o, initialStock, operations) {
			report(neverShort, fmt.Sprintf("declined %d units from %v to %v", o.maxStock+1, o.start, o.end))
		}
	}
}
