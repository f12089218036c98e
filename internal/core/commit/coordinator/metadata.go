package coordinator

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// metadataVersion starts the metadata. In format 1 the metadata is empty, and version 2 has no losses.
// Up to version 3 the digests are in the order of the layout.
const metadataVersion = 4

// metadata is the replicated state that is not in the store.
type metadata struct {
	// termOffset plus the Raft term is the term of attempts and streams.
	termOffset uint64
	// loggedTime is the highest command.GroupTime since the last command.TimeSetBack, which skipped lastSetBack.
	loggedTime  int64
	lastSetBack schema.Interval
	digests     reconcile.PeerDigests
	// areSalesVerified is set by command.SalesVerified, until a restore.
	areSalesVerified bool
	losses           []schema.AcceptedLoss
	// holdsActiveFrom is the highest command.HoldsEnded, unless a command.TimeSetBack has lowered it.
	// It only shortens a new leader's scan, so 0 is always valid.
	holdsActiveFrom int64
	// serviceTime is set by command.CoordinatorReconciled.
	serviceTime reconcile.ServiceTime
}

// EncodeMetadata implements replication.StateMachine.
func (c *Coordinator) EncodeMetadata() []byte {
	buffer := c.state.Append(codec.AppendUint([]byte{metadataVersion}, c.termOffset))
	buffer = c.gate.AppendState(c.digests.Append(codec.AppendInt(buffer, c.loggedTime)))
	buffer = c.maintainer.Append(codec.AppendInt(codec.AppendBool(buffer, c.areSalesVerified), c.holdsActiveFrom))
	buffer = c.resharder.AppendState(buffer)
	buffer = schema.AppendAcceptedLosses(buffer, c.losses...)
	if c.lastSetBack != (schema.Interval{}) || c.serviceTime.First != 0 { // Only commands of version.Second set these.
		buffer = codec.AppendInt(codec.AppendInt(buffer, c.lastSetBack.StartsAt), c.lastSetBack.EndsAt)
	}
	if c.serviceTime.First != 0 {
		buffer = c.serviceTime.Append(buffer)
	}
	return buffer
}

// Restore implements replication.StateMachine.
func (c *Coordinator) Restore(encoded []byte) error {
	c.metadata, c.maintainer.MaintenanceState = metadata{}, schema.MaintenanceState{}
	c.state.ReconciledTerm, c.state.NeedsSalvage = 0, false
	c.table.Holds.Reset()
	c.resharder.ResetState()
	c.setLayout(c.resharder.GetLayout())
	if len(encoded) == 0 {
		return nil
	}
	version, reader := encoded[0], codec.NewReader(encoded[1:])
	if version < 2 || version > metadataVersion {
		return fmt.Errorf("unknown metadata version %d", version)
	}
	c.termOffset = reader.ReadUint()
	if c.state.Read(&reader, version <= 3); version > 3 {
		c.loggedTime, c.digests = reader.ReadInt(), reconcile.ReadPeerDigests(&reader)
		c.gate.ReadState(&reader)
		c.areSalesVerified, c.holdsActiveFrom = reader.ReadBool(), reader.ReadInt()
	} else {
		for _, participant := range c.layout.ListPeers(c.group.ID) {
			*c.digests.GetDigest(participant) = reconcile.ReadCommitDigest(&reader)
		}
	}
	c.maintainer.MaintenanceState = schema.ReadMaintenanceState(&reader)
	if version > 3 {
		c.resharder.ReadState(&reader)
		c.setLayout(c.resharder.GetLayout())
	}
	if version > 2 { // Version 3 can continue with the mismatches that an operator had accepted.
		c.addLosses(schema.ReadAcceptedLosses(&reader))
	}
	if version > 3 && reader.HasMore() {
		c.lastSetBack = schema.Interval{StartsAt: reader.ReadInt(), EndsAt: reader.ReadInt()}
	}
	if version > 3 && reader.HasMore() {
		c.serviceTime = reconcile.ReadServiceTime(&reader)
	}
	return reader.Err()
}

// EncodeHints implements replication.HintKeeper.
func (c *Coordinator) EncodeHints() []byte { return c.gate.EncodeHints() }

// RestoreHints implements replication.HintKeeper.
func (c *Coordinator) RestoreHints(index uint64, hints []byte) error {
	return c.gate.RestoreHints(index, hints)
}
