package participant

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/base/cpucache"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/participant/escrow"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

const (
	// The metadata starts with versionBase plus its version. In format 1 it starts with a group ID, which is lower.
	versionBase     = 1 << 16
	metadataVersion = 4
	// lossesTag replaces a group ID before the losses of the preceding stream, if it has any.
	lossesTag = 1 << 16
	// serviceTimeTag does the same for its service time, which only an item of version.Second sets.
	serviceTimeTag = lossesTag + 1

	typicalPrepareSize = 80
)

// EncodeMetadata implements replication.StateMachine. It encodes each stream's position, digest and pending prepares.
func (p *Participant) EncodeMetadata() []byte {
	buffer := make([]byte, 0, typicalPrepareSize*p.prepares.all.CountReservations())
	buffer = p.state.Append(codec.AppendUint(buffer, versionBase+metadataVersion))
	buffer = codec.AppendBool(p.gate.AppendState(p.maintainer.Append(buffer)), p.isStockVerified)
	buffer = p.resharder.AppendState(codec.AppendUint(buffer, p.lastInvalidEpoch))
	for _, group := range slices.Sorted(maps.Keys(p.prepares.sources)) {
		s := p.prepares.sources[group]
		for _, field := range []uint64{uint64(group), s.term, s.position} {
			buffer = codec.AppendUint(buffer, field)
		}
		buffer = codec.AppendUint(s.barrier.Append(s.digest.Append(buffer)), uint64(s.pending.count))
		prepares := s.listPending()
		for i, r := range prepares {
			cpucache.PrefetchBytes(prepares[min(i+prefetchDistance, len(prepares)-1)].encoded)
			buffer = codec.AppendBytes(r.id.Append(buffer), r.encoded)
		}
		buffer = s.lastRecordedTransfer.Append(s.lastUnrecordedTransfer.Append(buffer))
		if len(s.losses) > 0 {
			buffer = schema.AppendAcceptedLosses(codec.AppendUint(buffer, lossesTag), s.losses...)
		}
		if s.serviceTime.Last != 0 {
			buffer = s.serviceTime.Append(codec.AppendUint(buffer, serviceTimeTag))
		}
	}
	return buffer
}

// Restore implements replication.StateMachine. Waiting reads are dropped; their gateways send them again.
func (p *Participant) Restore(metadata []byte) error {
	p.prepares, p.book = pendingPrepares{sources: map[layout.GroupID]*source{}}, escrow.Book{}
	p.refundCount++ // A snapshot can contain refunds.
	reader := codec.NewReader(slices.Clone(metadata))
	version := uint64(1)
	p.state.ReconciledTerm, p.state.NeedsSalvage, p.maintainer.MaintenanceState, p.saved = 0, false, schema.MaintenanceState{}, savedRows{}
	if lookahead := reader; lookahead.ReadUint() > versionBase {
		version = reader.ReadUint() - versionBase
		p.state.Read(&reader, version <= 3)
		p.maintainer.MaintenanceState = schema.ReadMaintenanceState(&reader)
	}
	if version > metadataVersion {
		return fmt.Errorf("unknown metadata version %d", version)
	}
	p.resharder.ResetState()
	if p.isStockVerified, p.lastInvalidEpoch = false, 0; version > 3 {
		p.gate.ReadState(&reader)
		p.isStockVerified, p.lastInvalidEpoch = reader.ReadBool(), reader.ReadUint()
		p.resharder.ReadState(&reader)
	}
	p.setLayout(p.resharder.GetLayout())
	for reader.HasMore() {
		s := p.prepares.getSource(layout.GroupID(reader.ReadUint()))
		s.term, s.position = reader.ReadUint(), reader.ReadUint()
		if version > 1 {
			s.digest, s.barrier = reconcile.ReadCommitDigest(&reader), schema.ReadBarrier(&reader)
		}
		for range reader.ReadCount() {
			p.prepares.addPending(s, schema.ReadAttemptID(&reader), reader.ReadBytes())
			if version == 1 {
				reader.ReadBytes() // the vote's detail
			}
		}
		s.readLastTransfers(&reader, version)
		if lookahead := reader; lookahead.ReadUint() == lossesTag {
			reader.ReadUint()
			p.addLosses(s, schema.ReadAcceptedLosses(&reader))
		}
		if lookahead := reader; lookahead.ReadUint() == serviceTimeTag {
			reader.ReadUint()
			s.serviceTime = reconcile.ReadServiceTime(&reader)
		}
	}
	return reader.Err()
}

// EncodeHints implements replication.HintKeeper.
func (p *Participant) EncodeHints() []byte { return p.gate.EncodeHints() }

// RestoreHints implements replication.HintKeeper.
func (p *Participant) RestoreHints(index uint64, hints []byte) error {
	return p.gate.RestoreHints(index, hints)
}

func (s *source) readLastTransfers(reader *codec.Reader, version uint64) {
	switch version {
	case 1, 2:
		s.lastUnrecordedTransfer = schema.AttemptID{Term: s.term, Sequence: commit.UnknownSequence}
	case 3: // It has the last attempt of any kind, or none if all were in a checkpoint of format 1.
		s.lastUnrecordedTransfer = cmp.Or(schema.ReadAttemptID(reader), schema.AttemptID{Sequence: commit.UnknownSequence})
	default:
		s.lastUnrecordedTransfer, s.lastRecordedTransfer = schema.ReadAttemptID(reader), schema.ReadAttemptID(reader)
	}
}
