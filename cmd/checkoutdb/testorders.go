package main

import (
	"context"
	"fmt"
	"net/http"

	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// testOrdersFlag is embedded in the commands that commit generated orders.
type testOrdersFlag struct {
	AllowTestOrders bool `help:"Run on a cluster that dev did not start. The generated orders cannot be removed, and appear in its event feed."`
}

// checkPermission accepts a cluster whose nodes have fault injection enabled, as those of dev do.
func (f *testOrdersFlag) checkPermission(ctx context.Context, configDirectory string) error {
	if f.AllowTestOrders {
		return nil
	}
	admin, err := operator.NewClient(configDirectory)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// Several nodes are asked, because some may have a fault.
	const maxAskedNodeCount = 10
	nodes := admin.Config.Nodes[:min(len(admin.Config.Nodes), maxAskedNodeCount)]
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { results <- admin.Call(ctx, node, http.MethodGet, "/v1/faults", nil, nil) }()
	}
	for range nodes {
		err = <-results
		if err == nil {
			return nil
		}
	}
	return fmt.Errorf("generated orders stay in the cluster and reach its event feed, so this command needs --allow-test-orders "+
		"unless a node confirms that this is a dev cluster: %w", err)
}
