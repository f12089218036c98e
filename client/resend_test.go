package client

import (
	"net/http"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

func TestBatchHasLongestTimeoutOfItsItems(t *testing.T) {
	n := &node{client: &Client{config: Config{BatchSize: 10, BatchDelay: time.Hour}}}
	for _, timeout := range []time.Duration{time.Second, 2 * time.Second, time.Second} {
		item := new(call)
		item.exchange.Timeout = timeout
		n.addBatchItem(item)
	}
	n.batch.timer.Stop()
	if timeout := n.batch.open.exchange.Timeout; timeout != 2*time.Second {
		t.Fatalf("the batch's timeout is %v, expected 2s", timeout)
	}
}

func TestRefusedStreamMayHaveExecuted(t *testing.T) {
	var c call
	c.recordFailure(httpclient.Response{}, httpclient.ErrRefused)
	if !c.mayHaveExecuted {
		t.Fatal("mayHaveExecuted is false after REFUSED_STREAM")
	}
}

// A second attempt would get 412 after the first or any other patch has applied, and so make the outcome unknown.
func TestPatchLeavesStalledNodeOnlyIfItIsDeposed(t *testing.T) {
	for name, test := range map[string]struct {
		health                         health
		isSilent, isDeposed, isRetried bool
	}{
		"unready": {health: unready},
		"silent":  {isSilent: true},
		"deposed": {isDeposed: true, isRetried: true},
	} {
		for _, method := range []string{http.MethodPatch, http.MethodGet} {
			stalled, other := new(node), new(node)
			stalled.setHealth(test.health)
			stalled.answeredAt.Store(int64(httpclient.Now() - time.Second))
			var c call
			c.initialize(t.Context(), &Client{config: Config{RetryTimeout: time.Hour}, endpoints: []*node{other}}, &request{isBulk: true})
			c.exchange.Method, c.exchange.StartedAt, c.node, c.wasLeader = method, httpclient.Now()-time.Second, stalled, true
			c.group.leader.Store(stalled)
			if test.isDeposed {
				c.group.leader.Store(other)
			}
			if err, isExpected := c.HandleStall(test.isSilent), test.isRetried || method == http.MethodGet; (err != nil) != isExpected {
				t.Errorf("%s at a node that is %s: HandleStall returned %v, expected an error: %v", method, name, err, isExpected)
			}
		}
	}
}

// A leader that has handed over forwards the patch, so only its response tells whether that has applied.
func TestPatchKeepsResponseOfFormerLeader(t *testing.T) {
	former, successor, hedgeCount := new(node), new(node), 0
	var c call
	c.initialize(t.Context(), &Client{config: Config{RetryTimeout: time.Hour}}, &request{isBulk: true, startHedge: func(*node, bool) { hedgeCount++ }})
	c.exchange.Method, c.exchange.StartedAt, c.node, c.wasLeader = http.MethodPatch, httpclient.Now()-time.Second, former, true
	c.group.leader.Store(successor)
	if err := c.HandleStall(false); err != nil || hedgeCount != 1 {
		t.Errorf("HandleStall returned %v after %d hedges, expected the attempt to continue beside one", err, hedgeCount)
	}
	if err := c.HandleStall(true); err == nil {
		t.Error("the attempt continues at a former leader that is silent")
	}
}

func TestReadTimeoutGrowsOnlyOnceAndAtSameNode(t *testing.T) {
	previous := new(node)
	for target, expected := range map[*node]time.Duration{previous: 2 * time.Second, new(node): time.Second} {
		c := call{client: &Client{config: Config{AttemptTimeout: time.Second}}, node: previous, attemptCount: 3, lastErr: httpclient.ErrTimeout}
		c.exchange.Method = http.MethodGet
		if actual := c.getAttemptTimeout(target); actual != expected {
			t.Errorf("the timeout is %v, expected %v", actual, expected)
		}
	}
}
