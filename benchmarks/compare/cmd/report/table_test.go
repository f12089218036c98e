package main

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestFormatTable(t *testing.T) {
	const (
		postgresRuns = `[{"committed_per_s": 90}, {"committed_per_s": 400}, {"committed_per_s": 100}]`
		heldRun      = `{"committed_per_s": 250, "held": true, "audit": {}}`
		twoHeldRuns  = "[" + heldRun + "," + heldRun
	)
	for _, test := range []struct{ name, postgresRuns, checkoutdbRuns, expected string }{
		{"median and range", postgresRuns, "[]", "| 100 (90-400) |"},
		{"ratio", postgresRuns, twoHeldRuns + `, {"audit": {}}]`, "| 2.50x | audited, held 2/3 |"},
		{"missing run", postgresRuns, twoHeldRuns + "]", "| - | FAILED: 2 of 3 runs finished |"},
		{"errors", postgresRuns, twoHeldRuns + `, {"errors": 7, "audit": {}}]`, "| - | FAILED: 7 errors in run 3 |"},
		{"missing audit", postgresRuns, twoHeldRuns + ", {}]", "| - | FAILED: no audit in run 3 |"},
		{"mismatch", postgresRuns, twoHeldRuns + `, {"audit": {"mismatches": [{}]}}]`, "| - | FAILED: audit mismatch in run 3 |"},
		{"failed PostgreSQL variant", "[]", twoHeldRuns + "," + heldRun + "]", "| - | audited, held 3/3 |"},
	} {
		variants := []variant{{name: "postgres-a"}, {name: "postgres-b"}, {name: "checkoutdb"}}
		for index, text := range []string{test.postgresRuns, `[{"committed_per_s": 10}, {"committed_per_s": 10}, {}]`, test.checkoutdbRuns} {
			if err := json.Unmarshal([]byte(text), &variants[index].runs); err != nil {
				t.Fatal(err)
			}
		}
		if table := formatTable(variants, 3); !strings.Contains(table, test.expected) {
			t.Errorf("%s: expected %q in\n%s", test.name, test.expected, table)
		}
	}
}
