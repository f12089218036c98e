// Package knownissue marks a test as expected to fail because of an open bug. The name of such a test ends in AsExpected.
package knownissue

import (
	"fmt"
	"testing"
)

// Reproduction says whether every run of a test shows its bug.
type Reproduction struct {
	dependsOnTiming bool
	safeOutcomes    string
}

// Deterministic is a bug that every run shows, so a run without it means that the bug is fixed or the test is broken.
var Deterministic = Reproduction{}

// DependsOnTiming is a bug that a run can miss, in real time or because it needs one rare schedule of a simulator.
// safeOutcomes describes what the test asserts in either case.
func DependsOnTiming(safeOutcomes string) Reproduction { return Reproduction{true, safeOutcomes} }

// ExpectFailure reports whether the symptom that format describes has occurred. It fails the test if a deterministic
// one has not. The caller must fail the test for every result but the symptom and the correct one.
func ExpectFailure(t testing.TB, reproduction Reproduction, hasOccurred bool, format string, arguments ...any) {
	t.Helper()
	symptom := fmt.Sprintf(format, arguments...)
	switch {
	case reproduction.dependsOnTiming && reproduction.safeOutcomes == "":
		t.Errorf("the expected failure %q depends on timing, but safeOutcomes is empty", symptom)
	case hasOccurred:
		t.Logf("expected failure: %s", symptom)
	case reproduction.dependsOnTiming:
		t.Logf("the expected failure %q depends on timing, and did not occur; the test asserts only that %s", symptom, reproduction.safeOutcomes)
	default:
		t.Errorf("the expected failure %q did not occur; if the bug is fixed, assert the correct result, and remove the known issue", symptom)
	}
}
