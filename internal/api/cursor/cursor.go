// Package cursor encodes the opaque cursors of the HTTP API's lists.
//
// A cursor is unpadded base64url of: a version byte, a hash of the cluster's ID, a group index, length-prefixed positions,
// and a CRC-32C that also covers the list's name. Version 1 has no hash, and its checksum covers the cluster's ID.
// Version 3, that of the event feed, has each position's end slot and group before it, so that it survives a change of the groups.
// Version 4 is that with a CutoverHash after the group index.
// The checksum detects mistakes; it is no signature, and the groups validate each position.
package cursor

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash/crc32"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const version, feedVersion, hashedFeedVersion = 2, 3, 4

// ErrInvalid reports a cursor that is damaged, or that another list issued.
var ErrInvalid = errors.New("was not issued by this list")

// ErrOtherGroups reports a cursor of a whole database that precedes a resize.
var ErrOtherGroups = errors.New("was issued before a resize")

// ErrLaterGroups reports a cursor of a whole database that follows a resize which the List lacks.
var ErrLaterGroups = errors.New("was issued after an unknown resize")

// ErrOtherCluster reports a cursor of this list that another cluster issued.
var ErrOtherCluster = errors.New("was issued by another cluster")

var (
	encoding      = base64.RawURLEncoding.Strict()
	checksumTable = crc32.MakeTable(crc32.Castagnoli)
)

// List describes the cursors of one list.
type List struct {
	ClusterID []byte
	// Name is distinct for each endpoint and customer.
	Name          []byte
	GroupCount    int
	PositionCount int
	// StepNumber is the highest layout.Group.Step among the groups whose positions a resize invalidates. Unless it is 0, it ends the cursor.
	StepNumber uint32
	// Segments is nil, or those at the start of the feed's partition. They are also those of a cursor before version 3.
	Segments []Segment
}

// Segment is a part of the feed that one group serves.
type Segment struct {
	Slots schema.SlotRange
	Group layout.GroupID
}

// Cursor is the state of an iteration over a list's groups.
type Cursor struct {
	// GroupIndex is the next group to read, in [0, List.GroupCount).
	GroupIndex int
	// Positions has the schema.Page.Cursor of that group or, in the event feed, of each of Segments.
	Positions [][]byte
	// Segments is nil, or tiles the slots of the feed's partition. GroupIndex is then an index in it.
	Segments []Segment
	// CutoverHash is 0, or the result of ComputeCutoverHash when the cursor was issued.
	CutoverHash uint32
}

func (l *List) computeChecksum(payload []byte) uint32 {
	var checksum uint32
	if len(payload) > 0 && payload[0] == 1 {
		checksum = l.hashClusterID()
	}
	return crc32.Update(crc32.Update(checksum, checksumTable, l.Name), checksumTable, payload)
}

func (l *List) hashClusterID() uint32 { return crc32.Checksum(l.ClusterID, checksumTable) }

// Append appends the text of c.
func (l *List) Append(buffer []byte, c Cursor) []byte {
	payload := codec.AppendUint(codec.AppendUint([]byte{version}, uint64(l.hashClusterID())), uint64(c.GroupIndex))
	if c.CutoverHash != 0 {
		payload[0] = hashedFeedVersion
		payload = codec.AppendUint(payload, uint64(c.CutoverHash))
	}
	for i, position := range c.Positions {
		if c.Segments != nil {
			payload[0] = max(payload[0], feedVersion)
			payload = codec.AppendUint(codec.AppendUint(payload, uint64(c.Segments[i].Slots.End)), uint64(c.Segments[i].Group))
		}
		payload = codec.AppendBytes(payload, position)
	}
	if l.StepNumber > 0 {
		payload = codec.AppendUint(payload, uint64(l.StepNumber))
	}
	return encoding.AppendEncode(buffer, binary.BigEndian.AppendUint32(payload, l.computeChecksum(payload)))
}

// Parse decodes the output of Append. Empty text is the start of the list.
func (l *List) Parse(text []byte) (Cursor, error) {
	c := Cursor{Positions: make([][]byte, l.PositionCount), Segments: l.Segments}
	if len(text) == 0 {
		return c, nil
	}
	data, err := encoding.AppendDecode(nil, text)
	if err != nil || len(data) < crc32.Size {
		return Cursor{}, ErrInvalid
	}
	payload, checksum := data[:len(data)-crc32.Size], data[len(data)-crc32.Size:]
	reader := codec.NewReader(payload)
	if binary.BigEndian.Uint32(checksum) != l.computeChecksum(payload) {
		if data[0] == 1 { // In version 1, only the checksum shows another cluster.
			return Cursor{}, ErrOtherCluster
		}
		return Cursor{}, ErrInvalid
	}
	switch reader.ReadUint8() {
	case 1:
	case version, feedVersion, hashedFeedVersion:
		if reader.ReadUint() != uint64(l.hashClusterID()) {
			return Cursor{}, ErrOtherCluster
		}
	default:
		return Cursor{}, ErrInvalid
	}
	groupIndex := reader.ReadUint()
	groupCount := l.GroupCount
	if payload[0] >= feedVersion {
		var cutoverHash uint32
		if payload[0] == hashedFeedVersion {
			cutoverHash = uint32(reader.ReadUint())
		}
		c = l.readSegments(&reader)
		groupCount, c.CutoverHash = len(c.Segments), cutoverHash
	} else {
		for i := range c.Positions {
			c.Positions[i] = reader.ReadBytes()
		}
	}
	var stepNumber uint64
	if reader.HasMore() && l.Segments == nil {
		stepNumber = reader.ReadUint()
	}
	if reader.Err() == nil && !reader.HasMore() && stepNumber != uint64(l.StepNumber) {
		if stepNumber > uint64(l.StepNumber) {
			return Cursor{}, ErrLaterGroups
		}
		return Cursor{}, ErrOtherGroups
	}
	if reader.Err() != nil || reader.HasMore() || groupIndex >= uint64(groupCount) {
		return Cursor{}, ErrInvalid
	}
	c.GroupIndex = int(groupIndex)
	return c, nil
}

func (l *List) readSegments(reader *codec.Reader) (c Cursor) {
	if l.Segments == nil {
		return c
	}
	for first, last := l.Segments[0].Slots.First, l.Segments[len(l.Segments)-1].Slots.End; first < last; {
		end, group := reader.ReadUint(), reader.ReadUint()
		if end <= uint64(first) || end > uint64(last) {
			return Cursor{}
		}
		c.Segments = append(c.Segments, Segment{schema.SlotRange{First: first, End: layout.Slot(end)}, layout.GroupID(group)})
		c.Positions, first = append(c.Positions, reader.ReadBytes()), layout.Slot(end)
	}
	return c
}

// IsForeignPrefix reports whether text starts a cursor that is not known to be from this cluster.
func (l *List) IsForeignPrefix(text []byte) bool {
	const prefixSize = 8 // The version and the hash take at most six bytes.
	data, err := encoding.AppendDecode(nil, text[:min(len(text), prefixSize)])
	if err != nil || len(data) < encoding.DecodedLen(prefixSize) {
		return false
	}
	reader := codec.NewReader(data[1:])
	return data[0] == 1 || version <= data[0] && data[0] <= hashedFeedVersion && reader.ReadUint() != uint64(l.hashClusterID())
}
