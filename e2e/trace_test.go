package e2e

import (
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestTraceHasEveryPhaseOfCheckouts(t *testing.T) {
	t.Parallel()
	c, directory := clustertest.Start(t, clustertest.Options{}), t.TempDir()
	if _, err := c.RunCommand("trace", "--seconds=0", "--out", directory); err == nil || !strings.Contains(err.Error(), "seconds must be") {
		t.Errorf("--seconds=0 gives the error %v", err)
	}
	bench := []string{"bench", "--prefix=traced", "--skus=100", "--accounts=1000", "--skip-audit"}
	c.RequireCommand(append(bench, "--duration=0s")...)
	traceResult := make(chan error, 1)
	go func() {
		_, err := c.RunCommand("trace", "--seconds=10", "--out", directory)
		traceResult <- err
	}()
	c.RequireCommand(append(bench, "--skip-load", "--random-nodes", "--rate=500", "--duration=10s", "--trace-file", filepath.Join(directory, "bench.trace"))...)
	c.RequireNoError(<-traceResult)
	paths, err := filepath.Glob(filepath.Join(directory, "*.trace"))
	c.RequireNoError(err)
	report, err := clustertest.RunCommand(t, append([]string{"trace-report"}, paths...)...)
	c.RequireNoError(err)
	phaseRows := regexp.MustCompile(`(?m)^[a-z][^\n]*?( +-?\d+\.\d\d){2}( +-?\d+\.\d){3} `).FindAllString(report, -1)
	if expectedCount := 29; len(phaseRows) != expectedCount || !regexp.MustCompile(`(?m)^payment-5( +\d+){8}$`).MatchString(report) {
		t.Errorf("the report has %d of %d phases, or lacks the threads of payment-5:\n%s", len(phaseRows), expectedCount, report)
	}
}
