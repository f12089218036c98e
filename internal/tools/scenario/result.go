package scenario

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
)

// Verdict is the judgement of one case.
type Verdict string

// Failed means a wrong answer, lost data or no progress. Missed means that only a figure is outside its requirement.
const (
	Passed Verdict = "ok"
	Missed Verdict = "MISSED"
	Failed Verdict = "FAILED"
)

// stealFigureName is that of each case's last figure. Above a few percent, the host causes misses by itself.
const stealFigureName = "steal time"

// Figure is one measurement.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Unit  string  `json:"unit,omitempty"`
	// Requirement is empty for a figure that is not judged.
	Requirement string `json:"requirement,omitempty"`
	IsMissed    bool   `json:"missed,omitempty"`
}

func (f Figure) formatValue() string {
	return strings.TrimSpace(strconv.FormatFloat(math.Round(f.Value*10)/10, 'f', -1, 64) + " " + f.Unit)
}

// CaseResult is the outcome of one case.
type CaseResult struct {
	Scenario string   `json:"scenario"`
	Case     string   `json:"case"`
	Verdict  Verdict  `json:"verdict"`
	Error    string   `json:"error,omitempty"`
	Figures  []Figure `json:"figures"`
}

func (c *CaseResult) setVerdict(err error, isSafetyOnly bool) {
	switch {
	case err != nil:
		c.Verdict, c.Error = Failed, err.Error()
	case !isSafetyOnly && slices.ContainsFunc(c.Figures, func(f Figure) bool { return f.IsMissed }):
		c.Verdict = Missed
	default:
		c.Verdict = Passed
	}
}

// FormatLine renders the verdict, the first two figures, any missed ones and the steal time.
func (c *CaseResult) FormatLine() string {
	var parts []string
	if c.Error != "" {
		parts = append(parts, strings.ReplaceAll(c.Error, "\n", "; "))
	}
	for i, f := range c.Figures {
		if f.IsMissed {
			parts = append(parts, fmt.Sprintf("%s %s (required %s)", f.Name, f.formatValue(), f.Requirement))
		} else if i < 2 || f.Name == stealFigureName {
			parts = append(parts, f.Name+" "+f.formatValue())
		}
	}
	return fmt.Sprintf("%-6s %s/%s: %s\n", c.Verdict, c.Scenario, c.Case, strings.Join(parts, ", "))
}

// FormatText renders every figure next to its requirement.
func (c *CaseResult) FormatText() string {
	lines := []string{strings.TrimSpace(fmt.Sprintf("%s %s/%s %s", c.Verdict, c.Scenario, c.Case, c.Error))}
	for _, f := range c.Figures {
		line := fmt.Sprintf("    %-44s %12s", f.Name, f.formatValue())
		if f.Requirement != "" {
			line += "   required " + f.Requirement
		}
		if f.IsMissed {
			line += "   " + string(Missed)
		}
		lines = append(lines, line)
	}
	return strings.Join(lines, "\n") + "\n\n"
}

func (r *runner) addFigure(name string, value float64, unit string) {
	r.result.Figures = append(r.result.Figures, Figure{Name: name, Value: value, Unit: unit})
}

// requireFigure adds a figure that must stand in relation, one of "<", "<=" and ">=", to limit.
func (r *runner) requireFigure(name string, value float64, unit, relation string, limit float64) {
	isMet := map[string]bool{"<": value < limit, "<=": value <= limit, ">=": value >= limit}[relation]
	requirement := relation + " " + Figure{Value: limit, Unit: unit}.formatValue()
	r.result.Figures = append(r.result.Figures, Figure{Name: name, Value: value, Unit: unit, Requirement: requirement, IsMissed: !isMet})
}
