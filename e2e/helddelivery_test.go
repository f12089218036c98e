package e2e

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// runWithoutElection repeats step on a new cluster while it returns false, which it may only if hasElected reports a new term.
// A new leader resolves the transactions in doubt despite HoldDelivery, which voids the premise of step. On a busy host,
// either a suspected failure or a leadership transfer by load can start a term.
func runWithoutElection(t *testing.T, options clustertest.Options, step func(t *testing.T, c *clustertest.Cluster, hasElected func() bool) bool) {
	const maxAttemptCount = 4
	isComplete := false
	for attemptCount := 0; !isComplete; attemptCount++ {
		if attemptCount == maxAttemptCount {
			t.Fatalf("each of %d clusters changed a leader while deliveries were held", maxAttemptCount)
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
