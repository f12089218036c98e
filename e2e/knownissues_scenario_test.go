package e2e

import (
	"encoding/json"
	"strconv"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
	"heathmoor.example/checkoutdb/internal/tools/scenario"
)

// The cases run at the customer's rate or above, and therefore not in parallel with this package's other tests.
// One that confines its nodes to two cores runs beside the others.
// Each case stops its load before it waits for the answers, so a lack of CPU makes it miss, not fail. `retries` does not,
// and is an expected failure in package loadsim instead.
func TestScenariosMissRequirementsAsExpected(t *testing.T) {
	for name, commands := range map[string][]string{
		"all cores": {"slow/cpu-order", "degraded/iops-down", "rejoin/old-reboot", "failover/kill-zone-a", "failover/pause-order", "greedy/batches"},
		"two cores": {"overload --capacity=35000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, command := range commands {
				t.Run(command, func(t *testing.T) { tolerateMissedRequirements(t, strings.Fields(command)) })
			}
		})
	}
}

// tolerateMissedRequirements runs one case of a scenario, and fails unless its safety checks and its audit pass.
func tolerateMissedRequirements(t *testing.T, arguments []string) {
	output, commandErr := clustertest.RunCommand(t, append([]string{"scenario", "--json", "--accounts=20000", "--skus=2000",
		"--base-port", strconv.Itoa(clustertest.ReservePorts(t, 20))}, arguments...)...)
	var results []scenario.CaseResult
	if err := json.Unmarshal([]byte(output), &results); err != nil || len(results) != 2 {
		t.Fatalf("expected one case and an audit, got %v, %v:\n%s", commandErr, err, output)
	}
	result, audit := results[0], results[1]
	if result.Verdict == scenario.Failed || audit.Verdict != scenario.Passed {
		t.Fatalf("%v\n%s", commandErr, output)
	}
	knownissue.ExpectFailure(t, knownissue.DependsOnTiming("the case's safety checks and its audit pass"), result.Verdict == scenario.Missed, "%s", result.FormatLine())
}
