// Package watermark keeps the high-water mark of a node's write-ahead log in memory that a reboot clears. A log that
// reaches the mark has every write that it has acknowledged, and one that does not has been rolled back.
//
// A Store has two marks. The current one follows the log's writes, and is the only one that can prove a disk. The revoked
// one is the last mark of an incarnation that may have served clients. It keeps that evidence while the node runs on a
// disk that cannot have served any, so a start on a wrong disk neither hides a loss nor discredits the right disk.
package watermark

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
)

const markSize = 16 + 12 + 8 + 1 + crc32.Size

var (
	byteOrder  = binary.LittleEndian
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// LogIncarnation is the random ID of a log between two unproven starts.
type LogIncarnation [16]byte

// Position identifies a log frame.
type Position struct {
	Sequence uint64
	Checksum uint32
}

// HighWaterMark describes a log after its last synced write.
type HighWaterMark struct {
	Incarnation LogIncarnation
	Last        Position
	// FirstNeeded is the number of the oldest segment that is not released.
	FirstNeeded uint64
	// IsProvisional means that no client depends on the incarnation, so the mark is no evidence against another one.
	IsProvisional bool
}

func (m *HighWaterMark) append(buffer []byte) []byte {
	start := len(buffer)
	buffer = append(buffer, m.Incarnation[:]...)
	buffer = byteOrder.AppendUint32(byteOrder.AppendUint64(buffer, m.Last.Sequence), m.Last.Checksum)
	buffer = append(byteOrder.AppendUint64(buffer, m.FirstNeeded), 0)
	if m.IsProvisional {
		buffer[len(buffer)-1] = 1
	}
	return byteOrder.AppendUint32(buffer, crc32.Checksum(buffer[start:], castagnoli))
}

// decodeMark returns nil unless data is the output of append.
func decodeMark(data []byte) *HighWaterMark {
	m := new(HighWaterMark)
	if _, err := binary.Decode(data, byteOrder, m); err != nil || !bytes.Equal(m.append(nil), data) {
		return nil
	}
	return m
}
