package client

import (
	"testing"
	"time"

	"heathmoor.example/checkoutdb/client/internal/httpclient"
)

func TestExpiredTrustDivertsCallsOnlyFromIdleLeader(t *testing.T) {
	endpoint, leader, group := new(node), &node{host: new(httpclient.Pool).NewHost("http", "127.0.0.1:0")}, new(replicaGroup)
	defer leader.host.Close()
	c := &Client{endpoints: []*node{endpoint}}
	c.routes.Store(new(routeTable))
	group.leader.Store(leader)
	if c.selectTarget(group, nil, false) != endpoint {
		t.Error("an idle client's call does not start at the endpoint")
	}
	leader.recordAnswer(httpclient.Now() + time.Minute) // No delay of the test makes this answer old.
	if c.selectTarget(group, nil, false) != leader {
		t.Error("a call does not start at the leader that answers")
	}
}
