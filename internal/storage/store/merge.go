package store

import (
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

const (
	// A merge's inputs are together at least this many times as large as the largest. So the number of files, and the
	// number of times that a row is rewritten, grow with the logarithm of a table's size to this base.
	// A mutable table's ratio is lower, because it also bounds the space that hidden rows take.
	mergeRatio        = 6
	mutableMergeRatio = 3
	// A leader probes the filter of each file of its key index for each new key, so it keeps fewer than its followers.
	probedMergeRatio = 2
	// minFileWeight makes all tiny files count as equal.
	minFileWeight = 64 << 10
	// A lookup reads only one file of records, so these are merged only to save file descriptors: while they are smaller
	// than minRecordFileSize, or than the table's size divided by recordFileCount.
	minRecordFileSize = 512 << 10
	recordFileCount   = 1024

	// mergeSpeedup is a merge's rate over its table's rate of writes. Each size of merge then runs half of the time.
	mergeSpeedup = 2
	// indexMergeSpeedup is lower, because indexes are most of what merges write, and the merges of all sizes, groups and
	// replicas overlap (journal/experiments/performance/written-bytes.md).
	indexMergeSpeedup = 1.25
	// probedMergeSpeedup is higher, because lookups probe all inputs until the end. Only one replica has that burst.
	probedMergeSpeedup = 8
	// minTaskRate is in rows per second. All replicas merge at about the same time, so a rate far above that of the
	// writes would make a burst of it.
	minTaskRate = 10_000
)

func (t *tree) isProbed(table state.Table) bool {
	return table.GetKind() == state.IndexKind && table.IsFiltered() && t.isReadOften[table].Load()
}

// startMerges requires commitMutex. Each merge has its own task, so that a long one does not hold up the short ones.
func (t *tree) startMerges() {
	for table, files := range t.current.files {
		isProbed := t.isProbed(state.Table(table))
		for i, f := range slices.Backward(files) {
			if f.deferredRows != nil { // A merge with repaired rows would hide that an earlier value precedes its changes.
				files = files[i+1:]
				break
			}
		}
		for inputs := selectMergeInputs(files, isProbed); inputs != nil; inputs = selectMergeInputs(files, isProbed) {
			for _, f := range inputs {
				f.isMerging = true
				f.referenceCount.Add(1)
			}
			if !t.startTask(func() { t.runMerge(inputs) }) {
				releaseFiles(inputs)
			}
		}
	}
}

// selectMergeInputs returns adjacent files of one table that are worth merging, or nil.
func selectMergeInputs(files []*file, isProbed bool) []*file {
	if len(files) == 0 {
		return nil
	}
	ratio, maxSize := int64(mergeRatio), int64(math.MaxInt64)
	switch files[0].table.GetKind() {
	case state.IndexKind:
		if isProbed {
			ratio = probedMergeRatio
		}
	case state.MutableKind:
		ratio = mutableMergeRatio
	case state.RecordKind:
		// All files fall below the growing limit at about the same time.
		if slices.ContainsFunc(files, func(f *file) bool { return f.isMerging }) {
			return nil
		}
		if inputs := selectDuplicateFiles(files); inputs != nil {
			return inputs
		}
		maxSize = max(minRecordFileSize, sumFileSizes(files)/recordFileCount)
	}
	for start := range files {
		var totalWeight, maxWeight int64
		for i, f := range files[start:] {
			if f.isMerging || f.Size > maxSize || f.GetDamage() != nil {
				break
			}
			weight := max(f.Size, minFileWeight)
			totalWeight, maxWeight = totalWeight+weight, max(maxWeight, weight)
			if totalWeight >= ratio*maxWeight {
				return files[start : start+i+1]
			}
		}
	}
	return nil
}

// selectDuplicateFiles returns adjacent intact files with one span, of which the first and the last share a row, or
// nil. A repair produces them when it fetches the rows of an earlier partial repair again. The span alone proves
// nothing, because all files of BuildStore have the same.
func selectDuplicateFiles(files []*file) []*file {
	// fileIndexes has the lowest and the highest key of each file since the span last changed.
	fileIndexes := map[string]int{}
	for i, f := range files {
		isExcluded := len(f.Ranges) == 0 || f.GetDamage() != nil
		if isExcluded || i > 0 && (f.baseIndex != files[i-1].baseIndex || f.lastIndex != files[i-1].lastIndex) {
			clear(fileIndexes)
		}
		if isExcluded {
			continue
		}
		for _, key := range [][]byte{f.Ranges[0].First, f.Ranges[len(f.Ranges)-1].Last} {
			if start, isFound := fileIndexes[string(key)]; isFound && start < i {
				return files[start : i+1]
			}
			fileIndexes[string(key)] = i
		}
	}
	return nil
}

func sumFileSizes(files []*file) (size int64) {
	for _, f := range files {
		size += f.Size
	}
	return size
}

// runMerge leaves a merge that fails to the next checkpoint.
func (t *tree) runMerge(inputs []*file) {
	defer releaseFiles(inputs)
	output, err := t.mergeInputs(inputs)
	if err == nil {
		defer output.release()
	} else if t.ctx.Err() == nil && !t.isBuilding {
		t.directory.options.Logger.Warn("cannot merge files", "path", t.path, "error", err)
	}
	_ = t.commitChange(func(c *contents) bool { // A store that closes does not need the result.
		for _, f := range inputs {
			f.isMerging = false
		}
		return err == nil && c.replaceFiles(inputs, output)
	})
}

func (t *tree) mergeInputs(inputs []*file) (output *file, err error) {
	reservedSize := t.directory.reservedSize.Add(sumFileSizes(inputs))
	defer t.directory.reservedSize.Add(-sumFileSizes(inputs))
	if err := t.checkFreeSpace(reservedSize); err != nil {
		return nil, err
	}
	table, span := inputs[0].table, inputs[0].logSpan
	for _, f := range inputs {
		span.lastIndex, span.newestIndex = f.lastIndex, max(span.newestIndex, f.newestIndex)
	}
	err = t.directory.background.RunTask(t.ctx, func() float64 { return t.getMergeRate(table) }, func(task *background.Task) error {
		output, err = t.mergeFiles(table, span, listTables(inputs), task)
		return err
	})
	if err == nil {
		output.loadFilter(inputs)
	}
	return output, err
}

// getMergeRate returns rows per second. A new leader's running merges also speed up.
func (t *tree) getMergeRate(table state.Table) float64 {
	speedup := float64(mergeSpeedup)
	if t.isProbed(table) {
		speedup = probedMergeSpeedup
	} else if table.GetKind() == state.IndexKind {
		speedup = indexMergeSpeedup
	}
	return max(minTaskRate, speedup*float64(t.writeRates[table].Load()))
}

func listTables(files []*file) (tables []*sstable.File) {
	for _, f := range files {
		tables = append(tables, f.File)
	}
	return tables
}

// mergeFiles writes the rows of inputs, of which the later hide the earlier, to a new file.
func (t *tree) mergeFiles(table state.Table, span logSpan, inputs []*sstable.File, task *background.Task) (*file, error) {
	return t.writeRows(table, span, sstable.MergeDictionaries(inputs), task, func(writer *sstable.Writer) error {
		if table.GetKind() == state.IndexKind {
			return writer.MergeEntries(inputs, task)
		}
		var rows mergingIterator
		for rank, input := range inputs {
			cursor := sstable.NewSequentialCursor(task)
			defer cursor.Close()
			if err := rows.addFile(cursor, input, nil, nil, rank); err != nil {
				return err
			}
		}
		for row := rows.findFirst(); row != nil; row = rows.findFirst() {
			if err := writer.AddRow(row.key, row.value); err != nil {
				return err
			}
			if err := rows.skipKey(row); err != nil {
				return err
			}
		}
		return nil
	})
}
