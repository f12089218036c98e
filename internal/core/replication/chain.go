package replication

import (
	"bytes"
	"maps"
	"slices"
	"sort"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// maxChainLength bounds the historyChain of a reconciled group, which grows by two points, or about 30 bytes, per election.
const maxChainLength = 8192

// HistoryPoint says that a group's history has ID as of the committed entry at Index, whose Term is 0 if unknown.
// Every history has the zero value.
type HistoryPoint struct{ Index, ID, Term uint64 }

// Append appends the encoding of p.
func (p HistoryPoint) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, p.Index), p.ID), p.Term)
}

// HasSameLeadership reports whether one leader has logged p and other.
func (p HistoryPoint) HasSameLeadership(other HistoryPoint) bool {
	return p.ID == other.ID && p.Term == other.Term
}

// ReadHistoryPoint reads a value written by HistoryPoint.Append.
func ReadHistoryPoint(reader *codec.Reader) HistoryPoint {
	return HistoryPoint{reader.ReadUint(), reader.ReadUint(), reader.ReadUint()}
}

// historyChain has, in ascending order, the points from which each ID and term holds. The ID alone would not do, because a
// leader of an earlier release changes it only some entries into its term.
type historyChain []HistoryPoint

func (c historyChain) countUpTo(index uint64) int {
	return sort.Search(len(c), func(i int) bool { return c[i].Index > index })
}

// findPoint returns the point of the entry at index, with the ID and the term 0 if the chain starts after it.
func (c historyChain) findPoint(index uint64) (point HistoryPoint, isKnown bool) {
	count := c.countUpTo(index)
	if count > 0 {
		point = c[count-1]
	}
	point.Index = index
	return point, count > 0
}

func (c historyChain) findID(index uint64) (id uint64, isKnown bool) {
	point, isKnown := c.findPoint(index)
	return point.ID, isKnown
}

// ProvesPoint is ContainsPoint, but false for a point that is older than the chain.
func (h History) ProvesPoint(point HistoryPoint) bool {
	_, isKnown := h.replica.getChain().findID(point.Index)
	return isKnown && h.ContainsPoint(point)
}

// contradicts reports whether the chain, which is complete up to lastIndex, has another ID or term at point.
func (c historyChain) contradicts(point HistoryPoint, lastIndex uint64) bool {
	count := c.countUpTo(point.Index)
	if count == 0 || point.Index > lastIndex {
		return false
	}
	own := c[count-1]
	return own.ID != point.ID || own.Term != point.Term && own.Term != 0 && point.Term != 0
}

// A checkpoint's metadata starts with one of these overlong encodings of a number or, in format 1, with neither.
var (
	// lastIDPrefix precedes only the ID as of the checkpoint.
	lastIDPrefix = []byte{0x80, 0, 1}
	chainPrefix  = []byte{0x80, 0, 2}
	// missingPointsPrefix precedes the missing points, if there are any, and then chainPrefix.
	missingPointsPrefix = []byte{0x80, 0, 3}
)

// checkpointMetadata is the replicated state that is not in the store.
type checkpointMetadata struct {
	chain                        historyChain
	peerPositions, missingPoints map[layout.GroupID]HistoryPoint
	machine                      []byte
}

func appendPeerPoints(buffer []byte, points map[layout.GroupID]HistoryPoint) []byte {
	buffer = codec.AppendUint(buffer, uint64(len(points)))
	for _, group := range slices.Sorted(maps.Keys(points)) {
		buffer = points[group].Append(codec.AppendUint(buffer, uint64(group)))
	}
	return buffer
}

func readPeerPoints(reader *codec.Reader, points map[layout.GroupID]HistoryPoint) {
	for range reader.ReadCount() {
		group := layout.GroupID(reader.ReadUint())
		points[group] = ReadHistoryPoint(reader)
	}
}

func (m checkpointMetadata) encode() []byte {
	var buffer []byte
	if len(m.missingPoints) > 0 {
		buffer = appendPeerPoints(slices.Clone(missingPointsPrefix), m.missingPoints)
	}
	buffer = codec.AppendUint(append(buffer, chainPrefix...), uint64(len(m.chain)))
	for _, point := range m.chain {
		buffer = point.Append(buffer)
	}
	buffer = appendPeerPoints(buffer, m.peerPositions)
	buffer = codec.AppendUint(buffer, 0) // the size of a retired list
	return append(buffer, m.machine...)
}

// decodeMetadata takes the metadata of a checkpoint at index.
func decodeMetadata(index uint64, encoded []byte) checkpointMetadata {
	_, encoded = cutHints(encoded)
	m := checkpointMetadata{historyChain{{}}, map[layout.GroupID]HistoryPoint{}, map[layout.GroupID]HistoryPoint{}, encoded}
	if rest, hasMissingPoints := bytes.CutPrefix(encoded, missingPointsPrefix); hasMissingPoints {
		reader := codec.NewReader(rest)
		readPeerPoints(&reader, m.missingPoints)
		encoded = reader.PeekRest()
	}
	if rest, hasID := bytes.CutPrefix(encoded, lastIDPrefix); hasID {
		m.chain[0], m.machine = HistoryPoint{Index: index, ID: byteOrder.Uint64(rest)}, rest[historyIDSize:]
	} else if rest, hasChain := bytes.CutPrefix(encoded, chainPrefix); hasChain {
		reader := codec.NewReader(rest)
		m.chain = make(historyChain, reader.ReadCount())
		for i := range m.chain {
			m.chain[i] = ReadHistoryPoint(&reader)
		}
		readPeerPoints(&reader, m.peerPositions)
		for range reader.ReadCount() {
			reader.ReadUint() // Earlier releases listed the peers of their command.RollbackReport.
		}
		m.machine = reader.PeekRest()
	}
	return m
}
