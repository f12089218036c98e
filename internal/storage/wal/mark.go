package wal

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// runDirectoryMarkVersion is the format version of the release 47213b0. The marks of version 3 did not say whether their
// log had served, so they could accuse the latest disk.
const runDirectoryMarkVersion = 4

// selectMark chooses the mark by which the log with the newest segment is judged.
func (r *recovery) selectMark(newest storedSegment) error {
	if newest.version == runDirectoryMarkVersion {
		if err := r.options.Marks.ImportMark(newest.Incarnation); err != nil {
			return fmt.Errorf("import the high-water mark of the previous format: %w", err)
		}
	}
	mark, canProve, err := r.options.Marks.SelectMark(newest.Incarnation)
	if mark != nil && !newest.ancestry.covers(mark) { // Otherwise the disk has been on another machine since.
		r.mark, r.isMarkPresent, r.isMarkConsistent, r.isMarkCurrent = *mark, true, true, canProve
	}
	return err
}

func (l *Log) writeMark(firstNeeded uint64) error {
	l.mayHaveServed = l.mayHaveServed || slices.ContainsFunc(l.groups, canServe)
	mark := watermark.HighWaterMark{Incarnation: l.incarnation, Last: l.last, FirstNeeded: firstNeeded, IsProvisional: !l.mayHaveServed || l.isIncarnationUnsaved}
	if err := l.options.Marks.SaveMark(mark); err != nil {
		return fmt.Errorf("write the log's high-water mark: %w", err)
	}
	return nil
}

func canServe(group groupSummary) bool {
	return group.LastIndex > 0 && group.State.IsVerified && !group.State.IsUnconfirmed()
}
