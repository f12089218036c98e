package participant

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

// BenchmarkApply measures one prepare and its commit on a follower or a leader, with the production store.
func BenchmarkApply(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	zipf := rand.NewZipf(random, 1.001, 1, 119_999)
	b.Run("payment", func(b *testing.B) {
		runApply(b, layout.Payment, false, 500_000, func() uint64 { return random.Uint64N(500_000) })
	})
	b.Run("inventory", func(b *testing.B) { runApply(b, layout.Inventory, false, 120_000, zipf.Uint64) })
	// The hot SKU has a larger share of its group's prepares if there are more inventory groups.
	for _, split := range []struct{ groupCount, hotPercent uint64 }{{3, 33}, {16, 75}} {
		for _, isLeader := range []bool{false, true} {
			b.Run(fmt.Sprintf("hot/groups=%d/leader=%t", split.groupCount, isLeader), func(b *testing.B) {
				runApply(b, layout.Inventory, isLeader, 120_000/split.groupCount, func() uint64 {
					if random.Uint64N(100) < split.hotPercent {
						return 0
					}
					return zipf.Uint64() / split.groupCount
				})
			})
		}
	}
}

func getCPUTime(b *testing.B, clock int32) (nanoseconds float64) {
	var elapsed unix.Timespec
	if err := unix.ClockGettime(clock, &elapsed); err != nil {
		b.Fatal(err)
	}
	return float64(elapsed.Nano())
}

func runApply(b *testing.B, kind layout.Kind, isLeader bool, rowCount uint64, drawRow func() uint64) {
	const batchSize, decisionLag = 500, 2000
	directory, err := store.OpenDirectory(store.Options{Directory: b.TempDir(), GroupCount: 3, Logger: slog.New(slog.DiscardHandler), OnError: func(error) {}})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = directory.Close() })
	progress := make(chan struct{}, 1)
	groupStore, err := directory.OpenStore("group", func() {
		select {
		case progress <- struct{}{}:
		default:
		}
	})
	if err != nil {
		b.Fatal(err)
	}
	l := layout.New([]layout.Group{{Kind: kind, EndSlot: layout.SlotCount}}, 1)
	p := New(l, &l.Groups[0], groupStore, message.Outbox{}, nil)
	formatName := func(i uint64) []byte { return fmt.Appendf(nil, "benchmark-row-%d", i) }
	for i := range rowCount {
		p.storeRow(&schema.Row{Name: formatName(i), Quantity: 1 << 50, Price: 1, PurchaseLimit: schema.NoPurchaseLimit, OnSale: true}, new(state.NewRowHint(formatName(i))))
	}
	var batches [][]byte
	for first := uint64(0); first < uint64(b.N); first += batchSize {
		batch := commit.Header{Term: 1, Number: uint64(len(batches)) + 1}.NewPayload(message.StreamBatch, 0)
		for sequence := first; sequence < first+batchSize; sequence++ {
			prepare := commit.Prepare{Sequence: sequence, Changes: []commit.Change{{Kind: commit.Purchase, Name: formatName(drawRow()), Amount: 1, Price: 1}}}
			batch = codec.AppendBytes(append(batch, byte(commit.PrepareItem)), prepare.Append(nil))
		}
		for sequence := first; sequence < first+batchSize; sequence++ {
			batch = commit.AppendDecision(batch, schema.AttemptID{Term: 1, Sequence: sequence - decisionLag}, true)
		}
		batches = append(batches, batch)
	}
	if err := p.Restore(nil); err != nil {
		b.Fatal(err)
	}
	if isLeader { // The view has an older term, so the votes are not sent.
		p.leader = &leadership{streams: map[layout.GroupID]*streamView{0: {}}}
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	applyStart, totalStart := getCPUTime(b, unix.CLOCK_THREAD_CPUTIME_ID), getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)
	b.ResetTimer()
	for i, batch := range batches {
		p.Apply(time.Time{}, batch)
		if groupStore.NeedsCheckpoint() {
			for groupStore.IsSaving() {
				<-progress
				groupStore.Poll()
			}
			groupStore.SaveCheckpoint(state.Checkpoint{Index: uint64(i + 1), Term: 1, Metadata: p.EncodeMetadata()})
		}
	}
	b.ReportMetric((getCPUTime(b, unix.CLOCK_THREAD_CPUTIME_ID)-applyStart)/float64(b.N), "apply-cpu-ns/op")
	b.ReportMetric((getCPUTime(b, unix.CLOCK_PROCESS_CPUTIME_ID)-totalStart)/float64(b.N), "total-cpu-ns/op")
	if count, _ := p.CountInDoubt(); count != min(decisionLag, len(batches)*batchSize) {
		b.Fatalf("%d reservations remain", count)
	}
}
