package e2e

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/salvage"
)

// crashLeaderWithDecision leaves the commit of a checkout on the disk of order-0's leader alone, which stays stopped.
func crashLeaderWithDecision(s shop, key string) (leader string, followers []string) {
	c, ctx := s.c, s.t.Context()
	leader = c.RequireLeader("order-0")
	followers = slices.DeleteFunc(c.RequireNodes("group:order-0"), func(name string) bool { return name == leader })
	c.RequireNoError(c.HoldDecisions(ctx))
	requestContext, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() { _, _ = s.Checkout(requestContext, newTentCheckout(key, 1)) }() // It gets no answer.
	clustertest.WaitUntil(s.t, "the checkout is prepared", func() error {
		for _, group := range c.CollectStatus(ctx).Groups {
			if group.InDoubt == 0 {
				return errors.New(group.Name + " has no transaction in doubt")
			}
		}
		return nil
	})
	c.RequireNoError(c.StallDisk(ctx, followers...))
	c.RequireNoError(c.ReleaseDecisions(ctx))
	time.Sleep(300 * time.Millisecond)
	cancel()
	c.RequireNoError(c.Kill(c.ListNodes()...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{}, c.ListOtherNodes(leader)...))
	return leader, followers
}

func TestSalvageLeavesOutCheckoutThatSuccessorAborted(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var dumps dumpSet
	var leader string
	var followers []string
	runStep(t, "source", singleGroups, func(t *testing.T, c *clustertest.Cluster) {
		createShop(t, c, 1, 1000)
		s := openShop(t, c)
		s.requireTotals(1, 1000)
		leader, followers = crashLeaderWithDecision(s, "aborted")
		clustertest.WaitUntil(t, "the participants have aborted the checkout", func() error {
			_, skuErr := s.GetSKU(t.Context(), "tent")
			_, accountErr := s.GetAccount(t.Context(), "alice")
			return errors.Join(skuErr, accountErr)
		})
		s.requireTotals(1, 1000)
		dumps = killAndDump(t, c, directory)
	})
	all := runSalvage(t, mixDumps(dumps, nil)...)
	if len(all.Corrections) > 0 {
		t.Errorf("the dumps of all disks need the corrections %+v, expected none", all.Corrections)
	}
	withoutSuccessor := runSalvage(t, append(dumps[layout.Payment], filepath.Join(directory, leader), "--missing", strings.Join(followers, ","))...)
	withoutSuccessor.requireListed(t, salvage.RecordVoided, "aborted")
	for _, result := range []*salvaged{all, withoutSuccessor} {
		result.restore(t, func(s shop) { s.requireTotals(1, 1000) })
	}
}

func TestSalvageKeepsAcknowledgedWritesThatWereNotDelivered(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	var dumps dumpSet
	var orderNodes []string
	var sale, cardSale *client.Order
	runWithoutElection(t, singleGroups, func(t *testing.T, c *clustertest.Cluster, hasElected func() bool) bool {
		createShop(t, c, 10, 1000)
		s := openShop(t, c)
		s.requireTotals(10, 1000)
		c.RequireNoError(c.HoldDelivery(t.Context()))
		_, err := s.CreateAccounts(t.Context(), []client.NewAccount{{CustomerID: "alice", Balance: 5}, {CustomerID: "bob", Balance: 7}})
		c.RequireNoError(err)
		sale, cardSale = s.buy("sale", 2, ""), s.buy("card-sale", 1, "auth-1")
		if hasElected() {
			return false
		}
		dumps, orderNodes = killAndDump(t, c, directory), c.RequireNodes("group:order-0")
		return true
	})
	withoutOrders := runSalvage(t, append(dumps[layout.Payment], "--missing", strings.Join(orderNodes, ","))...)
	withoutOrders.requireListed(t, salvage.UndecidedCreation, "bob")
	for _, expected := range []salvage.Correction{{OrderID: sale.OrderID, Amount: 200}, {OrderID: cardSale.OrderID, Amount: 100, Detail: "auth-1"}} {
		if !slices.ContainsFunc(withoutOrders.Corrections, func(c salvage.Correction) bool {
			return c.Kind == salvage.UndecidedCharge && c.OrderID == expected.OrderID && c.Amount == expected.Amount && strings.Contains(c.Detail, expected.Detail)
		}) {
			t.Errorf("the report has %+v, expected a %s like %+v", withoutOrders.Corrections, salvage.UndecidedCharge, expected)
		}
	}
	result := runSalvage(t, mixDumps(dumps, nil)...)
	if slices.ContainsFunc(result.Corrections, func(c salvage.Correction) bool { return strings.HasPrefix(string(c.Kind), "undecided") }) {
		t.Errorf("the report has %+v, expected no undecided write", result.Corrections)
	}
	result.requireListed(t, salvage.RowRecovered, "bob")
	result.restore(t, func(s shop) {
		s.requireTotals(7, 800)
		if account, err := s.GetAccount(s.t.Context(), "bob"); err != nil || account.Balance != 7 {
			s.t.Errorf("the account is %+v with the error %v, expected the balance 7", account, err)
		}
	})
}
