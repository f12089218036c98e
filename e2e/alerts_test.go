package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func readProjectFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile("../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func TestAlertRulesFireAndAreDocumented(t *testing.T) {
	t.Parallel()
	ruleTests, manual := readProjectFile(t, "deploy/alerts_test.yml"), readProjectFile(t, "docs/operating/monitoring.md")
	for _, name := range regexp.MustCompile(`Checkoutdb\w+`).FindAllString(readProjectFile(t, "deploy/alerts.yml"), -1) {
		if !regexp.MustCompile(name + `\n.*\n *exp_alerts:`).MatchString(ruleTests) {
			t.Errorf("no case in alerts_test.yml fires %s", name)
		}
		if !strings.Contains(manual, "`"+name+"`") {
			t.Errorf("monitoring.md lacks %s", name)
		}
	}
	if output, err := clustertest.RunProgram(t.Context(), "../deploy", clustertest.FindTool(t, "promtool"), "test", "rules", "alerts_test.yml"); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}

// Prometheus accepts a rule with an unknown metric, and that rule never fires.
func TestAlertRulesUseServedMetrics(t *testing.T) {
	t.Parallel()
	c := clustertest.StartWithTLS(t)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.ListAPIURLs()[0]+"/metrics", nil)
	c.RequireNoError(err)
	request.Header.Set("Authorization", "Bearer "+c.Tokens.Metrics[0])
	response, err := c.NewHTTPClient().Do(request)
	c.RequireNoError(err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	c.RequireNoError(err)
	for _, name := range regexp.MustCompile(`checkoutdb_\w+`).FindAllString(readProjectFile(t, "deploy/alerts.yml"), -1) {
		if !regexp.MustCompile(`(?m)^(# TYPE )?` + name + `[{ ]`).Match(metrics) {
			t.Errorf("%s is not in %.200q", name, metrics)
		}
	}
}

func TestProblemReachesStatusMetricsAndLog(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	c.RequireNoError(c.StallDisk(t.Context(), "order-1"))
	clustertest.WaitUntil(t, "status fails with the problem", func() error {
		// A readiness probe makes the idle cluster write.
		sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[1]+"/readyz", "", "", "")
		if output, err := c.RunCommand("status"); err == nil || !strings.Contains(output, "node order-1: stalled_disk: ") {
			return fmt.Errorf("status printed %q with the error %w", output, err)
		}
		return nil
	})
	if _, err := c.RunCommand("status", "--wait", "200ms"); err == nil {
		t.Error("status --wait passed")
	}
	_, metrics := sendAPIRequest(t, http.MethodGet, c.ListAPIURLs()[0]+"/metrics", c.Tokens.Metrics[0], "", "")
	if expected := `checkoutdb_problems{kind="stalled_disk",group="",repaired="false"} 1`; !strings.Contains(metrics, expected) {
		t.Errorf("the metrics lack %s", expected)
	}
	c.RequireNoError(c.Heal(t.Context()))
	c.RequireCommand("status", "--wait", "2m")
	if log := c.ReadLogEnd("order-1", 1<<20); !strings.Contains(log, "kind=stalled_disk") {
		t.Errorf("the log lacks the problem:\n%s", log)
	}
}
