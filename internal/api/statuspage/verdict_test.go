package statuspage

import (
	"fmt"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestRepairedProblemsDoNotHideCurrentOnes(t *testing.T) {
	report, groups := new(Report), make([]layout.Group, 8)
	for i := range groups {
		groups[i].Name = fmt.Sprint("order-", i)
		report.Status.Problems = append(report.Status.Problems,
			control.Problem{Kind: "damaged_store", Group: groups[i].Name, Detail: fmt.Sprint("block ", i), IsRepaired: true},
			control.Problem{Kind: "writes_stopped", Group: groups[i].Name, Detail: "run resume-writes"})
	}
	clusterConfig := &config.Config{Layout: layout.New(groups, 0)}
	clusterConfig.Nodes = []config.Node{{Name: "n0", Zone: "a"}}
	warnings := summarize(clusterConfig, 0, []nodeState{{latest: report}}).Verdict.Warnings
	if !strings.Contains(warnings[0], "writes_stopped") || strings.Count(fmt.Sprint(warnings), "writes_stopped") != 1 {
		t.Fatalf("expected writes_stopped first and once, got %q", warnings)
	}
}
