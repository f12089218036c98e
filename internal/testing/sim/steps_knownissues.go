package sim

import "testing"

func LogKnownIssue(t *testing.T, isShown bool, symptom string) {
	t.Helper()
	if isShown {
		t.Logf("expected failure: %s", symptom)
	} else {
		t.Log("the bug did not show; remove the test if it is fixed")
	}
}
