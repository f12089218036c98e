package store

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable/sstwriter"
)

const maxPrefetchSize = 128

// ingestion collects sstables that enter the database together. The caller holds ingestMutex.
type ingestion struct {
	database *database
	paths    []string
	runs     []streamRun
	// isUnread marks the tables whose files bypass the page cache: all of a follower's, as a rule.
	isUnread [tableCount]bool
}

func (i *ingestion) addFile(table state.Table, writeRows func(writer *sstwriter.Writer) error) error {
	d := i.database
	path := fmt.Sprintf("%s/ingest-%s-%d%s", filepath.Dir(d.path), filepath.Base(d.path), len(i.paths), tableSuffix)
	i.paths = append(i.paths, path)
	file, err := d.directory.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return writeAndClose(newTableFile(file, d, i.isUnread[table]), func(output io.Writer) error {
		writer := sstwriter.New(output, getWriterOptions(table))
		if err := writeRows(writer); err != nil {
			return err
		}
		return writer.Finish()
	})
}

func (i *ingestion) addRows(table state.Table, data arena, sorted []uint32) error {
	if len(sorted) == 0 {
		return nil
	}
	return i.addFile(table, func(writer *sstwriter.Writer) error {
		key, typicalSize := []byte{byte(table)}, min(int(data.getNextOffset(sorted[0])-sorted[0]), maxPrefetchSize)
		isFiltered := slices.Contains(filteredTables[:], table)
		for j, offset := range sorted {
			data.prefetchRecord(sorted[min(j+prefetchCount, len(sorted)-1)], typicalSize)
			key = append(key[:1], data.getKey(offset)...)
			if err := writer.AddRow(key, data.getValue(offset)); err != nil {
				return err
			}
			// The records are in the CPU cache only now.
			if isFiltered && (j%prefetchCount == prefetchCount-1 || j == len(sorted)-1) {
				i.database.filters[table].addRecords(data, sorted[j-j%prefetchCount:j+1])
			}
		}
		return nil
	})
}

func (i *ingestion) addTable(table state.Table, data arena, sorted []uint32) error {
	if isSequentialTable(table) {
		return i.addStreams(table, data, sorted)
	}
	return i.addRows(table, data, sorted)
}

// commit atomically drops the keys in replaced and adds the files.
func (i *ingestion) commit(replaced pebble.KeyRange) error {
	_, err := i.database.pebble.IngestAndExcise(context.Background(), i.paths, nil, nil, replaced)
	if err == nil {
		i.paths = nil // Pebble has removed them.
	}
	return err
}

func (i *ingestion) removeFiles() {
	for _, path := range i.paths {
		_ = i.database.directory.fileSystem.Remove(path) // The next open removes a leftover.
	}
}
