package admission

import "testing"

func TestOwnersOfOneBucketHaveSeparateLimits(t *testing.T) {
	const first, second ownerHash = 1, 2
	var counts ownerCounts
	for _, owner := range []ownerHash{first, second} {
		for count := range maxOwnerRequestCount {
			if counts.isAtLimit(owner) {
				t.Fatalf("owner %d is at its limit with %d requests", owner, count)
			}
			counts.add(owner)
		}
		if !counts.isAtLimit(owner) {
			t.Errorf("owner %d is not at its limit", owner)
		}
	}
	for range maxOwnerRequestCount {
		counts.remove(first)
		counts.remove(second)
	}
	if bucket := counts.getBucket(first); bucket.count != 0 || len(counts.overflow) != 0 {
		t.Errorf("the bucket is %+v and the overflow %v, expected both to be empty", *bucket, counts.overflow)
	}
}
