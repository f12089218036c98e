package sstable

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

// mergeBatchSize keeps the batches of a merge in the processor's cache.
const mergeBatchSize = 512

// entrySource returns the next sorted entries, which are valid until its next call, or none at the end.
type entrySource func() ([]Entry, error)

// MergeDictionaries returns the sorted dictionary of all keys of files, or nil unless they have entries.
func MergeDictionaries(files []*File) (merged Dictionary) {
	for _, f := range files {
		if f.index != nil {
			merged = append(merged, f.index.dictionary...)
		}
	}
	slices.Sort(merged)
	return slices.Compact(merged)
}

// MergeEntries adds the entries of files, whose keys are in the writer's dictionary.
func (w *Writer) MergeEntries(files []*File, task *background.Task) error {
	var sources []entrySource
	for _, f := range files {
		if f.index == nil {
			return f.GetDamage()
		}
		input := &input{mode: Sequential, task: task}
		defer input.close()
		sources = append(sources, f.readEntries(input, w.dictionary))
	}
	for len(sources) > 1 {
		sources = append(sources[2:], mergeSources(sources[0], sources[1]))
	}
	for {
		entries, err := sources[0]()
		if len(entries) == 0 {
			return err
		}
		if err := w.AddEntries(entries); err != nil {
			return err
		}
	}
}

func (f *File) readEntries(input *input, dictionary Dictionary) entrySource {
	translate, block := f.index.dictionary.NewTranslator(dictionary), 0
	var entries []Entry
	return func() ([]Entry, error) {
		if block == len(f.index.blocks) {
			return nil, nil
		}
		data, err := f.readBlock(input, block)
		if err != nil {
			return nil, err
		}
		block++
		entries = f.decodeEntries(entries, data)
		translate(entries)
		return entries, nil
	}
}

func mergeSources(readLeft, readRight entrySource) entrySource {
	var left, right []Entry
	merged := make([]Entry, mergeBatchSize)
	return func() (entries []Entry, err error) {
		if len(left) == 0 {
			left, err = readLeft()
		}
		if len(right) == 0 && err == nil {
			right, err = readRight()
		}
		switch {
		case err != nil:
		case len(left) == 0:
			entries, right = right, nil
		case len(right) == 0:
			entries, left = left, nil
		default:
			leftCount, rightCount := mergeBatches(merged, left, right)
			entries, left, right = merged[:leftCount+rightCount], left[leftCount:], right[rightCount:]
		}
		return entries, err
	}
}

// mergeBatches merges until one of its three slices ends.
func mergeBatches(merged, left, right []Entry) (leftCount, rightCount int) {
	for i := 0; i < len(merged) && leftCount < len(left) && rightCount < len(right); i++ {
		a, b := left[leftCount], right[rightCount]
		isRightFirst := b.subtract(a)
		merged[i] = Entry{a.Hash ^ (a.Hash^b.Hash)&-isRightFirst, a.Suffix ^ (a.Suffix^b.Suffix)&-isRightFirst}
		leftCount += 1 - int(isRightFirst)
		rightCount += int(isRightFirst)
	}
	return leftCount, rightCount
}
