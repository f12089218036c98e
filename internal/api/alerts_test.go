package api

import (
	"os"
	"regexp"
	"testing"
)

// Prometheus accepts a rule with an unknown metric, and that rule never fires.
func TestAlertRulesUseServedMetricsAndAreDocumented(t *testing.T) {
	f := newFixture(t, respondWithCommit)
	f.send(checkoutTarget, testCart).expectResponse(201)
	metrics := f.send("GET /metrics", "").expectResponse(200).body
	rules, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`checkoutdb_\w+`).FindAllString(string(rules), -1) {
		expectEqual(t, name+" has a sample", true, regexp.MustCompile(`(?m)^`+name+`[{ ]`).MatchString(metrics))
	}
	manual, err := os.ReadFile("../../docs/monitoring.md")
	requireNoError(t, err)
	for _, name := range regexp.MustCompile(`Checkoutdb\w+`).FindAllString(string(rules), -1) {
		expectEqual(t, name+" is documented", true, regexp.MustCompile(name+`\b`).Match(manual))
	}
}
