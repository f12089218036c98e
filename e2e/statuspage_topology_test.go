package e2e

import (
	"fmt"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/version"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestStatusPageShowsSparesVersionsAndReplacement(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{SpareOrderNodeCount: 2, SparePaymentNodeCount: 1})
	page := openStatusPage(t, c.ListAPIURLs()[1])
	page.signIn(c.Tokens.Admin[0])
	page.waitForText("#topology", `(?s)Cluster version\s+`+fmt.Sprint(version.Supported.Max)+`\n.*Releases\s+\S+ on 13 nodes\n.*Order spares\s+2 of 2 healthy\n.*Payment spares\s+1 of 1 healthy\n.*Operations\s+none`)
	page.waitForText("#zones", `spare-order-1\s*spare`)

	c.RequireNoError(c.Kill("spare-order-2"))
	page.waitForText("#topology .failed", `1 of 2 healthy`)

	// The spare cannot hear its replica set under either name, so the replacement keeps running.
	c.RequireNoError(c.PartitionOneWay(t.Context(), c.RequireNodes("group:payment-0")[1:], []string{"payment-1", "spare-payment-1"}))
	c.RequireCommand("settings", "dead_node_timeout=10s")
	c.RequireNoError(c.Kill("payment-1"))
	page.waitForText("#topology", `(?s)Payment spares\s+none\n.*Operations\s+replace: spare-payment-1 joins its replica set.*Retired\s+payment-1`)
	c.RequireNoError(c.Heal(t.Context()))
	page.waitForText("#topology", `Operations\s+none`)
}
