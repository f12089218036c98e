package e2e

import (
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
	ruleTests, manual := readProjectFile(t, "deploy/alerts_test.yml"), readProjectFile(t, "docs/monitoring.md")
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
