package main

import (
	"context"
	"errors"
	"net/http"

	"heathmoor.example/checkoutdb/client"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// excludeRefusingNodes reports whether a command that failed with err should be repeated. After a 401 it limits Targets
// to the nodes that accept the token, if any, because the others may have missed its rotation.
func (f *apiClientFlags) excludeRefusingNodes(ctx context.Context, err error) bool {
	if apiErr, isRefusal := errors.AsType[*client.APIError](err); !isRefusal || apiErr.StatusCode != http.StatusUnauthorized {
		return false
	}
	admin, err := operator.NewClient(f.Config)
	if err != nil {
		return false
	}
	var targets []string
	for i, node := range admin.CollectStatus(ctx).Nodes {
		if node.Error == "" && (len(f.Targets) == 0 || f.isTarget(admin.Config.Nodes[i])) {
			targets = append(targets, node.Name)
		}
	}
	if len(targets) == 0 {
		return false
	}
	f.Targets = targets
	return true
}
