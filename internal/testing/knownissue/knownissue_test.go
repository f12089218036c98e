package knownissue

import "testing"

type failureRecorder struct {
	testing.TB
	hasFailed bool
}

func (r *failureRecorder) Errorf(string, ...any) { r.hasFailed = true }

func TestExpectFailure(t *testing.T) {
	for name, test := range map[string]struct {
		reproduction            Reproduction
		hasOccurred, shouldFail bool
	}{
		"deterministic bug occurs":  {Deterministic, true, false},
		"deterministic bug is gone": {Deterministic, false, true},
		"race occurs":               {DependsOnTiming("the balance is correct"), true, false},
		"race is missed":            {DependsOnTiming("the balance is correct"), false, false},
		"no safe outcomes":          {DependsOnTiming(""), true, true},
	} {
		recorder := &failureRecorder{TB: t}
		if ExpectFailure(recorder, test.reproduction, test.hasOccurred, "symptom"); recorder.hasFailed != test.shouldFail {
			t.Errorf("%s: hasFailed is %t, expected %t", name, recorder.hasFailed, test.shouldFail)
		}
	}
}
