package client

import (
	"errors"
	"net/http"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

// HTTP/1.1 reports no silence of a node that has only a few exchanges.
func TestPatchLeavesUnresponsiveFormerLeaderWithoutPings(t *testing.T) {
	former, startedAt := new(node), httpclient.Now()-formerLeaderTimeout
	former.answeredAt.Store(int64(startedAt))
	var c call
	c.initialize(t.Context(), &Client{config: Config{RetryTimeout: time.Hour}}, &request{isBulk: true, startHedge: func(*node, bool) {}})
	c.exchange.Method, c.exchange.StartedAt, c.node, c.wasLeader = http.MethodPatch, startedAt, former, true
	c.group.leader.Store(new(node))
	if err := c.HandleStall(false); !errors.Is(err, errSilent) {
		t.Errorf("HandleStall returned %v, expected %v", err, errSilent)
	}
}
