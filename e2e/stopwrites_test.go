package e2e

import (
	"context"
	"net/http"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
)

func sendMaintenance(t *testing.T, c *clustertest.Cluster, group string, action schema.Maintenance) {
	request := schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}
	response, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/groups/"+group+"/maintenance", c.Tokens.Admin[0], "", string(request.Append(nil)))
	if response.StatusCode != http.StatusOK {
		t.Errorf("action %d of group %s returned %d %s", action.Action, group, response.StatusCode, body)
	}
}

// abandonCommand cancels command once its requests with the action delayed are on their way to all groups. deliver sends them on.
func abandonCommand(t *testing.T, c *clustertest.Cluster, delayed schema.Action, command func(*backup.Cluster, context.Context) error) (deliver func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	actions := map[string]schema.Maintenance{}
	cluster := openFilteredCluster(t, c, func(group string, action *schema.Maintenance) (bool, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		if action.Action == delayed && ctx.Err() == nil {
			if actions[group] = *action; len(actions) == len(c.GetConfig().Layout.Groups) {
				cancel()
			}
		}
		return action.Action == delayed, false
	})
	if err := command(cluster, ctx); ctx.Err() == nil {
		t.Fatalf("the command returned %v before it sent action %d to every group", err, delayed)
	}
	return func() {
		for group, action := range actions {
			sendMaintenance(t, c, group, action)
		}
	}
}

func TestAbandonedModeChangeDoesNotUndoLaterCommand(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	deliver := abandonCommand(t, c, schema.StopWrites, (*backup.Cluster).StopWrites)
	c.RequireCommand("resume-writes")
	deliver()
	requireDepositResult(t, c, "resumed", "created_at")

	c.RequireCommand("stop-writes")
	deliver = abandonCommand(t, c, schema.ResumeWrites, (*backup.Cluster).ResumeWrites)
	c.RequireCommand("stop-writes")
	deliver()
	requireDepositResult(t, c, "stopped", `"status":503`)
}
