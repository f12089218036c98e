package e2e

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// runWithoutElection repeats step on a new cluster while it returns false, which it may only if hasElected reports an election.
// A new leader resolves the transactions in doubt despite HoldDelivery, so an election on a busy host voids the premise of step.
func runWithoutElection(t *testing.T, options clustertest.Options, step func(t *testing.T, c *clustertest.Cluster, hasElected func() bool) bool) {
	const maxAttemptCount = 4
	isComplete := false
	for attemptCount := 0; !isComplete; attemptCount++ {
		if attemptCount == maxAttemptCount {
			t.Fatalf("each of %d clusters elected a leader while deliveries were held", maxAttemptCount)
		}
		runStep(t, "held delivery", options, func(t *testing.T, c *clustertest.Cluster) {
			listTerms := func() (terms []uint64) {
				for _, group := range c.CollectStatus(t.Context()).Groups {
					terms = append(terms, group.Term)
				}
				return terms
			}
			initialTerms := listTerms()
			isComplete = step(t, c, func() bool { return !slices.Equal(listTerms(), initialTerms) })
		})
	}
}
