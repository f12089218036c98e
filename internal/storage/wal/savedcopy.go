package wal

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func savesFiles(records []raftlog.Record) bool {
	return slices.ContainsFunc(records, func(record raftlog.Record) bool { return record.SavesFiles })
}

// saveSegments copies the needed segments to names that Open ignores. Without their suffix, the copies are a log.
func (l *Log) saveSegments() error {
	if l.savedSequence == l.last.Sequence {
		return nil
	}
	files := l.options.Files
	for _, segment := range l.segments {
		data, err := readSegment(files, segment.name, math.MaxInt, map[string]int{})
		if err == nil {
			err = writeFileDurably(files, fmt.Sprintf("%s.given-up-%d-%08x", segment.name, l.last.Sequence, l.last.Checksum), data)
		}
		if err != nil {
			return err
		}
	}
	l.savedSequence = l.last.Sequence
	return nil
}

func writeFileDurably(files FileSystem, name string, data []byte) error {
	file, err := files.OpenFile(name, false)
	if err != nil {
		return err
	}
	return errors.Join(writeAndSync(file, data, 0), file.Close(), files.SyncDirectory())
}
