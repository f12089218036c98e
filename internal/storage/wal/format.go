package wal

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// docs/reference/file-formats.md describes the format.
const (
	formatVersion = 5
	segmentMagic  = "CKDB-WAL"
	// preambleSize covers the magic, the version and their checksum. Every version keeps this layout.
	preambleSize    = 16
	frameHeaderSize = 20
	maxPayloadSize  = 1 << 31
	// From firstTaggedVersion on, a record frame's payload starts with a tag, and the tags' key follows the segmentHeader.
	firstTaggedVersion = 4
	tagSize            = 8
)

// ErrNewerFormat reports a log that a later release wrote.
var ErrNewerFormat = errors.New("the write-ahead log has a newer format")

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	byteOrder  = binary.LittleEndian
)

// position identifies a frame. Its checksum also covers the checksum of the previous frame in the segment.
type position = watermark.Position

// segmentHeader is the payload of a segment's first frame, followed by the tags' key and one groupSummary per group.
type segmentHeader struct {
	Incarnation watermark.LogIncarnation
	// Salt makes the frames left by the file's previous use fail their checksums.
	Salt   [8]byte
	Number uint64
	// FirstNeeded is the number of the oldest segment that was needed when this one started.
	FirstNeeded uint64
	// Previous is the last frame of the previous segment. Any frame after it in that segment is void.
	Previous position
}

// groupSummary is what remains of a group's records once all earlier segments are released.
type groupSummary struct {
	Group     layout.GroupID
	State     raftlog.ReplicaState
	LastIndex uint64
}

// storedSummary is the encoding of a groupSummary. Version 1 has only flagVerified.
// From version 3 on, each group's listLaterFields follow the last summary.
type storedSummary struct {
	Group              layout.GroupID
	Term, Vote, Commit uint64
	Flags              uint8
	LastIndex          uint64
}

// extensionCount is the number of fields of raftlog.ReplicaState that version 4 adds.
const extensionCount = 6 + layout.ReplicaCount

// retiredFields are those that release 47213b0 stored for a group on trusted or old disks. They are written as 0.
type retiredFields struct{ trustedTerm, restoredTerm, quorumAtMarksTerm uint64 }

// convert restores the damage of an old disk that its group has verified, unless its peers have confirmed the group since.
func (f *retiredFields) convert(state *raftlog.RecoveryState) {
	if f.restoredTerm > 0 && state.ConfirmedTerm <= f.restoredTerm {
		state.IsVerified, state.Damage = false, max(state.Damage, raftlog.RolledBack)
	}
}

func listExtensions(s *raftlog.ReplicaState, retired *retiredFields) [extensionCount]*uint64 {
	fields := [extensionCount]*uint64{
		&s.FirstRecoveryTerm, &s.ConfirmedTerm, &retired.trustedTerm, &retired.restoredTerm, &retired.quorumAtMarksTerm, &s.HistoryID,
	}
	for member := range s.DiskEpochs {
		fields[extensionCount-layout.ReplicaCount+member] = (*uint64)(&s.DiskEpochs[member])
	}
	return fields
}

// listLaterFields returns the fields of state that follow the last summary in a header of version.
func listLaterFields(state *raftlog.ReplicaState, retired *retiredFields, version uint32) (fields []*uint64) {
	if version >= 3 {
		fields = append(fields, &state.RecoveryTerm)
	}
	if extensions := listExtensions(state, retired); version >= 4 {
		fields = append(fields, extensions[:]...)
	}
	if version >= 5 {
		fields = append(fields, &state.CommitTerm)
		for member := range state.SupersededEpochs {
			fields = append(fields, (*uint64)(&state.SupersededEpochs[member]))
		}
	}
	return fields
}

func appendSummaries(buffer []byte, groups []groupSummary, version uint32) ([]byte, error) {
	stored := make([]storedSummary, len(groups))
	var laterFields []byte
	for i, group := range groups {
		state := group.State
		stored[i] = storedSummary{group.Group, state.Term, state.Vote, state.Commit, uint8(encodeFlags(state)), group.LastIndex}
		for _, field := range listLaterFields(&state, new(retiredFields), version) {
			laterFields = byteOrder.AppendUint64(laterFields, *field)
		}
	}
	buffer, err := binary.Append(buffer, byteOrder, stored)
	return append(buffer, laterFields...), err
}

func parseSummaries(data []byte, version uint32) (groups []groupSummary, err error) {
	groupSize := binary.Size(storedSummary{}) + 8*len(listLaterFields(new(raftlog.ReplicaState), new(retiredFields), version))
	stored := make([]storedSummary, len(data)/groupSize)
	offset, err := binary.Decode(data, byteOrder, stored)
	for _, s := range stored {
		state := decodeReplicaState(s.Term, s.Vote, s.Commit, uint64(s.Flags))
		var retired retiredFields
		for _, field := range listLaterFields(&state, &retired, version) {
			*field, offset = byteOrder.Uint64(data[offset:]), offset+8
		}
		retired.convert(&state.RecoveryState)
		groups = append(groups, groupSummary{s.Group, state, s.LastIndex})
	}
	return groups, err
}

func appendPreamble(buffer []byte, version uint32) []byte {
	start := len(buffer)
	buffer = byteOrder.AppendUint32(append(buffer, segmentMagic...), version)
	return byteOrder.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// sealFrame fills in the header at the start of frame, whose payload is payloadSize bytes and whose rest is padding.
func sealFrame(frame []byte, payloadSize int, previous position) position {
	byteOrder.PutUint32(frame[4:], uint32(payloadSize))
	byteOrder.PutUint32(frame[8:], uint32(len(frame)-frameHeaderSize-payloadSize))
	byteOrder.PutUint64(frame[12:], previous.Sequence+1)
	checksum := crc32.Update(previous.Checksum, castagnoli, frame[4:frameHeaderSize+payloadSize])
	byteOrder.PutUint32(frame, checksum)
	return position{Sequence: previous.Sequence + 1, Checksum: checksum}
}

// computeTag returns the tag that identifies a frame without its predecessor. Clients never see a key or a tag, so
// they cannot forge one. The odd factor keeps a flipped bit in both the sequence and the tag from canceling out.
func computeTag(key, sequence uint64) uint64 { return key ^ sequence*0x9e3779b97f4a7c15 }

type frame struct {
	position position
	payload  []byte
	// rest is the data after the frame's padding.
	rest []byte
}

func parseFrame(data []byte, previousChecksum uint32) (result frame, isValid bool) {
	if len(data) < frameHeaderSize {
		return frame{}, false
	}
	payloadEnd := frameHeaderSize + uint64(byteOrder.Uint32(data[4:]))
	if payloadEnd > uint64(len(data)) || byteOrder.Uint32(data) != crc32.Update(previousChecksum, castagnoli, data[4:payloadEnd]) {
		return frame{}, false
	}
	return frame{
		position: position{Sequence: byteOrder.Uint64(data[12:]), Checksum: byteOrder.Uint32(data)},
		payload:  data[frameHeaderSize:payloadEnd],
		rest:     data[min(payloadEnd+uint64(byteOrder.Uint32(data[8:])), uint64(len(data))):],
	}, true
}

// segmentStart is a segment's decoded first frame.
type segmentStart struct {
	segmentHeader
	version  uint32
	tagKey   uint64
	ancestry ancestry
	groups   []groupSummary
	frame    frame
}

// getHeaderSize returns the size that the start of a segment states for its preamble and first frame. It may be corrupt.
func getHeaderSize(data []byte) int {
	if len(data) < preambleSize+frameHeaderSize {
		return 0
	}
	return preambleSize + frameHeaderSize + int(byteOrder.Uint32(data[preambleSize+4:]))
}

// parseSegmentStart returns nil, and no error, if data does not start with an intact header.
func parseSegmentStart(data []byte) (*segmentStart, error) {
	if len(data) < preambleSize {
		return nil, nil
	}
	version := byteOrder.Uint32(data[len(segmentMagic):])
	if !bytes.HasPrefix(data, appendPreamble(nil, version)) {
		return nil, nil
	}
	if version > formatVersion {
		return nil, fmt.Errorf("%w: version %d, but this release reads up to %d", ErrNewerFormat, version, formatVersion)
	}
	first, isValid := parseFrame(data[preambleSize:], 0)
	if !isValid {
		return nil, nil
	}
	start := &segmentStart{version: version, frame: first}
	size, err := binary.Decode(first.payload, byteOrder, &start.segmentHeader)
	// The first tagged segment inherits this key, so its frames are recognized even if its own header is lost.
	start.tagKey = byteOrder.Uint64(start.Salt[:])
	if err == nil && version >= firstTaggedVersion {
		_, err = binary.Decode(first.payload[size:], byteOrder, &start.tagKey)
		size += tagSize
	}
	if err == nil && version >= firstTaggedVersion {
		var ancestrySize int
		start.ancestry, ancestrySize, err = parseAncestry(first.payload[size:])
		size += ancestrySize
	}
	if err == nil {
		start.groups, err = parseSummaries(first.payload[size:], version)
	}
	if err != nil {
		start = nil
	}
	return start, nil
}

const (
	flagVerified = 1 << iota
	flagReset
	// damageShift is the position of the raftlog.Damage among the flags.
	damageShift = iota
	damageMask  = 3
	// flagRecoveryTerm marks a record in which that field follows the commit index.
	flagRecoveryTerm = 1 << 4
	flagKnownLoss    = 1 << 5
	// flagExtensions marks a record in which listExtensions follow the RecoveryTerm.
	flagExtensions = 1 << 6
	flagGivenUp    = 1 << 7
	// flagCommitTerm and flagSupersededEpochs mark a record in which those fields follow the extensions.
	flagCommitTerm       = 1 << 8
	flagSupersededEpochs = 1 << 9
)

func encodeFlags(state raftlog.ReplicaState) uint64 {
	flags := uint64(state.Damage) << damageShift
	if state.IsVerified {
		flags |= flagVerified
	}
	if state.HasKnownLoss {
		flags |= flagKnownLoss
	}
	if state.IsGivenUp {
		flags |= flagGivenUp
	}
	return flags
}

func decodeReplicaState(term, vote, commit, flags uint64) raftlog.ReplicaState {
	return raftlog.ReplicaState{
		HardState: raftlog.HardState{Term: term, Vote: vote, Commit: commit},
		RecoveryState: raftlog.RecoveryState{
			IsVerified: flags&flagVerified != 0, HasKnownLoss: flags&flagKnownLoss != 0,
			Damage: raftlog.Damage(flags >> damageShift & damageMask), IsGivenUp: flags&flagGivenUp != 0,
		},
	}
}

// The fixed fields of a record and of an entry are at most this long.
const (
	maxRecordOverhead = (10 + extensionCount + layout.ReplicaCount) * binary.MaxVarintLen64
	maxEntryOverhead  = 2 * binary.MaxVarintLen64
)

func appendRecord(buffer []byte, record *raftlog.Record) []byte {
	flags, firstIndex := encodeFlags(record.State)|flagRecoveryTerm|flagExtensions|flagCommitTerm, uint64(0)
	if record.IsReset {
		flags |= flagReset
	}
	if record.State.SupersededEpochs != [layout.ReplicaCount]raftlog.DiskEpoch{} {
		flags |= flagSupersededEpochs
	}
	if len(record.Entries) > 0 {
		firstIndex = record.Entries[0].Index
	}
	for _, field := range [...]uint64{
		uint64(record.Group), flags, record.ResetIndex, record.State.Term, record.State.Vote,
		record.State.Commit, record.State.RecoveryTerm,
	} {
		buffer = binary.AppendUvarint(buffer, field)
	}
	for _, field := range listExtensions(&record.State, new(retiredFields)) {
		buffer = binary.AppendUvarint(buffer, *field)
	}
	buffer = binary.AppendUvarint(buffer, record.State.CommitTerm)
	if flags&flagSupersededEpochs != 0 {
		for _, epoch := range record.State.SupersededEpochs {
			buffer = binary.AppendUvarint(buffer, uint64(epoch))
		}
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, firstIndex), uint64(len(record.Entries)))
	for i := range record.Entries {
		entry := &record.Entries[i]
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, entry.Term), uint64(len(entry.Data)))
		buffer = append(buffer, entry.Data...)
	}
	return buffer
}

// parseRecords decodes a frame's payload. The entries refer to payload.
func parseRecords(payload []byte) (records []raftlog.Record, isValid bool) {
	isValid = true
	readField := func() uint64 {
		value, size := binary.Uvarint(payload)
		isValid = isValid && size > 0
		payload = payload[max(size, 0):]
		return value
	}
	for isValid && len(payload) > 0 {
		record := raftlog.Record{Group: layout.GroupID(readField())}
		flags := readField()
		record.IsReset, record.ResetIndex = flags&flagReset != 0, readField()
		record.State = decodeReplicaState(readField(), readField(), readField(), flags)
		if flags&flagRecoveryTerm != 0 {
			record.State.RecoveryTerm = readField()
		}
		if flags&flagExtensions != 0 {
			var retired retiredFields
			for _, field := range listExtensions(&record.State, &retired) {
				*field = readField()
			}
			retired.convert(&record.State.RecoveryState)
		}
		if flags&flagCommitTerm != 0 {
			record.State.CommitTerm = readField()
		}
		if flags&flagSupersededEpochs != 0 {
			for member := range record.State.SupersededEpochs {
				record.State.SupersededEpochs[member] = raftlog.DiskEpoch(readField())
			}
		}
		firstIndex, entryCount := readField(), readField()
		for i := uint64(0); isValid && i < entryCount; i++ {
			entry := raftlog.Entry{Index: firstIndex + i, Term: readField()}
			size := readField()
			if size > uint64(len(payload)) {
				return nil, false
			}
			if size > 0 {
				entry.Data, payload = payload[:size:size], payload[size:]
			}
			record.Entries = append(record.Entries, entry)
		}
		records = append(records, record)
	}
	return records, isValid
}
