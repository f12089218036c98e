package history

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/client"
)

const (
	accountsPerDataset = 10
	skusPerDataset     = 8
	recentCount        = 12
	// Authorizations are few, so that keys compete for them. Their amount covers any generated cart.
	authorizationsPerCustomer, authorizedAmount = 8, 10_000
)

// dataset is the few rows on which all clients contend for a while. Replacing it keeps each row's history short, which
// bounds the cost of the linearizability search.
type dataset struct {
	// The first customer and SKU are hot. The last of each is not created, though a deposit can open that account.
	customers []string
	skus      []client.NewSKU

	writeCount, abandonedCount, shortHoldCount atomic.Int64

	mutex sync.Mutex
	// checkouts has the latest checkouts and holds that were started. orders and holds have the latest that were seen committed.
	checkouts     []Request
	orders, holds []Response
}

func (r *Recorder) createDataset(ctx context.Context, index int, random *rand.Rand) (*dataset, error) {
	d := new(dataset)
	var accounts []client.NewAccount
	for i := range accountsPerDataset + 1 {
		d.customers = append(d.customers, r.AddPrefix(fmt.Sprintf("%d-customer-%d", index, i)))
		accounts = append(accounts, client.NewAccount{CustomerID: d.customers[i], Balance: random.Int64N(1500)})
	}
	for i := range skusPerDataset + 1 {
		d.skus = append(d.skus, client.NewSKU{SKU: r.AddPrefix(fmt.Sprintf("%d-sku-%d", index, i)), Price: 10 + random.Int64N(90), Stock: random.Int64N(60)})
	}
	accounts[0].Balance += 3000
	d.skus[0].Stock += 50
	d.skus[1].PurchaseLimit = new(int64(3))
	// The sale opens and closes while the clients use these rows.
	startsAt := time.Now().UTC().Truncate(time.Millisecond).Add(time.Duration(random.IntN(500)) * time.Millisecond)
	d.skus[2].Stock += 30
	d.skus[2].Sale = &client.Sale{Price: 5, StartsAt: startsAt, EndsAt: startsAt.Add(time.Second), PurchaseLimit: new(int64(2))}
	return d, r.CreateRows(ctx, accounts[:accountsPerDataset], d.skus[:skusPerDataset])
}

func selectSkewed[T any](random *rand.Rand, values []T) T {
	switch draw := random.IntN(100); {
	case draw < 2:
		return values[len(values)-1]
	case draw < 30:
		return values[0]
	}
	return values[random.IntN(len(values)-1)]
}

func appendRecent[T any](d *dataset, values *[]T, value T) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	*values = append((*values)[max(0, len(*values)-recentCount+1):], value)
}

func selectRecent[T any](d *dataset, random *rand.Rand, values *[]T) (value T, exists bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(*values) == 0 {
		return value, false
	}
	return (*values)[random.IntN(len(*values))], true
}

func (d *dataset) generateWrite(random *rand.Rand) Request {
	request := Request{Owner: selectSkewed(random, d.customers), Key: fmt.Sprint("key-", d.writeCount.Add(1))}
	order, hasOrder := selectRecent(d, random, &d.orders)
	switch draw := random.IntN(100); {
	case draw < 12:
		request.Operation, request.Amount = Deposit, 1+random.Int64N(900)
	case draw < 17:
		request.Operation, request.Amount = Withdrawal, 1+random.Int64N(400)
	case draw < 25:
		deltas := []int64{-9, -2, 1, 3, 8}
		request.Operation, request.Owner, request.Amount = Adjustment, selectSkewed(random, d.skus).SKU, deltas[random.IntN(len(deltas))]
	case draw < 40 && hasOrder:
		request.Operation, request.Owner, request.OrderID, request.Restock = Refund, order.CustomerID, order.OrderID, random.IntN(3) > 0
		if random.IntN(3) > 0 {
			generatePart(random, &request, &order)
		}
	default:
		request.Operation, request.Amount = Checkout, random.Int64N(10)
		for range 1 + random.IntN(2)*random.IntN(4) {
			sku := selectSkewed(random, d.skus)
			if now := time.Now(); sku.Sale != nil && !now.Before(sku.Sale.StartsAt) && now.Before(sku.Sale.EndsAt) {
				sku.Price = sku.Sale.Price
			}
			if random.IntN(100) == 0 {
				sku.Price++
			}
			request.Lines = append(request.Lines, client.Line{SKU: sku.SKU, Quantity: 1 + random.Int64N(2), UnitPrice: sku.Price})
		}
		if random.IntN(4) == 0 {
			request.Payment = client.Payment{Authorization: fmt.Sprint("auth-", random.IntN(authorizationsPerCustomer)), Amount: authorizedAmount}
		}
		if hold, hasHold := d.selectNewHold(random); draw >= 90 && hasHold {
			generateHoldEnd(random, &request, &hold)
		} else if draw >= 80 {
			d.convertToHold(random, &request)
		}
		if request.Operation != Release {
			appendRecent(d, &d.checkouts, request)
		}
	}
	return request
}

// generateCompetitor returns a request with the same key: a duplicate, a conflicting body or a cancellation.
func generateCompetitor(random *rand.Rand, request Request) Request {
	switch draw := random.IntN(10); {
	case draw < 2 && (request.Operation == Checkout || request.Operation == Hold):
		return Request{Operation: Cancel, Owner: request.Owner, Key: request.Key}
	case draw < 4 && request.Operation == Refund:
		request.Restock = !request.Restock
	case draw < 3 && request.isCardPayment():
		request.Payment.Authorization += "-other"
	case draw < 4:
		request.Amount = 2*request.Amount + 3
	default:
		request.Lines = slices.Clone(request.Lines)
		slices.Reverse(request.Lines)
	}
	return request
}

func (d *dataset) generateRead(random *rand.Rand) Request {
	operations := []Operation{GetAccount, GetAccount, ListOrders, ListCharges, GetSKU, GetSKU, GetAvailability, GetOutcome, GetOrder, GetCharge, GetHold}
	request := Request{Operation: operations[random.IntN(len(operations))], Owner: selectSkewed(random, d.customers)}
	switch request.Operation {
	case GetSKU, GetAvailability:
		request.Owner = selectSkewed(random, d.skus).SKU
	case GetOutcome:
		checkout, exists := selectRecent(d, random, &d.checkouts)
		if !exists {
			return d.generateRead(random)
		}
		request.Owner, request.Key = checkout.Owner, checkout.Key
	case GetHold:
		hold, exists := selectRecent(d, random, &d.holds)
		if !exists {
			return d.generateRead(random)
		}
		request.Owner, request.HoldID = hold.CustomerID, hold.HoldID
	case GetOrder, GetCharge:
		order, exists := selectRecent(d, random, &d.orders)
		if !exists {
			return d.generateRead(random)
		}
		request.Owner, request.OrderID = order.CustomerID, order.OrderID
	}
	return request
}
