package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"syscall"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// The run directory has two marks. The current one follows the log's writes, and is the only one that can prove a disk.
// The earlier one is the last mark of a lineage that may have served clients. It keeps that evidence while the node runs
// on a disk that cannot have served any, so a start on a wrong disk neither hides a loss nor discredits the right disk.
const (
	markFileName        = "wal-mark"
	earlierMarkFileName = "wal-mark-earlier"
	markSize            = 16 + 12 + 8 + 4
	// provisionalBit is stored in the field FirstNeeded.
	provisionalBit = 1 << 63
	// firstProvisionalVersion is the first format version whose marks can have provisionalBit.
	firstProvisionalVersion = 4
)

// markFields is the contents of a mark file, followed by a checksum.
type markFields struct {
	Lineage     lineageID
	Last        position
	FirstNeeded uint64
}

type mark struct {
	markFields
	// isProvisional means that no client depends on the lineage, so the mark is no evidence against another one.
	isProvisional bool
}

func (m mark) append(buffer []byte) []byte {
	if m.isProvisional {
		m.FirstNeeded |= provisionalBit
	}
	start := len(buffer)
	buffer = append(buffer, m.Lineage[:]...)
	buffer = byteOrder.AppendUint64(buffer, m.Last.Sequence)
	buffer = byteOrder.AppendUint32(buffer, m.Last.Checksum)
	buffer = byteOrder.AppendUint64(buffer, m.FirstNeeded)
	return byteOrder.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// readMark returns nil if the directory or the file is missing or invalid.
func readMark(runFiles FileSystem, name string) (*mark, error) {
	if runFiles == nil {
		return nil, nil
	}
	data, err := runFiles.ReadFile(name, markSize)
	// A corrupt path can be invalid, and names no mark either.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EINVAL) {
		return nil, err
	}
	m := new(mark)
	_, _ = binary.Decode(data, byteOrder, &m.markFields) // Short data fails the comparison.
	m.isProvisional, m.FirstNeeded = m.FirstNeeded&provisionalBit != 0, m.FirstNeeded&^provisionalBit
	if !bytes.Equal(m.append(nil), data) {
		m = nil
	}
	return m, nil
}

func saveMark(runFiles FileSystem, name string, m mark) error {
	return saveRunFile(runFiles, name, m.append(nil))
}

func saveRunFile(runFiles FileSystem, name string, data []byte) error {
	file, err := runFiles.OpenFile(name, false)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, 0)
	return errors.Join(err, file.Close())
}

// RevokeMark makes the next Open with runFiles return unverified groups. The mark can still show a loss.
func RevokeMark(runFiles FileSystem) error {
	current, err := readMark(runFiles, markFileName)
	if current != nil && !current.isProvisional {
		err = saveMark(runFiles, earlierMarkFileName, *current)
	}
	if err != nil {
		return err
	}
	if err := runFiles.RemoveFile(markFileName); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.EINVAL) {
		return err
	}
	return nil
}

// HasServingMark reports whether runFiles has an unrevoked mark of a lineage that may have served clients.
func HasServingMark(runFiles FileSystem) bool {
	current, _ := readMark(runFiles, markFileName) // RevokeMark and Open report the error.
	return current != nil && !current.isProvisional
}

// CopyRevokedMark revokes the mark of source, and gives it to destination unless that has an unrevoked one that can show a loss.
func CopyRevokedMark(source, destination FileSystem) error {
	if err := RevokeMark(source); err != nil {
		return err
	}
	revoked, revokedErr := readMark(source, earlierMarkFileName)
	current, currentErr := readMark(destination, markFileName)
	if err := errors.Join(revokedErr, currentErr); err != nil || revoked == nil || current != nil && !current.isProvisional {
		return err
	}
	return saveMark(destination, earlierMarkFileName, *revoked)
}

// selectMark chooses the mark by which a log of lineage is judged.
func (r *recovery) selectMark(lineage lineageID, ancestors ancestry) error {
	selected, err := readMark(r.options.RunFiles, markFileName)
	r.isMarkCurrent = selected != nil && (selected.Lineage == lineage || !selected.isProvisional)
	if err == nil && !r.isMarkCurrent {
		selected, err = readMark(r.options.RunFiles, earlierMarkFileName)
	}
	previous, previousErr := readMark(r.options.PreviousRunFiles, earlierMarkFileName)
	r.isMarkInherited = previous != nil && previous.Lineage == lineage && (selected == nil || selected.Lineage != lineage || *selected == *previous)
	if r.isMarkInherited {
		selected, r.isMarkCurrent = previous, false
	}
	if selected != nil && !ancestors.covers(selected) { // Otherwise the disk has been on another machine since.
		r.mark, r.isMarkPresent, r.isMarkConsistent = *selected, true, true
	}
	return errors.Join(err, previousErr)
}

// isKnownToBeOld reports whether a peer has proven a loss on this disk, or every group is still empty or rolled back.
func (r *recovery) isKnownToBeOld() bool {
	hasKnownLoss := func(group groupSummary) bool { return group.HardState.HasKnownLoss }
	mayBeLatest := func(group groupSummary) bool {
		return group.LastIndex > 0 && group.HardState.Damage != raftlog.RolledBack
	}
	return slices.ContainsFunc(r.groups, hasKnownLoss) || !slices.ContainsFunc(r.groups, mayBeLatest)
}

// makeMarkProvisional precedes the first header of the current version, after which no start would repeat it.
func (r *recovery) makeMarkProvisional() error {
	r.mark.isProvisional = true
	switch {
	case r.isMarkCurrent:
		return saveMark(r.options.RunFiles, markFileName, r.mark)
	case r.isMarkInherited:
		r.isMarkInherited = false
		return r.options.PreviousRunFiles.RemoveFile(earlierMarkFileName)
	}
	return r.options.RunFiles.RemoveFile(earlierMarkFileName)
}

// announceLineage precedes the first header of a new lineage, so that a crash before or after it leaves the same evidence.
func (r *recovery) announceLineage() error {
	if r.options.RunFiles == nil {
		return nil
	}
	if err := RevokeMark(r.options.RunFiles); err != nil {
		return err
	}
	return saveMark(r.options.RunFiles, markFileName, mark{markFields{Lineage: r.lineage}, true})
}

// saveMarkPath calls Options.SaveMarkPath, and clears it after a success.
func (l *Log) saveMarkPath() error {
	if l.options.SaveMarkPath == nil {
		return nil
	}
	if err := l.options.SaveMarkPath(); err != nil {
		return fmt.Errorf("save the path of the run directory: %w", err)
	}
	if err := l.ReleasePreviousMark(); err != nil {
		return fmt.Errorf("remove the log mark from the previous run directory: %w", err)
	}
	l.options.SaveMarkPath = nil
	return nil
}

// ReleasePreviousMark removes the mark that Open has kept in Options.PreviousRunFiles, where it would hide
// the loss of later writes. Call it once the disk names the present run directory. It is safe for concurrent use.
func (l *Log) ReleasePreviousMark() error {
	copied := l.copiedMark.Load()
	if copied == nil {
		return nil
	}
	if err := l.options.PreviousRunFiles.RemoveFile(earlierMarkFileName); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	err := saveMark(l.options.RunFiles, earlierMarkFileName, *copied) // Both paths may name one directory.
	if err == nil {
		l.copiedMark.Store(nil)
	}
	return err
}

func (l *Log) writeMark(firstNeeded uint64) error {
	if l.markFile == nil {
		return nil
	}
	if !l.isLineageUnsaved {
		if err := l.ReleasePreviousMark(); err != nil {
			return fmt.Errorf("remove the log mark from the previous run directory: %w", err)
		}
	}
	l.mayHaveServed = l.mayHaveServed || slices.ContainsFunc(l.groups, canServe)
	l.markBuffer = mark{markFields{l.lineage, l.last, firstNeeded}, !l.mayHaveServed || l.isLineageUnsaved}.append(l.markBuffer[:0])
	if _, err := l.markFile.WriteAt(l.markBuffer, 0); err != nil {
		return fmt.Errorf("write the log mark in the run directory: %w", err)
	}
	return nil
}

func canServe(group groupSummary) bool {
	return group.LastIndex > 0 && group.HardState.IsVerified && !group.HardState.IsUnconfirmed()
}
