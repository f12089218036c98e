package e2e

import (
	"encoding/json"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/scenario"
)

// TestScenarios runs a case of each kind at a low rate. `checkoutdb scenario all` runs every case.
func TestScenarios(t *testing.T) {
	for _, selector := range []string{
		"split/coordinator-cut-off", "split/coordinator-connected-minority", "split/databases-cut-no", "stall", "duplicates",
		"backlog/coordinator", "backlog/participant", "failover/kill-zone-a", "links/cut-a-b", "disk/fill-order",
		"rejoin/corrupt-restart", "rollback/old-reboot", "rollback/recover-quorum", "overload", "steady",
		"slow/cpu-order", "degraded/bandwidth-recovering", "outage/databases-2s", "step", "retries", "greedy/purchase-limit",
	} {
		t.Run(selector, func(t *testing.T) {
			if (selector == "overload" || selector == "retries") && runtime.GOOS != "linux" {
				t.Skip("CPU affinity needs Linux")
			}
			t.Parallel()
			clustertest.ReserveCapacity(t)
			output, err := clustertest.RunCommand(t, "scenario", selector, "--safety-only", "--json",
				"--rate=200", "--accounts=2000", "--skus=200", "--backlog=4000", "--capacity=300", "--duration=1s",
				"--base-port", strconv.Itoa(clustertest.ReservePorts(t, 20)))
			if err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
			var results []scenario.CaseResult
			if err := json.Unmarshal([]byte(output), &results); err != nil {
				t.Fatal(err)
			}
			if len(results) < 2 || results[len(results)-1].Case != "audit" {
				t.Fatalf("expected at least one case and an audit, got %s", output)
			}
		})
	}
}

func TestScenarioRefusesInvalidArguments(t *testing.T) {
	for arguments, expected := range map[string]string{
		"flood":          `scenario "flood" does not exist`,
		"failover/melt":  "its cases are kill-order",
		"split --rate=0": "--rate is 0",
	} {
		_, err := clustertest.RunCommand(t, append([]string{"scenario"}, strings.Fields(arguments)...)...)
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("scenario %s: got error %v, expected %q", arguments, err, expected)
		}
	}
}
