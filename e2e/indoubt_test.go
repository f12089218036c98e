package e2e

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/history"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// prepareProbeCheckouts returns checkouts that hold reservations in both databases. If isDecided, their commits are
// acknowledged and not delivered; otherwise they have no decision. The hold stays in effect.
func (c *checkedCluster) prepareProbeCheckouts(isDecided bool) []history.Request {
	c.t.Helper()
	ctx, requests := c.t.Context(), c.newProbeCheckouts()
	if isDecided {
		c.RequireNoError(c.HoldDelivery(ctx))
		c.requireCommitted(requests)
		return requests
	}
	c.RequireNoError(c.HoldDecisions(ctx))
	clustertest.WaitUntil(c.t, "the checkouts are prepared", func() error {
		mapConcurrently(requests, func(request history.Request) *history.Call {
			return c.Send(ctx, c.ListAPIURLs()[0], request, 100*time.Millisecond)
		})
		for _, line := range c.probeLines {
			bounds := c.sendUntilAnswered([]history.Request{{Operation: history.GetAvailability, Owner: line.SKU}})[0].Response
			if reserved := bounds.MaxStock - bounds.MinStock; reserved < int64(len(requests)) {
				return fmt.Errorf("%s has %d reserved units, expected %d", line.SKU, reserved, len(requests))
			}
		}
		for _, group := range c.CollectStatus(ctx).Groups {
			if group.InDoubt == 0 {
				return fmt.Errorf("group %s has no transaction in doubt", group.Name)
			}
		}
		return nil
	})
	return requests
}

// listLeaderFirst returns a group's members, starting with its leader.
func (c *checkedCluster) listLeaderFirst(group string) []string {
	leader := c.RequireLeader(group)
	return append([]string{leader}, slices.DeleteFunc(c.RequireNodes("group:"+group), func(name string) bool { return name == leader })...)
}

func TestNetworkSplitAfterBothPrepares(t *testing.T) {
	t.Parallel()
	for _, holders := range []string{"no replica", "a minority", "a majority"} {
		t.Run("decision on "+holders, func(t *testing.T) {
			c := startLoadedCluster(t)
			for _, side := range []string{"minority", "majority", "order database"} {
				t.Log("the coordinator is in the", side)
				c.splitAfterPrepares(holders, side)
			}
			c.checkHistory()
		})
	}
}

func (c *checkedCluster) splitAfterPrepares(holders, coordinatorSide string) {
	ctx, requests := c.t.Context(), c.prepareProbeCheckouts(holders == "a majority")
	coordinators, payers := c.listLeaderFirst("order-1"), c.listLeaderFirst("payment-0")
	separated := map[string][]string{
		"minority":       slices.Concat(coordinators[:2], payers[:2]),
		"majority":       slices.Concat(coordinators[3:], payers[:2]),
		"order database": payers,
	}[coordinatorSide]
	if holders == "a minority" {
		// Three replicas never write the decision, and lose it with their processes.
		c.RequireNoError(c.StallDisk(ctx, coordinators[2:]...))
		c.RequireNoError(c.ReleaseDecisions(ctx))
		time.Sleep(50 * time.Millisecond)
		c.RequireNoError(c.Kill(coordinators[2:]...))
	}
	c.RequireNoError(c.Isolate(ctx, separated...))
	if holders == "a minority" {
		c.restartAndIsolate(coordinators[2:], separated)
	}
	c.RequireNoError(c.ReleaseDecisions(ctx))
	if coordinatorSide == "order database" {
		// The accounts are in doubt, and the payment database must not resolve them by itself.
		reads := mapConcurrently(c.probeCustomers, func(customer string) *history.Call {
			return c.Send(ctx, c.getURL(payers[0]), history.Request{Operation: history.GetAccount, Owner: customer}, silenceDuration)
		})
		if holders == "no replica" && slices.ContainsFunc(reads, func(call *history.Call) bool { return !call.IsUnknown() }) {
			c.t.Fatalf("the payment database answered a read of an account in doubt: %v", reads)
		}
	} else {
		c.requireNoAnswer(separated...)
		c.requireCommitted(requests)
		c.waitForProgress()
	}
	c.unansweredCheckouts = append(c.unansweredCheckouts, requests...)
	c.healAndWait()
}

// restartAndIsolate starts nodes without letting them cross the partition, which a restarted node forgets.
func (c *checkedCluster) restartAndIsolate(names, separated []string) {
	others := c.ListOtherNodes(separated...)
	for _, side := range [][]string{separated, others} {
		if restarted := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(side, name) }); len(restarted) > 0 {
			c.restartNodes(restarted...)
			c.RequireNoError(c.Isolate(c.t.Context(), separated...))
		}
	}
}

// The backlog is on one SKU, so building it also shows that thousands of reservations block no other checkout.
func TestBacklogResolvesWithoutClientTraffic(t *testing.T) {
	const decidedCount, undecidedCount, accountCount, initialStock = 6000, 4000, 200, int64(1e9)
	c := startLoadedCluster(t)
	store := createShop(t, c.Cluster, initialStock, 0)
	var accounts []client.NewAccount
	for i := range accountCount {
		accounts = append(accounts, client.NewAccount{CustomerID: fmt.Sprint("shopper-", i), Balance: 1e9})
	}
	_, err := store.CreateAccounts(t.Context(), accounts)
	c.RequireNoError(err)
	var checkouts []client.CheckoutRequest
	generateBatch := func() []client.CheckoutRequest {
		for i := range client.MaxBatchSize {
			checkout := newTentCheckout(fmt.Sprint("key-", len(checkouts)), 1)
			checkout.CustomerID = accounts[i%accountCount].CustomerID
			checkouts = append(checkouts, checkout)
		}
		return checkouts[len(checkouts)-client.MaxBatchSize:]
	}
	inventory := c.GetConfig().Layout.FindGroup(layout.Inventory, layout.HashSlot([]byte("tent")))
	countReservations := func() int { return c.CollectStatus(t.Context()).Groups[inventory].InDoubt }

	c.RequireNoError(c.HoldDelivery(t.Context()))
	orderIDs := map[string]string{}
	clustertest.WaitUntil(t, "the decided backlog is built", func() error {
		for _, result := range store.CheckoutBatch(t.Context(), generateBatch()) {
			c.RequireNoError(result.Err)
			orderIDs[result.Order.IdempotencyKey] = result.Order.OrderID
		}
		if count := countReservations(); count < decidedCount {
			return fmt.Errorf("%d reservations, expected %d", count, decidedCount)
		}
		return nil
	})
	c.RequireNoError(c.HoldDecisions(t.Context()))
	heldContext, disconnect := context.WithCancel(t.Context())
	defer disconnect()
	var senders sync.WaitGroup
	for range undecidedCount / client.MaxBatchSize {
		batch := generateBatch()
		senders.Go(func() { store.CheckoutBatch(heldContext, batch) })
	}
	c.waitForStatus("the undecided backlog is built", func(report *operator.Report) bool {
		count := 0
		for _, group := range c.GetConfig().Layout.ListGroups(layout.Order) {
			count += report.Groups[group.ID].InDoubt
		}
		return count >= undecidedCount && report.Groups[inventory].InDoubt >= undecidedCount
	})
	disconnect()
	senders.Wait()
	c.workload.Stop()

	// The coordinators lose their quorum and the participants a leader. The restart also ends the holds.
	c.restartNodes(c.RequireNodes("database:order", "leader:payment-0")...)
	c.RequireReady()
	c.waitUntilNothingIsInDoubt()

	for _, result := range store.CheckoutBatch(t.Context(), checkouts) {
		c.RequireNoError(result.Err)
		if expected, isAcknowledged := orderIDs[result.Order.IdempotencyKey]; isAcknowledged && result.Order.OrderID != expected {
			t.Fatalf("key %s has order %s, expected %s", result.Order.IdempotencyKey, result.Order.OrderID, expected)
		}
	}
	sku, err := store.GetSKU(t.Context(), "tent")
	c.RequireNoError(err)
	if soldCount := initialStock - sku.Stock; soldCount != int64(len(checkouts)) {
		t.Errorf("%d units are sold, expected %d", soldCount, len(checkouts))
	}
	c.checkHistory()
}
