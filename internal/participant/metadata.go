package participant

import (
	"maps"
	"slices"

	"heathmoor.example/checkoutdb/internal/codec"
	"heathmoor.example/checkoutdb/internal/cpucache"
	"heathmoor.example/checkoutdb/internal/layout"
	"heathmoor.example/checkoutdb/internal/schema"
)

const typicalReservationSize = 80

// EncodeMetadata implements replication.StateMachine. It encodes each stream's position and reservations.
func (p *Participant) EncodeMetadata() []byte {
	buffer := make([]byte, 0, typicalReservationSize*p.escrow.all.reservationCount)
	for _, group := range slices.Sorted(maps.Keys(p.escrow.sources)) {
		s := p.escrow.sources[group]
		for _, field := range []uint64{uint64(group), s.term, s.position, uint64(s.reservations.count)} {
			buffer = codec.AppendUint(buffer, field)
		}
		reservations := s.listReservations()
		for i, r := range reservations {
			cpucache.PrefetchBytes(reservations[min(i+prefetchDistance, len(reservations)-1)].encoded)
			buffer = codec.AppendBytes(codec.AppendBytes(r.id.Append(buffer), r.encoded), r.detail)
		}
	}
	return buffer
}

// Restore implements replication.StateMachine. Waiting reads are dropped; their gateways send them again.
func (p *Participant) Restore(metadata []byte) error {
	p.escrow = escrow{sources: map[layout.GroupID]*source{}}
	reader := codec.NewReader(slices.Clone(metadata))
	var prepare decodedPrepare
	for reader.HasMore() {
		s := p.escrow.getSource(layout.GroupID(reader.ReadUint()))
		s.term, s.position = reader.ReadUint(), reader.ReadUint()
		for range reader.ReadCount() {
			id, encoded := schema.ReadAttemptID(&reader), reader.ReadBytes()
			if err := prepare.decode(encoded); err != nil {
				return err
			}
			r := p.openReservation(&prepare)
			r.detail = reader.ReadBytes()
			p.reserve(s, id, r)
		}
	}
	return reader.Err()
}
