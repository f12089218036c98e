package client

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func TestBudgetReleasesByAgeWhateverTheOrderOfArrival(t *testing.T) {
	now := time.Now()
	submissions := make([]*Submission, 10*intervalCredit)
	for i := range submissions {
		submissions[i] = &Submission{retryState: retryState{deadline: now.Add(time.Duration(i+1) * time.Second)}}
	}
	var budget retryBudget
	for _, i := range rand.New(rand.NewPCG(1, 2)).Perm(len(submissions)) {
		budget.addItems(submissions[i : i+1])
	}
	for start := 0; start < len(submissions); start += intervalCredit {
		if actual, _ := budget.takeDue(now, false); !slices.Equal(actual, submissions[start:start+intervalCredit]) {
			t.Fatalf("%d checkouts were released, expected exactly the %d from index %d", len(actual), intervalCredit, start)
		}
	}
}
