package wal

import (
	"encoding/binary"
	"errors"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/testing/golden"
)

func TestFormatsAreFrozen(t *testing.T) {
	values := golden.Values{}
	values.Add("wal.preamble", appendPreamble(nil, formatVersion))
	golden.AddSamples(values, "wal.header", func(start *struct {
		header   segmentHeader
		ancestry ancestry
		groups   []groupSummary
	},
	) []byte {
		encoded, headerErr := binary.Append(nil, byteOrder, start.header)
		encoded, err := appendSummaries(start.ancestry.append(encoded), start.groups, formatVersion)
		if err := errors.Join(headerErr, err); err != nil {
			t.Fatal(err)
		}
		return encoded
	})
	golden.AddSamples(values, "wal.frame", func(record *raftlog.Record) []byte {
		record.State.Damage &= damageMask
		payload := appendRecord(byteOrder.AppendUint64(nil, computeTag(11, 12)), record)
		encoded := append(append(make([]byte, frameHeaderSize), payload...), 0, 0, 0)
		sealFrame(encoded, len(payload), position{Sequence: 11, Checksum: 13})
		return encoded
	})
	golden.Require(t, "wal", values)
}
