package replication

import (
	"fmt"
	"math"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/command"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// A peer that has proven a rollback can return to an older copy itself, and then no longer knows the lost entry. So the
// rolled-back group logs that entry's point. The record is part of the rolled-back history: the latest disks lack it.

// unnamedPoint stands for a lost write that only a digest or a backup's ID shows. No log reaches it.
var unnamedPoint = HistoryPoint{Index: math.MaxUint64}

// SelectComparedPoint returns the point that this history must contain to match peer, which now knows the point known.
func (h History) SelectComparedPoint(peer layout.GroupID, known HistoryPoint) HistoryPoint {
	if missing := h.replica.missingPoints[peer]; !h.ContainsPoint(missing) {
		return missing
	}
	return known
}

// ProposeMissingPoint makes a leader log that its history lacks a write of which peer knows. known is as for SelectComparedPoint.
func (h History) ProposeMissingPoint(peer layout.GroupID, known HistoryPoint) {
	r := h.replica
	if !r.Outbox.VersionGate.Allows(version.Second) || !h.ContainsPoint(r.missingPoints[peer]) {
		return
	}
	if h.ContainsPoint(known) {
		known = unnamedPoint
	}
	r.proposer.Propose(encodeMissingPoint(peer, known))
}

func encodeMissingPoint(peer layout.GroupID, point HistoryPoint) []byte {
	return point.Append(codec.AppendUint([]byte{command.MissingPoint}, uint64(peer)))
}

func (r *Replica) applyMissingPoint(encoded []byte) {
	reader := codec.NewReader(encoded[1:])
	peer := layout.GroupID(reader.ReadUint())
	r.missingPoints[peer] = ReadHistoryPoint(&reader)
	if err := reader.Err(); err != nil {
		panic(fmt.Sprintf("group %s: committed command MissingPoint: %v", r.Group.Name, err))
	}
}
