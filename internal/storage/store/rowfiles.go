package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstreader"
)

var errNoRowFiles = errors.New("the sstables are not listed, or their filters and indexes exceed the budget")

// rowFiles reads Rows from the sstables of one version of a database, without Pebble. After any error the caller asks
// Pebble, which retries and reports corruption. Only getRow may run concurrently.
type rowFiles struct {
	database *database
	// runs is nil until the files are listed. It is ordered from the newest to the oldest, and the files of a run by key.
	runs [][]*rowFile
	// isOutdated means that a compaction has removed a file before it was opened.
	isOutdated atomic.Bool
	// loadedSize is the memory of all filters and indexes.
	loadedSize atomic.Int64
}

// rowFile is opened by its first read. It then stays readable although a compaction removes it.
type rowFile struct {
	number            uint64
	smallest, largest []byte

	once   sync.Once
	file   vfs.File
	memory []byte
	reader *sstreader.Reader
	err    error
}

// listIfNeeded precedes calls of getRow.
func (f *rowFiles) listIfNeeded(d *database) {
	if f.database = d; f.runs == nil || f.isOutdated.Load() {
		f.listFiles()
	}
}

// listFiles switches to the database's current version, and keeps the open files that belong to it.
func (f *rowFiles) listFiles() {
	bounds := getTableBounds(state.Rows)
	levels, err := f.database.pebble.SSTables(pebble.WithKeyRangeFilter(bounds.Start, bounds.End))
	if err != nil {
		f.close()
		return
	}
	unused := map[uint64]*rowFile{}
	for _, file := range slices.Concat(f.runs...) {
		unused[file.number] = file
	}
	f.runs = [][]*rowFile{}
	f.isOutdated.Store(false)
	for level, tables := range levels {
		run := make([]*rowFile, len(tables))
		for i, table := range tables {
			number := uint64(table.BackingSSTNum)
			if run[i] = unused[number]; run[i] != nil && run[i].err == nil {
				delete(unused, number)
			} else {
				run[i] = &rowFile{number: number}
			}
			run[i].smallest, run[i].largest = table.Smallest.UserKey, table.Largest.UserKey
		}
		if level == 0 { // Its files overlap, and ascend by sequence number.
			slices.Reverse(run)
			f.runs = slices.AppendSeq(f.runs, slices.Chunk(run, 1))
		} else if len(run) > 0 {
			f.runs = append(f.runs, run)
		}
	}
	for _, file := range unused {
		f.closeFile(file)
	}
}

func (f *rowFiles) getRow(pebbleKey []byte, buffers *sstreader.Buffers) (value []byte, isFound bool, err error) {
	if f.runs == nil {
		return nil, false, errNoRowFiles
	}
	for _, run := range f.runs {
		i, _ := slices.BinarySearchFunc(run, pebbleKey, func(file *rowFile, key []byte) int { return bytes.Compare(file.largest, key) })
		if i == len(run) || bytes.Compare(pebbleKey, run[i].smallest) < 0 {
			continue
		}
		file := run[i]
		if file.once.Do(func() { file.err = f.openFile(file) }); file.err != nil {
			return nil, false, file.err
		}
		if value, isFound, err = file.reader.Get(pebbleKey, buffers); isFound || err != nil {
			return value, isFound, err
		}
	}
	return nil, false, nil
}

func (f *rowFiles) openFile(file *rowFile) error {
	d := f.database
	if f.loadedSize.Load() >= int64(d.directory.budget.rowIndexSize) {
		return errNoRowFiles
	}
	opened, err := d.directory.fileSystem.Open(filepath.Join(d.path, fmt.Sprintf("%06d%s", file.number, tableSuffix)), vfs.RandomReadsOption)
	if errors.Is(err, fs.ErrNotExist) {
		f.isOutdated.Store(true)
	}
	if err != nil {
		return err
	}
	file.file = opened
	file.reader, err = sstreader.New(opened, sstreader.Options{Comparer: comparer, FilterPolicy: filterPolicy, Allocate: func(size int) []byte {
		f.loadedSize.Add(int64(size))
		file.memory = allocateSlice[byte](size)
		return file.memory
	}})
	return err
}

func (f *rowFiles) closeFile(file *rowFile) {
	if file.file != nil {
		_ = file.file.Close() // It was only read.
	}
	f.loadedSize.Add(-int64(len(file.memory)))
	freeSlice(file.memory)
}

func (f *rowFiles) close() {
	for _, file := range slices.Concat(f.runs...) {
		f.closeFile(file)
	}
	f.runs = nil
}
