package sim

import (
	"bytes"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

const fixedSeedCount = 1000

func TestMain(m *testing.M) { Main(m) }

// runSeeds runs a range of seeds on all processors, and returns the sums of their counters.
func runSeeds(t *testing.T, first, count uint64) Counters {
	return RunSeedsWith(t, func(seed uint64) Result { return Run(seed, GetTraceWriter()) }, first, count, "-seed-count")
}

func TestSeedRange(t *testing.T) {
	if *seedCount == 0 {
		t.Skip("set -seed-count to run a range")
	}
	runSeeds(t, *FirstSeed, *seedCount)
}

func TestFixedSeedsKeepGuarantees(t *testing.T) {
	counters := runSeeds(t, 1, fixedSeedCount)
	for _, name := range []string{
		"installed snapshots", "deferred reads", "refused reads", "recoveries by a fence", "recoveries by reports", "contended votes", "recovered commits", "recovered aborts",
		"runs with a lasting minority failure", "damaged disks", "power losses during a write", "orders across inventory groups", "orders in groups that span payment groups",
		"outcome ok", "outcome insufficient_funds", "outcome unknown_account", "outcome out_of_stock", "outcome unknown_sku",
		"outcome price_changed", "outcome not_on_sale", "outcome purchase_limit_exceeded", "outcome cancelled", "outcome already_refunded",
		"outcome refund_exceeds_order", "partial refunds",
		"outcome limit_exceeded", "outcome authorization_used", "restarted backups", "outcomes after a backup",
		"relayed requests", "used holds", "released holds", "expired holds", "outcome hold_not_active", "outcome hold_mismatch", "outcomes during a sale",
	} {
		if counters[name] == 0 {
			t.Errorf("the fixed seeds never reached %q", name)
		}
	}
}

func TestSeedReplaysIdenticalTrace(t *testing.T) {
	hashes := map[uint64]bool{}
	const count = 20
	for seed := range uint64(count) {
		var first, second bytes.Buffer
		hash := Run(seed, nil).TraceHash
		if Run(seed, &first).TraceHash != hash || Run(seed, &second).TraceHash != hash || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave different traces", seed)
		}
		hashes[hash] = true
	}
	if len(hashes) != count {
		t.Errorf("%d seeds gave %d distinct trace hashes", count, len(hashes))
	}
}

// A follower holds a deposed leader's snapshot, which is newer than any that the next leader can send.
func TestOlderSnapshotRestoresProgress(t *testing.T) { runSeeds(t, 8084945, 1) }

// After a set-back, a refund inherits the timestamp that its order has inherited from a hold.
func TestRefundMayInheritTimestampOfHold(t *testing.T) { runSeeds(t, 4012985, 1) }

// A member fails after one clock reading without a round trip, and the other clocks all differ.
func TestFailedMemberWithoutRoundTripDelaysNoSale(t *testing.T) { runSeeds(t, 7098466, 1) }

// The leader's monotonic clock has jumped, and the median clock is that of a member which then failed.
func TestClockJumpBesideFailedMembersDelaysEndOfHoldAsExpected(t *testing.T) {
	err := Run(8016075, nil).Err
	if err != nil && !strings.Contains(err.Error(), "no progress") {
		t.Fatal(err)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, err != nil, "the release and the checkout of a hold get no answer for 20 s")
}
