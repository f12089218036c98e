package wal

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// storedSegment is a file with an intact header.
type storedSegment struct {
	name string
	*segmentStart
}

// recovery rebuilds a Log from its files.
type recovery struct {
	*Log
	// entries holds each group's entries, which end at the group's LastIndex.
	entries [][]raftlog.Entry
	// firstNeeded is the number of the oldest needed segment, according to the newest header and the mark.
	firstNeeded uint64
	mark        watermark.HighWaterMark
	// isMarkPresent means that mark is set, and isMarkCurrent that it can prove the disk.
	isMarkPresent, isMarkCurrent bool
	// isMarkConsistent is false if the mark is missing, or names a frame with another checksum than the log's.
	isMarkConsistent bool
	// tail is the data that follows the last valid frame.
	tail []byte
	// version is the format of the last replayed segment, or 0.
	version uint32
	// unreadableEnds has, per file, the offset after its last bad sector.
	unreadableEnds map[string]int
}

// Open recovers each group's last consecutive entries. Unless the mark proves that no acknowledged write is missing, it
// durably starts a new incarnation in which every group is unverified. Corruption is not an error; see GetDamage.
func Open(options Options) (*Log, map[layout.GroupID]raftlog.GroupLog, error) {
	r := newRecovery(options)
	l := r.Log
	if err := r.recoverLog(); err != nil {
		return nil, nil, errors.Join(fmt.Errorf("open the write-ahead log: %w", err), l.Close())
	}
	logs := make(map[layout.GroupID]raftlog.GroupLog, len(l.groups))
	for i, group := range l.groups[:len(options.Groups)] {
		logs[group.Group] = raftlog.GroupLog{State: group.State, BaseIndex: group.LastIndex - uint64(len(r.entries[i])), Entries: r.entries[i]}
	}
	return l, logs, nil
}

func newRecovery(options Options) *recovery {
	options.SegmentSize = cmp.Or(options.SegmentSize, defaultSegmentSize)
	if options.Random == nil {
		options.Random = rand.Reader
	}
	l := &Log{options: options, groupIndexes: map[layout.GroupID]int{}}
	r := &recovery{Log: l, unreadableEnds: map[string]int{}}
	for _, group := range options.Groups {
		r.addGroup(group)
	}
	return r
}

func (r *recovery) addGroup(group layout.GroupID) {
	r.groupIndexes[group] = len(r.groups)
	r.groups, r.entries = append(r.groups, groupSummary{Group: group}), append(r.entries, nil)
}

func (r *recovery) recoverLog() error {
	voidNames, err := r.replayFiles()
	if err != nil {
		return err
	}
	if err := r.assessDamage(voidNames); err != nil {
		return err
	}
	reachesMark := r.isMarkConsistent && len(r.segments) > 0 && r.mark.Incarnation == r.incarnation && r.mark.Last.Sequence <= r.last.Sequence
	isProven := reachesMark && r.isMarkCurrent && !r.isStartMissing() && r.damage == nil
	// A new incarnation that has the marked writes takes over their evidence. Otherwise their mark would later accuse this log.
	r.mayHaveServed = reachesMark && !r.mark.IsProvisional
	if !isProven {
		if len(r.segments) > 0 {
			r.ancestry = r.ancestry.extend(ancestor{r.incarnation, r.last.Sequence})
		}
		if _, err := io.ReadFull(r.options.Random, r.incarnation[:]); err != nil {
			return err
		}
		if err := r.options.Marks.AnnounceIncarnation(r.incarnation); err != nil {
			return err
		}
		for i := range r.groups {
			r.groups[i].State.IsVerified = false
		}
	} else if err := r.mergeSavedEpochs(); err != nil {
		return err
	}
	// The new header voids whatever follows the valid prefix. A proven log can start without it on a full disk, because
	// Append retries. So can an undamaged log without a mark, or that reaches a revoked one: it has no evidence to store,
	// and its next start is unproven too.
	canDeferHeader := isProven || len(r.segments) > 0 && r.damage == nil && (!r.isMarkPresent || reachesMark && r.options.Marks != nil)
	headerErr := r.startSegment()
	if headerErr != nil && !canDeferHeader {
		return headerErr
	}
	r.isIncarnationUnsaved = headerErr != nil && !isProven
	return r.writeMark(r.segments[0].number)
}

// replayFiles replays the segments from the oldest needed one, and returns the names of the files without an intact header.
func (r *recovery) replayFiles() (voidNames []string, err error) {
	stored, voidNames, err := r.readHeaders()
	if err != nil {
		return nil, err
	}
	if len(stored) > 0 {
		newest := stored[len(stored)-1]
		for _, summary := range newest.groups {
			if _, isKnown := r.groupIndexes[summary.Group]; !isKnown && !slices.Contains(r.options.DeletedGroups, summary.Group) {
				r.addGroup(summary.Group)
			}
		}
		if err := r.selectMark(newest); err != nil {
			return nil, err
		}
		r.firstNeeded = newest.FirstNeeded
		// The stores of an older copy may still need the segments that were released before the mark.
		if r.isMarkConsistent && r.mark.Incarnation == newest.Incarnation && r.mark.FirstNeeded > r.firstNeeded && r.mark.FirstNeeded <= newest.Number {
			if lastSequence, err := r.findLastSequence(newest); err != nil {
				return nil, err
			} else if lastSequence >= r.mark.Last.Sequence {
				r.firstNeeded = r.mark.FirstNeeded
			}
		}
	}
	for len(stored) > 1 && stored[0].Number < r.firstNeeded {
		r.spares, stored = append(r.spares, &segment{name: stored[0].name, number: stored[0].Number}), stored[1:]
	}
	for i, current := range stored {
		if i > 0 && (current.Previous != r.last || current.Number != stored[i-1].Number+1) {
			// The header restores everything but the entries. The earlier files stay until checkpoints cover them.
			r.damage = fmt.Errorf("frames are corrupt or missing between frame %d of %s and the start of %s", r.last.Sequence, stored[i-1].name, current.name)
			clear(r.entries)
		}
		var end position
		if i+1 < len(stored) {
			end = stored[i+1].Previous
		}
		if err := r.replaySegment(current, end); err != nil {
			return nil, err
		}
	}
	if len(r.segments) == 0 {
		return voidNames, nil
	}
	// A killed process can leave its last frame, or its last file, readable but not durable.
	file, err := r.options.Files.OpenFile(r.getLastSegment().name, false)
	if err != nil {
		return nil, err
	}
	return voidNames, errors.Join(file.Sync(), file.Close(), r.options.Files.SyncDirectory())
}

// findLastSequence returns the sequence of a segment's last valid frame.
func (r *recovery) findLastSequence(stored storedSegment) (sequence uint64, err error) {
	data, err := r.readSegment(stored.name, math.MaxInt)
	for current, isValid := parseFrame(data[min(preambleSize, len(data)):], 0); isValid; current, isValid = parseFrame(current.rest, current.position.Checksum) {
		sequence = current.position.Sequence
	}
	return sequence, err
}

// isStartMissing reports whether the oldest needed segment is absent.
func (r *recovery) isStartMissing() bool { return r.segments[0].number > r.firstNeeded }

// commonHeaderSize covers the header of a segment with a few hundred groups.
const commonHeaderSize = 64 << 10

// readHeaders returns the segments in ascending order, and the names of the files that have no intact header.
func (r *recovery) readHeaders() (stored []storedSegment, voidNames []string, err error) {
	names, err := r.options.Files.ListFiles()
	if err != nil {
		return nil, nil, err
	}
	for _, name := range names {
		if !strings.HasSuffix(name, segmentSuffix) {
			continue
		}
		data, err := r.readSegment(name, commonHeaderSize)
		if size := getHeaderSize(data); err == nil && size > len(data) {
			data, err = r.readSegment(name, size)
		}
		if err != nil {
			return nil, nil, err
		}
		start, err := parseSegmentStart(data)
		if err != nil {
			return nil, nil, fmt.Errorf("segment %s: %w", name, err)
		}
		if start == nil {
			voidNames = append(voidNames, name)
		} else {
			stored = append(stored, storedSegment{name, start})
		}
	}
	slices.SortStableFunc(stored, func(a, b storedSegment) int { return cmp.Compare(a.Number, b.Number) })
	return stored, voidNames, nil
}

// replaySegment applies a segment's frames up to end, or up to the first invalid one.
func (r *recovery) replaySegment(stored storedSegment, end position) error {
	data, err := r.readSegment(stored.name, math.MaxInt)
	if err != nil {
		return err
	}
	current, isValid := parseFrame(data[min(preambleSize, len(data)):], 0)
	if !isValid {
		return fmt.Errorf("segment %s changed during recovery", stored.name)
	}
	r.segments = append(r.segments, &segment{
		name: stored.name, number: stored.Number, fileSize: len(data), maxIndexes: make([]uint64, len(r.groups)),
	})
	r.incarnation, r.ancestry, r.tagKey, r.version = stored.Incarnation, stored.ancestry, stored.tagKey, stored.version
	for i, group := range r.groups {
		// Its records in earlier segments have missed whatever has since made the log unverified.
		if !slices.ContainsFunc(stored.groups, func(summary groupSummary) bool { return summary.Group == group.Group }) {
			r.groups[i], r.entries[i] = groupSummary{Group: group.Group}, nil
		}
	}
	for _, summary := range stored.groups {
		if i, isKnown := r.groupIndexes[summary.Group]; isKnown {
			if summary.LastIndex != r.groups[i].LastIndex {
				r.entries[i] = nil
			}
			r.groups[i] = summary
		}
	}
	for r.advance(current); r.last != end; r.advance(current) {
		current, isValid = parseFrame(current.rest, r.last.Checksum)
		if !isValid || current.position.Sequence != r.last.Sequence+1 || !r.replayFrame(current.payload) {
			break
		}
	}
	r.offset = len(data) - len(r.tail)
	r.publishExtent()
	return nil
}

func (r *recovery) advance(next frame) {
	r.last, r.tail = next.position, next.rest
	if r.last.Sequence == r.mark.Last.Sequence && r.last != r.mark.Last {
		r.isMarkConsistent = false
	}
}

// replayFrame applies all of a frame's records or none.
func (r *recovery) replayFrame(payload []byte) (isValid bool) {
	if r.version >= firstTaggedVersion {
		payload = payload[min(tagSize, len(payload)):]
	}
	records, isValid := parseRecords(payload)
	records = slices.DeleteFunc(records, func(record raftlog.Record) bool {
		_, isKnown := r.groupIndexes[record.Group]
		return !isKnown
	})
	if _, err := r.validateRecords(records); err != nil || !isValid {
		return false
	}
	for i := range records {
		record := &records[i]
		groupIndex := r.groupIndexes[record.Group]
		entries := r.entries[groupIndex]
		if record.IsReset {
			entries = nil
		} else if len(record.Entries) > 0 {
			// The overwritten suffix can reach back into a released segment.
			overwrittenCount := r.groups[groupIndex].LastIndex - (record.Entries[0].Index - 1)
			entries = entries[:uint64(len(entries))-min(overwrittenCount, uint64(len(entries)))]
		}
		r.entries[groupIndex] = append(entries, record.Entries...)
		r.trackRecord(record)
	}
	return true
}
