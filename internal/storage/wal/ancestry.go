package wal

import (
	"encoding/binary"
	"io"
	"slices"

	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

// maxAncestorCount bounds the unproven starts on other machines after which a disk can return to its first one.
const maxAncestorCount = 16

// ancestor is an earlier incarnation of a log, which has its frames up to LastSequence.
type ancestor struct {
	Incarnation  watermark.LogIncarnation
	LastSequence uint64
}

type ancestry []ancestor

func (a ancestry) extend(parent ancestor) ancestry {
	return append(slices.Clip(a[max(len(a)+1-maxAncestorCount, 0):]), parent)
}

// covers reports whether the log has continued from m or a later frame.
func (a ancestry) covers(m *watermark.HighWaterMark) bool {
	return slices.ContainsFunc(a, func(earlier ancestor) bool {
		return earlier.Incarnation == m.Incarnation && earlier.LastSequence >= m.Last.Sequence
	})
}

func (a ancestry) append(buffer []byte) []byte {
	buffer = append(buffer, byte(len(a)))
	for _, earlier := range a {
		buffer = byteOrder.AppendUint64(append(buffer, earlier.Incarnation[:]...), earlier.LastSequence)
	}
	return buffer
}

func parseAncestry(data []byte) (a ancestry, size int, err error) {
	if len(data) == 0 {
		return nil, 0, io.ErrUnexpectedEOF
	}
	a = make(ancestry, data[0])
	size, err = binary.Decode(data[1:], byteOrder, a)
	return a, 1 + size, err
}
