package wal

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// selectMark chooses the mark by which the log with the newest segment is judged.
func (r *recovery) selectMark(newest storedSegment) error {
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
