package loadsim

import (
	"fmt"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	largeCartCount = 8000
	// maxP99BesideLargeCarts applies to unrelated checkouts.
	maxP99BesideLargeCarts = 200 * time.Millisecond
)

// createLargeCarts commits cartCount checkouts, or holds that expire in the second after expiresAt.
func createLargeCarts(c *Cluster, operation schema.Operation, cartCount int, expiresAt time.Duration) (ids []schema.OrderID) {
	const concurrency = 100
	g := c.generators[0]
	for index := 0; len(g.largeRecords) < cartCount; c.Run(5 * time.Millisecond) {
		for ; index < cartCount && g.activeCounts[largeWrite] < concurrency; index++ {
			request := schema.Request{Operation: operation, Owner: formatCustomer(index), Key: []byte("large")}
			if operation == schema.Hold {
				request.Amount = int64((expiresAt-c.now)/time.Second) + 1
			}
			for line := range maxLineCount {
				request.Cart.Lines = append(request.Cart.Lines, schema.Line{SKU: formatSKU((index*maxLineCount + line) % c.SKUCount), Quantity: 1, UnitPrice: unitPrice})
			}
			g.startOperation(largeWrite, c.now, g.newCall(layout.Order, request))
		}
	}
	for _, encoded := range g.largeRecords {
		record, _ := schema.DecodeRecord(encoded)
		ids = append(ids, record.GetOrderID())
	}
	g.largeRecords = nil
	return ids
}

// runCheckoutsUntil calls isDone every 100 ms, and checks each second until that is true, which must take at most maxDuration.
func runCheckoutsUntil(t *testing.T, c *Cluster, maxDuration time.Duration, isDone func() bool) {
	t.Helper()
	c.SetLoad(Load{Rate: 1000})
	for second, isLast := 0, false; !isLast && !t.Failed(); second++ {
		phase := c.Run(0)
		for range 10 {
			phase.End = c.Run(100 * time.Millisecond).End
			isLast = isDone()
		}
		s := phase.Summarize()
		isExpected := s.P99 <= maxP99BesideLargeCarts && s.ShedCount == 0 && s.FailoverCount == 0 && time.Duration(second)*time.Second < maxDuration
		expectSummary(t, fmt.Sprint("second ", second), s, isExpected)
	}
}

func TestMassReturnOfLargeCartsDoesNotDelayCheckouts(t *testing.T) {
	t.Parallel()
	for creation, end := range map[schema.Operation]schema.Operation{schema.Checkout: schema.Refund, schema.Hold: schema.ReleaseHold} {
		t.Run(fmt.Sprint("operation ", end), func(t *testing.T) {
			t.Parallel()
			c := Start(Options{Seed: *seed})
			g := c.generators[0]
			for _, id := range createLargeCarts(c, creation, largeCartCount, time.Hour) {
				request := schema.Request{Operation: end, Order: id, Key: []byte("end"), Restock: true}
				call := g.newCall(layout.Order, request)
				call.Group = c.Layout.FindGroup(layout.Order, id.Slot)
				g.startOperation(largeWrite, c.now, call)
			}
			runCheckoutsUntil(t, c, 10*time.Second, func() bool { return len(g.largeRecords) == largeCartCount })
		})
	}
}

func TestBurstOfLargeExpiriesDoesNotDelayCheckouts(t *testing.T) {
	t.Parallel()
	c := Start(Options{Seed: *seed})
	expiresAt := c.now + 10*time.Second
	createLargeCarts(c, schema.Hold, largeCartCount, expiresAt)
	c.Run(expiresAt - c.now - time.Second)
	c.Partition(c.SelectNodes(config.RolePayment)...) // All holds are then due at once, and late, as at the end of a larger burst.
	c.Run(3 * time.Second)
	c.Heal()
	c.Run(200 * time.Millisecond)
	const maxInDoubtCount = 200 // The window has about 140 such holds.
	runCheckoutsUntil(t, c, 10*time.Second, func() (isDone bool) {
		isDone = true
		for _, group := range c.Layout.ListGroups(layout.Order) {
			m := c.machines[c.GetLeader(group.ID)]
			for _, replica := range m.process.engine.Replicas {
				if count := replica.GetStatus(m.convertTime(c.now)).InDoubt; replica.Group.ID == group.ID && count > maxInDoubtCount {
					t.Errorf("%s has %d transactions in doubt, expected at most %d", group.Name, count, maxInDoubtCount)
				}
			}
			active, _ := state.ScanPage(m.process.stores[group.ID], state.Holds, nil, 1, holds.IsActive)
			isDone = isDone && len(active) == 0
		}
		return isDone
	})
}

func TestLargeHoldsExpireInTimeBetweenDistantZones(t *testing.T) {
	t.Parallel()
	const holdCount, maxDelay = 2000, time.Second
	costs := NewLoopbackCosts()
	costs.ZoneRoundTrip = 60 * time.Millisecond
	c := Start(Options{Seed: *seed, Costs: costs, GroupCounts: config.GroupCounts{OrderGroups: 1, InventoryGroups: 1, PaymentGroups: 1}})
	expiresAt := c.now + 10*time.Second
	createLargeCarts(c, schema.Hold, holdCount, expiresAt)
	c.Run(expiresAt + time.Second + maxDelay - c.now)
	if active, _ := state.ScanPage(c.machines[c.GetLeader(0)].process.stores[0], state.Holds, nil, holdCount, holds.IsActive); len(active) > 0 {
		t.Errorf("%d of %d holds are active %v after the last one was due", len(active), holdCount, maxDelay)
	}
}
