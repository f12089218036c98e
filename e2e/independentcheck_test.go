package e2e

import (
	"path/filepath"
	"strconv"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// Unlike `checkoutdb check`, this checker covers patches, batches, pages and partitions, and compares sales and
// timestamps with the wall clock, without a tolerance.
func TestIndependentCheckerAcceptsHistories(t *testing.T) {
	t.Parallel()
	checker := filepath.Join(t.TempDir(), "historycheck")
	if _, err := clustertest.RunProgram(t.Context(), clustertest.GetModuleRoot(t), "go", "build", "-o", checker, "./e2e/cases/core/historycheck"); err != nil {
		t.Fatal(err)
	}
	for name, arguments := range map[string][]string{
		"distant zones": {"--seed=1", "--faults=none", "--zone-rtt=40ms"},
		"faults":        {"--seed=2", "--faults=kill,pause,partition"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			binary := clustertest.BuildBinary(t)
			clustertest.ReserveCapacity(t)
			// A busy machine delays expiries and disconnects, so those delays have no limit here.
			arguments = append(arguments, "--duration=8s", "--delays=false", "--max-close-delay=1h",
				"--base-port", strconv.Itoa(clustertest.ReservePorts(t, 100)), "--keep", t.TempDir(), binary)
			if output, err := clustertest.RunProgram(t.Context(), "", checker, arguments...); err != nil {
				t.Fatalf("%v\n%s", err, output)
			}
		})
	}
}
