package rebootmodel

import (
	"flag"
	"strings"
	"testing"
)

var maxFaultCount = flag.Uint("faults", 3, "the bound of a search: the sum of crashes, reboots, exclusions and disk copies")

func TestNoWriteIsLost(t *testing.T) {
	for name, rules := range map[string]Rules{"Product": {}, "Receipts": {HasReceipts: true}, "Exclusions": {HasExclusions: true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rules.MaxFaultCount = uint8(*maxFaultCount)
			result := Search(rules)
			t.Logf("%d states with at most %d faults", result.StateCount, *maxFaultCount)
			if result.Counterexample != nil {
				t.Errorf("an acknowledged write is lost after: %s", strings.Join(result.Counterexample, "; "))
			}
		})
	}
}

func TestSearchDetectsDefects(t *testing.T) {
	for _, rules := range []Rules{
		{Defect: SilentMemberGivenUp, MaxFaultCount: 2},
		{Defect: VoteBelowTarget, MaxFaultCount: 2},
		{Defect: ThirdOldDisk, MaxFaultCount: 3},
		{HasReceipts: true, Defect: LocalReceipt, MaxFaultCount: 2},
		{HasReceipts: true, Defect: ReusableReceipt, MaxFaultCount: 2},
		{HasReceipts: true, Defect: UncheckedToken, MaxFaultCount: 3},
		{HasReceipts: true, Defect: SeveralHolders, MaxFaultCount: 2},
		{HasReceipts: true, Defect: KeptMark, MaxFaultCount: 2},
		{HasReceipts: true, Defect: DurableToken, MaxFaultCount: 3},
		{HasReceipts: true, Defect: UnverifiedIssuer, MaxFaultCount: 2},
		{HasReceipts: true, Defect: ReplayedRequest, MaxFaultCount: 2},
		{HasReceipts: true, Defect: ReplayedGrant, MaxFaultCount: 2},
		{HasReceipts: true, Defect: NewEpochAtRedemption, MaxFaultCount: 2},
		{HasReceipts: true, Defect: UncheckedEpochs, MaxFaultCount: 2},
		{HasReceipts: true, Defect: TokenOutlivesRecovery, MaxFaultCount: 4},
		{HasExclusions: true, Defect: ExcludedMemberStoresEpoch, MaxFaultCount: 4},
	} {
		t.Run(string(rules.Defect), func(t *testing.T) {
			if uint(rules.MaxFaultCount) > *maxFaultCount {
				t.Skipf("needs -faults %d", rules.MaxFaultCount)
			}
			t.Parallel()
			result := Search(rules)
			if result.Counterexample == nil {
				t.Fatalf("none of %d states with at most %d faults has lost a write, expected one", result.StateCount, rules.MaxFaultCount)
			}
			t.Logf("%d states: %s", result.StateCount, strings.Join(result.Counterexample, "; "))
		})
	}
}
