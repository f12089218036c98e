package e2e

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/backup"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func sendMaintenance(t *testing.T, c *clustertest.Cluster, group string, action schema.Maintenance) schema.GroupState {
	request := schema.Request{Operation: schema.Maintain, Argument: action.Append(nil)}
	response, body := sendAPIRequest(t, http.MethodPost, c.ListAPIURLs()[0]+"/v1/groups/"+group+"/maintenance", c.Tokens.Admin[0], "", string(request.Append(nil)))
	if response.StatusCode != http.StatusOK {
		t.Errorf("action %d of group %s returned %d %s", action.Action, group, response.StatusCode, body)
	}
	state, _ := schema.DecodeGroupState([]byte(body)) // A failure was reported above.
	return state
}

// abandonCommand cancels command once its requests with the action delayed are on their way to groups. deliver sends them on.
func abandonCommand(t *testing.T, c *clustertest.Cluster, delayed schema.Action, groups []string, command func(*backup.Cluster, context.Context) error) (deliver func()) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var mutex sync.Mutex
	actions := map[string]schema.Maintenance{}
	cluster := openFilteredCluster(t, c, func(group string, action *schema.Maintenance) (bool, bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isDelayed := action.Action == delayed && slices.Contains(groups, group)
		if isDelayed && ctx.Err() == nil {
			if actions[group] = *action; len(actions) == len(groups) {
				cancel()
			}
		}
		return isDelayed, false
	})
	if err := command(cluster, ctx); ctx.Err() == nil {
		t.Fatalf("the command returned %v before it sent action %d to every selected group", err, delayed)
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
	names := listGroupNames(c)
	for i, groups := range [][]string{names[:1], names[1:]} { // A command changes the first group before the others.
		deliver := abandonCommand(t, c, schema.StopWrites, groups, (*backup.Cluster).StopWrites)
		c.RequireCommand("resume-writes")
		deliver()
		requireModes(t, c, schema.Serving, names)
		requireDepositResult(t, c, fmt.Sprint("resumed-", i), "created_at")

		c.RequireCommand("stop-writes")
		deliver = abandonCommand(t, c, schema.ResumeWrites, groups, (*backup.Cluster).ResumeWrites)
		c.RequireCommand("stop-writes")
		deliver()
		requireDepositResult(t, c, "stopped", `"status":503`)
		requireModes(t, c, schema.ReadOnly, names)
		c.RequireCommand("resume-writes")
	}
}

func listGroupNames(c *clustertest.Cluster) (names []string) {
	for _, group := range c.GetConfig().Layout.Groups {
		names = append(names, group.Name)
	}
	return names
}

func requireModes(t *testing.T, c *clustertest.Cluster, expected schema.Mode, groups []string) {
	t.Helper()
	for _, group := range groups {
		if state := sendMaintenance(t, c, group, schema.Maintenance{Action: schema.GetState}); state.Mode != expected {
			t.Fatalf("group %s has the mode %d, expected %d", group, state.Mode, expected)
		}
	}
}

func TestChecksOfMembersPassWhileWritesAreStopped(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	createShop(t, c, 100, 10_000)
	c.RequireCommand("stop-writes")
	c.RequireCommand("status", "--wait", "1m", "--can-stop", "order-1")
	if response, body := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/readyz", "", "", ""); response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("/readyz returned %d %s, expected 503", response.StatusCode, body)
	}
	rebooted, dead := listNodesByNumber(1, 2, 3, 4), listNodesByNumber(5)
	c.RequireNoError(c.Kill(slices.Concat(rebooted, dead)...))
	c.RequireNoError(c.Restart(devcluster.RestartOptions{Reboot: true}, rebooted...))
	waitForStatusText(t, c, "replies from payment-5. If their data is gone, run recover-quorum")
	_, err := runRecoverQuorum(c, dead)
	c.RequireNoError(err)
}
