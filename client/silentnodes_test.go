package client_test

import (
	"context"
	"errors"
	"io"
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

// The attempt timeouts are an hour, so only a second copy can answer before the node resumes.
func TestPatchAtPausedNodeIsAlsoSentToAnother(t *testing.T) {
	const ok, conflict, timeout = http.StatusOK, http.StatusPreconditionFailed, http.StatusGatewayTimeout
	for name, test := range map[string]struct {
		firstStatus, secondStatus int
		expectedErr               error
	}{
		"the second applies": {conflict, ok, nil},
		"the first applies":  {ok, conflict, nil},
		"neither applies":    {conflict, conflict, client.PreconditionFailed},
		"the first is lost":  {timeout, conflict, client.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isPaused [2]atomic.Bool
			var patchCount atomic.Int64
			var endpoints []string
			secondAnswered := make(chan struct{})
			for index := range isPaused {
				server := newUnstartedServer(t, func(w http.ResponseWriter, r *http.Request) {
					status := ok
					if r.Method == http.MethodPatch {
						switch status = conflict; patchCount.Add(1) {
						case 1:
							isPaused[index].Store(true)
							select {
							case <-secondAnswered:
							case <-t.Context().Done():
							}
							status = test.firstStatus
							isPaused[index].Store(test.secondStatus == ok)
						case 2:
							defer close(secondAnswered)
							status = test.secondStatus
						}
					}
					w.WriteHeader(status)
					_, _ = io.WriteString(w, map[int]string{ok: `{"price":1}`, conflict: formatProblem("precondition_failed")}[status])
				})
				server.Listener = pausableListener{server.Listener, &isPaused[index]}
				server.Start()
				t.Cleanup(func() { isPaused[index].Store(false) })
				endpoints = append(endpoints, server.URL)
			}
			c := newClient(t, client.Config{Endpoints: endpoints, BulkAttemptTimeout: time.Hour, RetryTimeout: time.Hour, DisableRouting: true})
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, err := c.PatchSKU(ctx, "tent", client.SKUPatch{Price: new(int64(1)), IfMatch: `"0"`})
			if !errors.Is(err, test.expectedErr) || ctx.Err() != nil {
				t.Errorf("got the error %v, expected %v", err, test.expectedErr)
			}
		})
	}
}
