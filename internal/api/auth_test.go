package api

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestEveryBitOfATokenCounts(t *testing.T) {
	for size := 1; size <= 45; size++ {
		token := bytes.Repeat([]byte{'t'}, size)
		tokens := [][]byte{token}
		expectEqual(t, "the token matches", true, containsToken(tokens, bytes.Clone(token)))
		expectEqual(t, "its prefix or extension matches", false, containsToken(tokens, token[1:]) || containsToken(tokens, append([]byte{'t'}, token...)))
		for bit := range 8 * size {
			candidate := bytes.Clone(token)
			candidate[bit/8] ^= 1 << (bit % 8)
			expectEqual(t, string(candidate)+" matches", false, containsToken(tokens, candidate))
		}
	}
}

func TestHealthCheckMatchesOnlyHashOfStorefrontToken(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	for hash, expectedStatus := range map[string]int{
		config.HashClusterToken(f.config.ClusterID, f.tokens.Storefront[0]): http.StatusOK,
		config.HashClusterToken(f.config.ClusterID, f.tokens.Admin[0]):      http.StatusServiceUnavailable,
		config.HashClusterToken("another", f.tokens.Storefront[0]):          http.StatusServiceUnavailable,
		"": http.StatusServiceUnavailable,
	} {
		f.send("GET /healthz?storefront_hash="+hash, "", "Authorization", "").expectResponse(expectedStatus)
	}
}

func TestWaitingFeedRequestGetsNoEventAfterRevocation(t *testing.T) {
	var isRevoked atomic.Bool
	var readCount atomic.Int64
	f := newFixture(t, func(_ layout.GroupID, request *schema.Request) schema.Response {
		page, change := schema.PageBuilder{}, schema.FeedChange{}
		if request.Operation == schema.WatchEvents {
			change.AddBucket(3)
			time.Sleep(time.Millisecond)
			return schema.Response{Body: change.Append(nil)}
		}
		if readCount.Add(1); isRevoked.Load() {
			page.Add(schema.AppendEvent(nil, newRecord(schema.OK, &schema.Request{Operation: schema.Checkout}).Append(nil), nil))
		}
		return schema.Response{Body: page.Finish([]byte{1}, false)}
	})
	replies := make(chan reply)
	go func() {
		replies <- f.send("GET /v1/events?partition=3/256&wait=30", "", "Authorization", "Bearer "+f.tokens.Events[0])
	}()
	waitUntil(t, "the request waits", func() bool { return readCount.Load() > 0 })
	requireNoError(t, f.config.StartTokenRotation(config.EventsToken))
	requireNoError(t, f.config.FinishTokenRotation(config.EventsToken))
	requireNoError(t, f.server.Reload(f.config))
	isRevoked.Store(true)
	(<-replies).expectResponse(http.StatusUnauthorized)
}

func TestTopologyRevokesTokenOfOutdatedDirectory(t *testing.T) {
	f := newFixture(t, nil)
	topology := f.config.GetTopology()
	topology.RevokeTokens([]string{config.HashToken(f.tokens.Storefront[0])})
	view, err := f.config.ApplyTopology(topology)
	requireNoError(t, err)
	f.server.SetConfig(view)
	f.send("GET /v1/routing", "", "Authorization", "Bearer "+f.tokens.Storefront[0]).expectResponse(http.StatusUnauthorized)
	f.send("GET /v1/routing", "").expectResponse(http.StatusOK)
	if problems := f.server.problems.List(); len(problems) != 1 || problems[0].Kind != control.OutdatedTokenProblem {
		t.Errorf("the problems are %v, expected outdated_token", problems)
	}
	requireNoError(t, f.config.StartTokenRotation(config.StorefrontToken))
	requireNoError(t, f.config.FinishTokenRotation(config.StorefrontToken))
	requireNoError(t, f.server.Reload(view))
	expectEqual(t, "problems after the distribution", 0, len(f.server.problems.List()))
}

func TestTopologyTokenReadsOnlyTopology(t *testing.T) {
	f := newFixture(t, nil)
	authorization := "Bearer " + config.DeriveTopologyTokens(f.tokens.Admin)[0]
	f.send("GET /v1/topology", "", "Authorization", authorization).expectResponse(http.StatusOK)
	for _, target := range []string{"GET /v1/status", "GET /v1/routing", "GET /v1/events", "GET /metrics", "POST /v1/topology/changes"} {
		f.send(target, "", "Authorization", authorization).expectResponse(http.StatusForbidden)
	}
}
