package store

import (
	"math/rand/v2"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// 5,000 checkpoints are about a billion orders.
func TestMergesBoundFileCountAndRewrites(t *testing.T) {
	var random *rand.Rand
	for name, c := range map[string]struct {
		table                     state.Table
		drawSize                  func() int64
		maxFileCount, maxRewrites int
	}{
		"even index":    {state.KeyIndex, func() int64 { return 3e6 - random.Int64N(750e3) }, 35, 5},
		"probed index":  {state.KeyIndex, func() int64 { return 3e6 - random.Int64N(750e3) }, 15, 8},
		"bursty index":  {state.KeyIndex, func() int64 { return 3e6 >> random.IntN(16) }, 100, 5},
		"small records": {state.Outcomes, func() int64 { return 1000 }, 20, 12},
		"large records": {state.Outcomes, func() int64 { return 12e6 }, 2 * recordFileCount, 1},
		"growing table": {state.Rows, func() int64 { return 3e6 - random.Int64N(750e3) }, 25, 8},
	} {
		random = rand.New(rand.NewPCG(1, 2))
		newFile := func(size int64) *file {
			return &file{fileInfo: fileInfo{table: c.table}, File: &sstable.File{Descriptor: sstable.Descriptor{Size: size}}}
		}
		var tree contents
		var rewrittenSize int64
		fileCount := 0
		for range 5000 {
			tree.addFiles([]*file{newFile(c.drawSize())})
			for inputs := selectMergeInputs(tree.files[c.table], name == "probed index"); inputs != nil; inputs = selectMergeInputs(tree.files[c.table], name == "probed index") {
				rewrittenSize += sumFileSizes(inputs)
				tree.replaceFiles(inputs, newFile(sumFileSizes(inputs)))
			}
			fileCount = max(fileCount, len(tree.files[c.table]))
		}
		rewrites := float64(rewrittenSize) / float64(sumFileSizes(tree.files[c.table]))
		t.Logf("%s: up to %d files, %.1f rewrites", name, fileCount, rewrites)
		if fileCount > c.maxFileCount || rewrites > float64(c.maxRewrites) {
			t.Errorf("%s: expected at most %d files and %d rewrites", name, c.maxFileCount, c.maxRewrites)
		}
	}
}

func TestLargeRecordFilesOfOneSpanAreMergedOnlyIfTheyShareRows(t *testing.T) {
	var files []*file
	for _, keys := range []string{"ad", "cf", "gg", "hk", "ik", "lm"} {
		f := &file{fileInfo: fileInfo{table: state.Outcomes}, File: new(sstable.File)}
		f.Size, f.Ranges = 2*minRecordFileSize, []sstable.KeyRange{{First: []byte(keys[:1]), Last: []byte(keys[1:])}}
		files = append(files, f)
	}
	if inputs := selectMergeInputs(files, false); len(inputs) != 2 || inputs[0] != files[3] {
		t.Fatalf("selected %d files, expected the 2 with key k", len(inputs))
	}
}

func TestIndexMergesAreSmoothUnlessTheyAreProbed(t *testing.T) {
	const writeRate = 100_000
	var files tree
	files.writeRates[state.KeyIndex].Store(writeRate)
	if rate := files.getMergeRate(state.KeyIndex); rate <= writeRate || rate > 1.3*writeRate {
		t.Errorf("a follower merges %g rows per second, expected a little over the %d that it writes", rate, writeRate)
	}
	files.isReadOften[state.KeyIndex].Store(true)
	if rate := files.getMergeRate(state.KeyIndex); rate != probedMergeSpeedup*writeRate {
		t.Errorf("a leader merges %g rows per second, expected %d", rate, probedMergeSpeedup*writeRate)
	}
}
