package e2e

import (
	"os"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// A committed checkout's account is damaged on all five replicas before they apply its charge.
func TestLostRowWithAcceptedChangeStopsOnlyItsOwnRequests(t *testing.T) {
	const accountCount = 1000
	t.Parallel()
	c := startPaymentStore(t)
	c.createAccounts(0, accountCount, 1)
	c.restartNodes(c.nodes...)
	c.RequireReady()
	c.waitForLogTruncation()
	c.RequireNoError(c.HoldDelivery(t.Context()))
	clustertest.WaitUntil(t, "the first account's checkout commits", newCheckoutCheck(t, c.Cluster, "order-1", formatCustomer(0)))
	c.RequireNoError(c.Kill(c.nodes...))
	copyPath := c.findLargestTable(c.nodes[0], "payment-0")
	intactCopy, err := os.ReadFile(copyPath)
	c.RequireNoError(err)
	for _, name := range c.nodes {
		c.flipBit(c.findLargestTable(name, "payment-0"), func(int) int { return 100 })
	}
	c.restartNodes(c.nodes...)
	c.RequireNoError(c.ReleaseDecisions(t.Context()))
	clustertest.WaitUntil(t, "an intact account's checkout commits", newCheckoutCheck(t, c.Cluster, "order-1", formatCustomer(accountCount-1)))
	c.waitForStatusText("wait for their unreadable earlier values", c.nodes...)
	if c.checkBalance(0, 900) == nil {
		t.Fatal("the lost account is readable")
	}

	// The first node's checkpoint has the charge as a deferred change, which its returned copy completes.
	c.RequireNoError(c.Kill(c.nodes[0]))
	c.RequireNoError(os.WriteFile(copyPath, intactCopy, 0o600))
	c.restartNodes(c.nodes[0])
	clustertest.WaitUntil(t, "the first account is charged", func() error { return c.checkBalance(0, 900) })
}
