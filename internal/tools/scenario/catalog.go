package scenario

import (
	"fmt"
	"slices"
	"strings"
)

// definition is a scenario: cases that run in order on one cluster.
type definition struct {
	name, summary string
	cases         []testCase
	// isLong excludes the scenario from "all".
	isLong bool
	// hasLimitedCores restricts the nodes to Options.OverloadCores.
	hasLimitedCores bool
	// hasBusyClients keeps a third of the cores for the clients, which would otherwise take those of the nodes.
	hasBusyClients bool
}

// testCase leaves the cluster healed. An error from run is a failure of safety or of progress.
type testCase struct {
	name string
	run  func(*runner) error
}

func listDefinitions() []definition {
	return []definition{
		{name: "split", summary: "The network splits between prepare and decision.", cases: listSplitCases()},
		{name: "stall", summary: "A coordinator stalls for 2 s while a SKU is hot.", cases: []testCase{{"coordinator", runStall}}},
		{name: "duplicates", summary: "30% of requests arrive twice, at different nodes.", cases: []testCase{{"concurrent", runDuplicates}}},
		{name: "backlog", summary: "A leader crashes with 200,000 transactions prepared.", cases: listBacklogCases()},
		{name: "failover", summary: "Leaders are killed, paused or isolated; zones are lost.", cases: listFailoverCases()},
		{name: "links", summary: "Two zones are cut from each other; one-way cuts.", cases: listLinkCases()},
		{name: "disk", summary: "A leader's disk stalls or fills.", cases: listDiskCases()},
		{name: "slow", summary: "One machine has a slow network, disk or CPU.", cases: listSlowCases()},
		{name: "degraded", summary: "The same while another replica is down or recovering.", cases: listDegradedCases()},
		{name: "outage", summary: "A zone is lost for 15 s; the databases are cut for 10 s.", cases: listOutageCases()},
		{name: "step", summary: "An idle cluster gets the whole load at once.", cases: []testCase{{"from-idle", runStep}}},
		{name: "rejoin", summary: "A replica returns with an empty, old or corrupt disk.", cases: listRejoinCases()},
		{name: "rollback", summary: "The same while a commit's other holders are cut off.", cases: listRollbackCases()},
		{name: "overload", summary: "Ten times the capacity is offered, with retries.", cases: []testCase{{"tenfold", runOverload}}, hasLimitedCores: true},
		{name: "retries", summary: "3 and 10 times the sustained rate, with six attempts and no budget.", cases: listRetriesCases(), hasLimitedCores: true},
		{name: "greedy", summary: "One customer, feed consumers or huge batches flood the nodes.", cases: listGreedyCases(), hasBusyClients: true},
		{name: "steady", summary: "No fault for --duration. Not part of all.", cases: []testCase{{"no-fault", runSteady}}, isLong: true},
	}
}

// FormatCatalog returns one indented line per scenario.
func FormatCatalog() string {
	var lines []string
	for _, d := range listDefinitions() {
		lines = append(lines, fmt.Sprintf("    %-11s %s", d.name, d.summary))
	}
	return strings.Join(lines, "\n")
}

// selectDefinitions resolves "all", SCENARIO and SCENARIO/PREFIX, which selects the cases whose names start with PREFIX.
func selectDefinitions(selectors []string) ([]definition, error) {
	var selected []definition
	for _, selector := range selectors {
		definitions := listDefinitions()
		if selector == "all" {
			selected = append(selected, slices.DeleteFunc(definitions, func(d definition) bool { return d.isLong })...)
			continue
		}
		name, prefix, _ := strings.Cut(selector, "/")
		index := slices.IndexFunc(definitions, func(d definition) bool { return d.name == name })
		if index < 0 {
			return nil, fmt.Errorf("scenario %q does not exist; expected all or one of:\n%s", name, FormatCatalog())
		}
		d := definitions[index]
		var caseNames []string
		d.cases = slices.DeleteFunc(d.cases, func(c testCase) bool {
			caseNames = append(caseNames, c.name)
			return !strings.HasPrefix(c.name, prefix)
		})
		if len(d.cases) == 0 {
			return nil, fmt.Errorf("no case of scenario %s starts with %q; its cases are %s", name, prefix, strings.Join(caseNames, ", "))
		}
		selected = append(selected, d)
	}
	return selected, nil
}
