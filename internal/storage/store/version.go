package store

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// contents is a checkpoint and its files.
type contents struct {
	checkpoint state.Checkpoint
	// files has each table's files, oldest first. A row hides those with its key in older files.
	files [state.TableCount][]*file
	// repairedRanges has the ascending ranges of each damaged file whose rows newer files have. Contents share the map,
	// so a change copies it. It is not saved: after a restart, the partial repair is repeated.
	repairedRanges map[*file][]sstable.KeyRange
	// snapshotCount is the number of snapshots that were installed since the store was opened.
	snapshotCount int
}

func (c *contents) listFiles() []*file { return slices.Concat(c.files[:]...) }

// addFiles does not change slices that c shares with other contents.
func (c *contents) addFiles(files []*file) {
	for _, f := range files {
		c.files[f.table] = append(slices.Clip(c.files[f.table]), f)
	}
}

// replaceFiles replaces adjacent files of one table by outputs, and reports whether they were all present.
func (c *contents) replaceFiles(inputs []*file, outputs ...*file) bool {
	table := inputs[0].table
	files := c.files[table]
	start := slices.Index(files, inputs[0])
	end := start + len(inputs)
	if start < 0 || end > len(files) || !slices.Equal(files[start:end], inputs) {
		return false
	}
	c.files[table] = slices.Concat(files[:start], outputs, files[end:])
	c.repairedRanges = maps.Clone(c.repairedRanges)
	for _, f := range inputs {
		delete(c.repairedRanges, f)
	}
	return true
}

// insertFileAfter makes f the next newer file after previous, and reports whether previous was present.
func (c *contents) insertFileAfter(previous, f *file) bool {
	files := c.files[f.table]
	end := slices.Index(files, previous) + 1
	if end > 0 {
		c.files[f.table] = slices.Concat(files[:end], []*file{f}, files[end:])
	}
	return end > 0
}

// isConsistent is false from a repair that added rows of entries after the checkpoint until a checkpoint covers them.
func (c *contents) isConsistent() bool {
	return !slices.ContainsFunc(c.listFiles(), func(f *file) bool { return f.newestIndex > c.checkpoint.Index })
}

// version is immutable contents that keep their files open.
type version struct {
	contents
	ranges         [state.TableCount]rangeIndex
	referenceCount atomic.Int32
	// saved is nil, unless this is that version of the tree plus the files of unsavedChanges. It is not a reference.
	saved *version
}

// getSaved returns the version of the tree from which v derives.
func (v *version) getSaved() *version { return cmp.Or(v.saved, v) }

// newVersion returns a version with one reference.
func newVersion(c contents) *version {
	v := &version{contents: c}
	for table, files := range c.files {
		v.ranges[table] = c.newRangeIndex(files)
		for _, f := range files {
			f.referenceCount.Add(1)
		}
	}
	return v.retain()
}

func (v *version) retain() *version {
	v.referenceCount.Add(1)
	return v
}

func (v *version) release() {
	if v.referenceCount.Add(-1) == 0 {
		releaseFiles(v.listFiles())
	}
}

// fileRange is one key range of a file.
type fileRange struct {
	sstable.KeyRange
	file *file
	// rank is higher for a newer file.
	rank int
	// maxLast is the highest Last of this range and those before it.
	maxLast []byte
}

// rangeIndex has the key ranges of a table's files, by ascending First.
type rangeIndex []fileRange

// newRangeIndex omits repairedRanges, so files must have each file of c whose span includes a damaged one's.
func (c *contents) newRangeIndex(files []*file) (ranges rangeIndex) {
	for rank, f := range files {
		for _, keys := range subtractRanges(f.Ranges, c.repairedRanges[f]) {
			ranges = append(ranges, fileRange{keys, f, rank, keys.Last})
		}
	}
	slices.SortFunc(ranges, func(a, b fileRange) int { return bytes.Compare(a.First, b.First) })
	for i := 1; i < len(ranges); i++ {
		if bytes.Compare(ranges[i].maxLast, ranges[i-1].maxLast) < 0 {
			ranges[i].maxLast = ranges[i-1].maxLast
		}
	}
	return ranges
}

// skipTo drops the leading ranges that end before key.
func (r rangeIndex) skipTo(key []byte) rangeIndex {
	return r[sort.Search(len(r), func(i int) bool { return bytes.Compare(r[i].maxLast, key) >= 0 }):]
}

// appendContaining appends the ranges that contain key.
func (r rangeIndex) appendContaining(result []*fileRange, key []byte) []*fileRange {
	r = r.skipTo(key)
	for i := 0; i < len(r) && bytes.Compare(r[i].First, key) <= 0; i++ {
		if bytes.Compare(key, r[i].Last) <= 0 {
			result = append(result, &r[i])
		}
	}
	return result
}
