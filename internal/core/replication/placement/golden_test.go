package placement

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	golden.AddSamples(values, "message.Probe/report", func(report *Report) []byte {
		var p Planner
		p.reports[p.self] = *report
		return p.AppendReport(nil)
	})
	golden.Require(t, "placement", values)
}
