package audit

import "testing"

func TestMergeShardsReportsResidualsThatDoNotCancel(t *testing.T) {
	for expectedKind, second := range map[string]ShardReport{
		"":             {StockResidual: weighQuantity("tent", -2)},
		StockImbalance: {StockResidual: weighQuantity("stove", -2)},
		MoneyImbalance: {StockResidual: weighQuantity("tent", -2), MoneyResidual: weighQuantity("alice", 1)},
		ChargeDiffers:  {StockResidual: weighQuantity("tent", -2), PairResidual: payment{orderID: "1"}.getFingerprint()},
	} {
		second.ShardIndex, second.ShardCount = 1, 2
		merged, err := MergeShards([]*ShardReport{{ShardCount: 2, StockResidual: weighQuantity("tent", 2)}, &second})
		if err != nil {
			t.Fatal(err)
		}
		kind := ""
		for _, mismatch := range merged.Mismatches {
			kind += mismatch.Kind
		}
		if kind != expectedKind {
			t.Errorf("got the mismatches %+v; expected the kind %q", merged.Mismatches, expectedKind)
		}
	}
}

func TestMergeShardsRefusesMissingOrRepeatedShard(t *testing.T) {
	first := &ShardReport{ShardCount: 2}
	for _, shards := range [][]*ShardReport{{first}, {first, first}} {
		if _, err := MergeShards(shards); err == nil {
			t.Errorf("%d copies of shard 0/2 were merged; expected an error", len(shards))
		}
	}
}
