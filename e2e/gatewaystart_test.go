package e2e

import (
	"errors"
	"fmt"
	"net/http"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func TestGatewayThatStartsWithoutMetadataGroupUsesOtherSets(t *testing.T) {
	t.Parallel()
	c := startCheckedCluster(t, clustertest.Options{GatewayNodeCount: 1})
	gateway := c.GetConfig().Nodes[len(c.ListNodes())-1]
	c.RequireNoError(c.Kill(c.RequireNodes("group:order-0")...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, gateway.Name))
	clustertest.WaitUntil(t, "the payment group answers through the gateway", func() error {
		err := c.GetOperator().Call(t.Context(), gateway, http.MethodGet, "/v1/customers/absent/account", nil, new(any))
		if response, _ := errors.AsType[*operator.ResponseError](err); response == nil || response.StatusCode != http.StatusNotFound {
			return fmt.Errorf("the error is %w, expected the status 404", err)
		}
		return nil
	})
}
