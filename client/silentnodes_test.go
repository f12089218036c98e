package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client"
)

// submitCheckouts returns the count of those that have committed.
func submitCheckouts(c *client.Client, count int) *atomic.Int64 {
	commitCount := new(atomic.Int64)
	for range count {
		c.Submit(&client.Submission{Request: newCheckout("key"), OnReply: func(reply client.Reply) {
			if reply.StatusCode == http.StatusCreated {
				commitCount.Add(1)
			}
		}})
	}
	return commitCount
}

// The attempt timeout is an hour, so only an unanswered ping can free a checkout.
func TestUnroutedHTTP1CheckoutsLeavePausedNode(t *testing.T) {
	const checkoutCount = 200
	cluster := startFakeCluster(t, 2)
	paused, working := cluster.nodes[0], cluster.nodes[1]
	c := newClient(t, client.Config{
		Endpoints: []string{paused.URL, working.URL}, AttemptTimeout: time.Hour, RetryTimeout: time.Hour, DisableRouting: true, DisableHTTP2: true,
	})
	paused.isPaused.Store(true)
	waitForCount(t, submitCheckouts(c, checkoutCount), checkoutCount)
}
