package e2e

import (
	"context"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestLeaderThatReachesItsQuorumOnlyThroughARelayYields(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	store := createShop(t, c, 10, 1000)
	leader := c.RequireLeader("payment-0")
	followers := slices.DeleteFunc(c.RequireNodes("database:payment"), func(name string) bool { return name == leader })
	// The leader keeps one link, to a follower that is cut from the order database.
	c.RequireCommand("fault", "partition", leader, followers[0], "--from", "database:order")
	for _, follower := range followers[1:] {
		c.RequireCommand("fault", "partition", leader, "--from", follower)
	}
	clustertest.WaitUntil(t, "a checkout commits", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := store.Checkout(ctx, newTentCheckout("cart-1", 1))
		return err
	})
}
