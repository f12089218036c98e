package coordinator

import (
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/grouptime"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// metadataVersion starts the metadata. In format 1 the metadata is empty, version 2 has no losses, and version 3 no time or gate.
const metadataVersion = 4

// metadata is the replicated state that is not in the store.
type metadata struct {
	// termOffset plus the Raft term is the term of attempts and streams.
	termOffset uint64
	groupTime  grouptime.State
	// tallies and acceptedMismatches are indexed by the participant's layout.GroupID.
	tallies            []commit.Tally
	acceptedMismatches []acceptedMismatch
	losses             []schema.AcceptedLoss
}

// EncodeMetadata implements replication.StateMachine.
func (c *Coordinator) EncodeMetadata() []byte {
	buffer := codec.AppendUint(codec.AppendUint([]byte{metadataVersion}, c.termOffset), c.terms.Reconciled)
	buffer = c.groupTime.Append(buffer)
	for _, participant := range c.layout.ListPeers(c.group.ID) {
		buffer = c.tallies[participant].Append(buffer)
	}
	buffer = schema.AppendAcceptedLosses(c.maintainer.Append(buffer), c.losses...)
	buffer = c.gate.AppendState(buffer)
	if slices.ContainsFunc(c.acceptedMismatches, func(m acceptedMismatch) bool { return m != acceptedMismatch{} }) {
		for _, participant := range c.layout.ListPeers(c.group.ID) {
			buffer = c.acceptedMismatches[participant].appendTo(buffer)
		}
	}
	return buffer
}

// Restore implements replication.StateMachine.
func (c *Coordinator) Restore(encoded []byte) error {
	c.metadata, c.terms.Reconciled = metadata{tallies: make([]commit.Tally, len(c.layout.Groups))}, 0
	c.acceptedMismatches = make([]acceptedMismatch, len(c.layout.Groups))
	c.maintainer.MaintenanceState = schema.MaintenanceState{}
	if len(encoded) == 0 {
		return nil
	}
	if encoded[0] < 2 || encoded[0] > metadataVersion {
		return fmt.Errorf("unknown metadata version %d", encoded[0])
	}
	reader := codec.NewReader(encoded[1:])
	c.termOffset, c.terms.Reconciled = reader.ReadUint(), reader.ReadUint()
	if encoded[0] > 3 {
		c.groupTime = grouptime.ReadState(&reader)
	}
	for _, participant := range c.layout.ListPeers(c.group.ID) {
		c.tallies[participant] = commit.ReadTally(&reader)
	}
	c.maintainer.MaintenanceState = schema.ReadMaintenanceState(&reader)
	if encoded[0] > 2 {
		c.losses = schema.ReadAcceptedLosses(&reader)
	}
	if encoded[0] > 3 {
		c.gate.ReadState(&reader)
	}
	if len(reader.PeekRest()) > 0 {
		for _, participant := range c.layout.ListPeers(c.group.ID) {
			c.acceptedMismatches[participant] = readAcceptedMismatch(&reader)
		}
	}
	return reader.Err()
}
