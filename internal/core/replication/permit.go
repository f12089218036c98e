package replication

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// The disks of a resize's new group cannot tell its first start from their return to copies of that moment. The group whose
// slots it takes can, because that logs the target before it exports a page. So the first election needs a permit of that
// source in each round. The permit proves that the target has no write to lose, and so also replaces one member's report.

func (g *raftGroup) needsPermit() bool {
	return g.Step > 0 && g.host.Outbox.VersionGate.Allows(version.Second)
}

// requestPermit asks the present owner of the group's first slot, without which no cutover to the group is possible.
func (g *raftGroup) requestPermit() {
	l := g.host.Layout
	if l.Groups[g.ID].State != layout.ImportingGroup {
		return
	}
	source, payload := &l.Groups[l.FindGroup(g.Kind, g.FirstSlot)], newPayload(message.CreationQuery, g.ID, 0, g.verification.round.nonce)
	for _, member := range source.Members {
		g.host.Outbox.Send(message.Address{Node: member, Port: message.GetGroupPort(source.ID)}, payload)
	}
}

// EncodePermit returns the answer to the message.CreationQuery of target with nonce.
func EncodePermit(target layout.GroupID, nonce uint64) []byte {
	return newPayload(message.CreationPermit, target, 0, nonce)
}

func (g *raftGroup) receivePermit(reader *codec.Reader) {
	if nonce := reader.ReadUint(); reader.Err() == nil && g.isAwaitingTarget(nonce) {
		g.verification.round.hasPermit = true
		g.adoptReports()
	}
}
