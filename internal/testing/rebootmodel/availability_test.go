package rebootmodel

import (
	"slices"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// isServing takes one letter of conditions per member: v is verified, s is silent, r has rebooted, and p has rebooted
// after a planned stop, with its receipt at the member with the index holder.
func isServing(m *model, s state, conditions string, holder int) bool {
	reachable := layout.AllMembers
	for index, condition := range conditions {
		if condition == 'p' && m.HasReceipts && index != holder {
			s = m.stopWithReceipt(s, index, 1<<holder)
		}
	}
	for index, condition := range conditions {
		switch condition {
		case 's':
			reachable &^= 1 << index
		case 'r', 'p':
			s = m.restartProcess(s, index, false)
		}
	}
	return m.canServe(s, reachable)
}

func TestOutagesThatReceiptsEnd(t *testing.T) {
	withoutReceipts, withReceipts := newModel(Rules{}), newModel(Rules{HasReceipts: true})
	for _, test := range []struct {
		name, conditions                  string
		holder                            int
		isExpectedWithout, isExpectedWith bool
	}{
		{"zone outage", "ssvvv", 4, true, true},
		{"power failure", "rrrrr", 4, true, true},
		{"planned reboot during zone outage", "sspvv", 4, false, true},
		{"two planned reboots during zone outage", "ssppv", 4, false, true},
		{"planned reboot of zone beside dead member", "ppsvv", 4, false, true},
		{"holder in failed zone", "sspvv", 0, false, false},
		{"unplanned reboot during zone outage", "ssrvv", 4, false, false},
		{"power failure beside dead member", "srrrr", 4, false, false},
		{"planned stop of all beside dead member", "spppp", 4, false, false},
	} {
		without := isServing(withoutReceipts, newState(), test.conditions, test.holder)
		with := isServing(withReceipts, newState(), test.conditions, test.holder)
		if without != test.isExpectedWithout || with != test.isExpectedWith {
			t.Errorf("%s: serving is %t without receipts and %t with them, expected %t and %t",
				test.name, without, with, test.isExpectedWithout, test.isExpectedWith)
		}
	}
}

// listConditions returns every assignment of letters to the members.
func listConditions(letters string) []string {
	prefixes := []string{""}
	for range memberCount {
		var extended []string
		for _, prefix := range prefixes {
			for _, letter := range letters {
				extended = append(extended, prefix+string(letter))
			}
		}
		prefixes = extended
	}
	return prefixes
}

// compareWithProduct returns the conditions that serve only under rules from initial, and those that serve only without rules.
func compareWithProduct(rules Rules, initial state, letters string) (gained, lost []string) {
	product, extended := newModel(Rules{}), newModel(rules)
	for _, conditions := range listConditions(letters) {
		switch without, with := isServing(product, newState(), conditions, 0), isServing(extended, initial, conditions, 0); {
		case with && !without:
			gained = append(gained, conditions)
		case without && !with:
			lost = append(lost, conditions)
		}
	}
	return gained, lost
}

func TestProductNeedsThreeVerifiedMembersOrAllFive(t *testing.T) {
	product := newModel(Rules{})
	for _, conditions := range listConditions("vsr") {
		isExpected := strings.Count(conditions, "v") >= layout.QuorumSize || !strings.Contains(conditions, "s")
		if isServing(product, newState(), conditions, 0) != isExpected {
			t.Errorf("%s: serving is %t, expected %t", conditions, !isExpected, isExpected)
		}
	}
}

func TestReceiptsKeepEveryServingCase(t *testing.T) {
	gained, lost := compareWithProduct(Rules{HasReceipts: true}, newState(), "vsrp")
	t.Logf("%d cases gained", len(gained))
	if len(gained) == 0 || len(lost) != 0 {
		t.Errorf("gained %v and lost %v, expected only gains", gained, lost)
	}
}

func TestExclusionsLoseServingCases(t *testing.T) {
	for _, test := range []struct {
		excluded                   layout.MemberSet
		expectedGain, expectedLoss string
	}{{0b00001, "srrrr", "vssvv"}, {0b00011, "ssrvv", "vvsvv"}} {
		initial := newState()
		for subject := range memberCount {
			if test.excluded.Contains(subject) {
				initial.storeExclusion(subject, layout.AllMembers&^test.excluded)
			}
		}
		gained, lost := compareWithProduct(Rules{HasExclusions: true}, initial, "vsr")
		t.Logf("%d excluded: %d cases gained, %d lost", test.excluded.Count(), len(gained), len(lost))
		if !slices.Contains(gained, test.expectedGain) || !slices.Contains(lost, test.expectedLoss) {
			t.Errorf("%d excluded: gained %v and lost %v, expected %s and %s among them",
				test.excluded.Count(), gained, lost, test.expectedGain, test.expectedLoss)
		}
	}
}
