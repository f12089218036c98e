package backup

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// silentTransport answers every request, except those to port 0.
type silentTransport struct{}

func (silentTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Port() == "0" {
		<-r.Context().Done()
		return nil, context.DeadlineExceeded
	}
	return httptest.NewRecorder().Result(), nil
}

func TestConcurrentCallsLeaveSilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var group layout.Group
		access := operator.AdminAccess{Config: new(config.Config)}
		for i, port := range "01234" {
			group.Members[i] = layout.NodeID(i)
			access.Config.Nodes = append(access.Config.Nodes, config.Node{APIAddress: "localhost:" + string(port)})
		}
		transport := new(http.Transport)
		transport.RegisterProtocol("http", silentTransport{})
		c := &Cluster{config: access.Config, client: access.NewClient(transport, 10*time.Second), failureCounts: make([]atomic.Uint32, 1)}
		var calls sync.WaitGroup
		for range layout.ReplicaCount {
			calls.Go(func() {
				if _, err := c.call(t.Context(), &group, &schema.Request{Operation: schema.Maintain}); err != nil {
					t.Error(err)
				}
			})
		}
		calls.Wait()
	})
}

func TestCancelledRequestKeepsItsMember(t *testing.T) {
	access := operator.AdminAccess{Config: &config.Config{Nodes: []config.Node{{APIAddress: "localhost:0"}}}}
	transport := new(http.Transport)
	transport.RegisterProtocol("http", silentTransport{})
	c := &Cluster{config: access.Config, client: access.NewClient(transport, 10*time.Second), failureCounts: make([]atomic.Uint32, 1)}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := c.call(ctx, new(layout.Group), &schema.Request{Operation: schema.Maintain}); err == nil || c.failureCounts[0].Load() != 0 {
		t.Errorf("got the error %v and %d failures, expected an error and 0", err, c.failureCounts[0].Load())
	}
}

// refusingTransport answers 401 at the ports below its value.
type refusingTransport byte

func (refusalCount refusingTransport) RoundTrip(r *http.Request) (*http.Response, error) {
	response := httptest.NewRecorder()
	if r.URL.Port()[0]-'0' < byte(refusalCount) {
		response.WriteHeader(http.StatusUnauthorized)
	}
	return response.Result(), nil
}

func TestRefusedTokenIsFinalOnlyAtMajority(t *testing.T) {
	for refusalCount := range layout.ReplicaCount + 1 {
		access := operator.AdminAccess{Config: new(config.Config)}
		for _, port := range "01234" {
			access.Config.Nodes = append(access.Config.Nodes, config.Node{APIAddress: "localhost:" + string(port)})
		}
		transport := new(http.Transport)
		transport.RegisterProtocol("http", refusingTransport(refusalCount))
		c := &Cluster{config: access.Config, client: access.NewClient(transport, 0), failureCounts: make([]atomic.Uint32, 1)}
		_, err := c.call(t.Context(), &layout.Group{Members: [5]layout.NodeID{0, 1, 2, 3, 4}}, &schema.Request{Operation: schema.Maintain})
		if expectedCount := min(refusalCount, 3); (err != nil) != (refusalCount >= 3) || int(c.failureCounts[0].Load()) != expectedCount {
			t.Errorf("%d refusing members gave the error %v after %d failures, expected %d", refusalCount, err, c.failureCounts[0].Load(), expectedCount)
		}
	}
}
