package loadsim

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// With slow order nodes, the payment group's vote on a sold-out cart often arrives first.
func TestSellOutWithSlowInventoryIsAnswered(t *testing.T) {
	t.Parallel()
	const rate = 20_000
	c := Start(Options{Seed: *seed, Balance: schema.MaxAmount})
	c.SetConditions(Conditions{Slowdown: 3}, c.SelectNodes(config.RoleOrder)...)
	c.SetLoad(Load{Rate: rate, SoldOutPercent: 97})
	s := c.Run(time.Second).Summarize()
	expectSummary(t, "the sell-out", s, s.CommitRate >= 0.9*rate)
}
