package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/scenario"
)

// knownIssueSymptoms maps each script to the last line with which it is expected to fail. A script exits with 1 if a
// promise is broken, with 0 if it holds, and with 3 if its set-up fails.
var knownIssueSymptoms = map[string]string{
	"storefront_accepts_retired_key.py": `^BUG: the client accepted the retired key$`,
	"accepted_change_of_lost_row.py":    `^BUG: an intact account's checkout did not commit$`,
	"adjacent_lost_tables.py":           `^BUG: the accounts are refused$`,
	"no_decline_during_credits.py":      `^BUG: the unpayable cart got no outcome in 10 s of retries$`,
	"route_needs_three_relays.py":       `^BUG: the checkout committed only after the links returned, `,
}

func newScriptCommand(t *testing.T, script string, flags ...string) *exec.Cmd {
	const portCount = 80
	arguments := append([]string{"-B", filepath.Join("testdata", "knownissues", script), clustertest.BuildBinary(t)}, flags...)
	command := exec.CommandContext(t.Context(), clustertest.FindTool(t, "python3"), arguments...)
	clustertest.ReserveCapacity(t)
	command.Env = append(os.Environ(), fmt.Sprint("BASE_PORT=", clustertest.ReservePorts(t, portCount)))
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGTERM) } // The script then ends its nodes.
	return command
}

// TestKnownIssuesFailAsExpected tolerates only each bug's own symptom, and a run that misses it.
func TestKnownIssuesFailAsExpected(t *testing.T) {
	t.Parallel()
	readme, err := os.ReadFile(filepath.Join(clustertest.GetModuleRoot(t), "README.md"))
	if err != nil {
		t.Fatal(err)
	}
	for script, symptom := range knownIssueSymptoms {
		t.Run(script, func(t *testing.T) {
			t.Parallel()
			path := filepath.Join("testdata", "knownissues", script)
			if !strings.Contains(string(readme), path) {
				t.Errorf("README.md has no known issue that links to %s", path)
			}
			command := newScriptCommand(t, script)
			output, err := command.CombinedOutput()
			lines := strings.Split(strings.TrimSpace(string(output)), "\n")
			switch lastLine := lines[len(lines)-1]; {
			case err == nil:
				t.Logf("the bug did not show; remove the script if it is fixed: %s", lastLine)
			case command.ProcessState.ExitCode() == 1 && regexp.MustCompile(symptom).MatchString(lastLine):
				t.Logf("expected failure: %s", lastLine)
			default:
				t.Errorf("%v, expected a last line that matches %q:\n%s", err, symptom, output)
			}
		})
	}
}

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
	switch result, audit := results[0], results[1]; {
	case result.Verdict == scenario.Failed || audit.Verdict != scenario.Passed:
		t.Errorf("%v\n%s", commandErr, output)
	case result.Verdict == scenario.Missed:
		t.Logf("expected failure: %s", result.FormatLine())
	default:
		t.Log("the case met its requirements")
	}
}
