package audit

import (
	"context"
	"hash/maphash"
	"slices"
	"sync"

	"heathmoor.example/checkoutdb/client"
)

type authorization struct{ customerID, value string }

// authorizationHashes has the hash of each card charge's authorization. Equal hashes share a stripe.
type authorizationHashes [64]struct {
	sync.Mutex
	hashes []uint64
}

func (a *auditor) recordAuthorization(charge *client.Charge) {
	if charge.Authorization == "" {
		return
	}
	hash := maphash.Comparable(a.seed, authorization{charge.CustomerID, charge.Authorization})
	stripe := &a.authorizations[hash%uint64(len(a.authorizations))]
	stripe.Lock()
	defer stripe.Unlock()
	stripe.hashes = append(stripe.hashes, hash)
}

// recordUnchargedOrder counts the authorization of an order as if its charge existed.
func (a *auditor) recordUnchargedOrder(order payment) {
	if order.authorization == "" {
		return
	}
	charge := &client.Charge{OrderID: order.orderID, CustomerID: order.customerID, Authorization: order.authorization}
	a.recordAuthorization(charge)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.unchargedOrders = append(a.unchargedOrders, charge)
}

func (h *authorizationHashes) findRepeated() map[uint64]bool {
	var sorts sync.WaitGroup
	for i := range h {
		sorts.Go(func() { slices.Sort(h[i].hashes) })
	}
	sorts.Wait()
	isRepeated := map[uint64]bool{}
	for i := range h {
		for j, hash := range h[i].hashes {
			if j > 0 && hash == h[i].hashes[j-1] {
				isRepeated[hash] = true
			}
		}
	}
	return isRepeated
}

// reportReusedAuthorizations lists the charges again if hashes repeat, to exclude a collision and to name the orders.
func (a *auditor) reportReusedAuthorizations(ctx context.Context) error {
	isRepeated := a.authorizations.findRepeated()
	if len(isRepeated) == 0 {
		return nil
	}
	var firstOrderIDs sync.Map
	checkCharge := func(charge *client.Charge) {
		used := authorization{charge.CustomerID, charge.Authorization}
		if used.value == "" || !isRepeated[maphash.Comparable(a.seed, used)] {
			return
		}
		first, _ := firstOrderIDs.LoadOrStore(used, charge.OrderID)
		if first != charge.OrderID {
			a.addMismatch(ReusedAuthorization, "authorization %q of customer %q pays for the orders %s and %s", used.value, used.customerID, first, charge.OrderID)
		}
	}
	for _, charge := range a.unchargedOrders {
		checkCharge(charge)
	}
	_, err := scanList(ctx, a.groups["payment"], a.client.ListCharges, checkCharge)
	return err
}
