package operator

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// A longer table is replaced by a summary, unless the caller asks for all rows.
	maxRowCount  = 30
	maxNameCount = 5
)

// FormatTable renders the report for a terminal. Unless includeAll is set, its length is bounded for any cluster size.
func (r *Report) FormatTable(includeAll bool) string {
	var output bytes.Buffer
	table := tabwriter.NewWriter(&output, 0, 0, 2, ' ', 0)
	if includeAll || len(r.Nodes) <= maxRowCount {
		r.writeNodes(table)
	} else {
		r.writeZoneSummary(table)
	}
	fmt.Fprintln(table)
	if includeAll || len(r.Groups) <= maxRowCount {
		r.writeGroups(table)
	} else {
		r.writeKindSummary(table)
	}
	_ = table.Flush() // A bytes.Buffer never fails.
	var repairedProblems []string
	for _, node := range r.Nodes {
		repairedProblems = append(repairedProblems, node.listProblems(true)...)
	}
	return output.String() + r.formatTopology() + formatList("Operations", r.Topology.Operations, includeAll) +
		formatList("Problems", append(r.listRetiredGroupProblems(), r.listProblems(nil)...), includeAll) +
		formatList("Repaired problems", repairedProblems, includeAll)
}

func formatList(title string, lines []string, includeAll bool) string {
	if len(lines) == 0 {
		return ""
	}
	if !includeAll && len(lines) > maxRowCount {
		lines = append(lines[:maxRowCount], fmt.Sprintf("%d more; use --all to list them", len(lines)-maxRowCount))
	}
	return fmt.Sprintf("\n%s:\n  %s\n", title, strings.Join(lines, "\n  "))
}

func (r *Report) writeNodes(table *tabwriter.Writer) {
	fmt.Fprintln(table, "NODE\tROLE\tZONE\tAPI ADDRESS\tSTATE\tLEADERS\tFREE DISK\tVERSION")
	for _, node := range r.Nodes {
		state, freeDisk := "up", "-"
		switch {
		case node.IsRetired:
			state = "retired"
		case node.Error != "":
			state = StateUnreachable
		case node.StorageError != "":
			state = "storage error"
		case len(node.listProblems(false)) > 0:
			state = "problem"
		case node.IsSpare:
			state = "spare"
		}
		if node.Disk != nil {
			freeDisk = fmt.Sprintf("%.1f GiB", float64(node.Disk.FreeBytes)/(1<<30))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%d\t%s\t%s\n", node.Name, node.Role, node.Zone, node.APIAddress, state, node.LeaderCount, freeDisk, node.Version)
	}
}

func (r *Report) writeZoneSummary(table *tabwriter.Writer) {
	type summary struct{ nodeCount, upCount, leaderCount int }
	summaries := map[string]*summary{}
	var keys []string
	for _, node := range r.Nodes {
		if node.IsRetired {
			continue
		}
		key := node.Role + "\t" + node.Zone
		if summaries[key] == nil {
			summaries[key], keys = &summary{}, append(keys, key)
		}
		summaries[key].nodeCount++
		summaries[key].leaderCount += node.LeaderCount
		if node.Error == "" {
			summaries[key].upCount++
		}
	}
	slices.Sort(keys)
	fmt.Fprintln(table, "ROLE\tZONE\tNODES UP\tLEADERS")
	for _, key := range keys {
		fmt.Fprintf(table, "%s\t%d/%d\t%d\n", key, summaries[key].upCount, summaries[key].nodeCount, summaries[key].leaderCount)
	}
}

func (r *Report) writeGroups(table *tabwriter.Writer) {
	fmt.Fprintln(table, "GROUP\tLEADER NODE\tTERM\tHEALTHY\tMAX LAG\tIN DOUBT\tOLDEST")
	for _, group := range r.Groups {
		leader := group.Leader
		if leader == "" {
			leader = "(none)"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%d/%d\t%d\t%d\t%s\n", group.Name, leader, group.Term, group.countHealthyReplicas(), len(group.Replicas),
			group.MaxLag, group.InDoubt, formatMilliseconds(group.OldestInDoubtMilliseconds))
	}
}

func (r *Report) writeKindSummary(table *tabwriter.Writer) {
	fmt.Fprintln(table, "KIND\tGROUPS WITH A LEADER\tHEALTHY REPLICAS\tMAX LAG\tIN DOUBT\tOLDEST")
	for _, kind := range []layout.Kind{layout.Order, layout.Inventory, layout.Payment} {
		var groupCount, leaderCount, healthyCount, inDoubtCount int
		var maxLag uint64
		var oldestMilliseconds int64
		for _, group := range r.Groups {
			if group.Kind != kind.String() {
				continue
			}
			groupCount++
			if group.Leader != "" {
				leaderCount++
			}
			healthyCount += group.countHealthyReplicas()
			inDoubtCount += group.InDoubt
			maxLag, oldestMilliseconds = max(maxLag, group.MaxLag), max(oldestMilliseconds, group.OldestInDoubtMilliseconds)
		}
		fmt.Fprintf(table, "%s\t%d/%d\t%d/%d\t%d\t%d\t%s\n", kind, leaderCount, groupCount, healthyCount, groupCount*layout.ReplicaCount,
			maxLag, inDoubtCount, formatMilliseconds(oldestMilliseconds))
	}
}

func (g *GroupReport) countHealthyReplicas() int {
	count := 0
	for _, replica := range g.Replicas {
		hasProblem := slices.ContainsFunc(replica.Problems, func(problem control.Problem) bool { return !problem.IsRepaired })
		if replica.IsHealthy() && !hasProblem {
			count++
		}
	}
	return count
}

func formatMilliseconds(milliseconds int64) string {
	return (time.Duration(milliseconds) * time.Millisecond).String()
}

func joinNames(names []string) string {
	if len(names) > maxNameCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxNameCount], ", "), len(names)-maxNameCount)
	}
	return strings.Join(names, ", ")
}
