package metadata

import (
	"math"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/version"
)

// Health covers a node's replicas, except those of the metadata group and of the groups that do not serve.
type Health struct {
	// IsVerified means that all of them vote, and HasLeaders that all know a leader and get its commits.
	IsVerified, HasLeaders bool
	// HasProblem means that one is rolled back, unconfirmed or damaged, or that a spare cannot write to its disk.
	HasProblem bool
}

// Report is what a node says about itself and its replica set.
type Report struct {
	Node layout.NodeID
	// BindingNumber tells a member's machines apart.
	BindingNumber uint16
	Stamp         layout.Stamp
	Versions      version.Range
	Health
	// NeedsRestart means that its topology has other groups for it than its process runs.
	NeedsRestart bool
	// SilentTicks has the ticks since it heard each member of its replica set, in ascending order of their IDs.
	SilentTicks [layout.ReplicaCount]uint64
}

func (r *Report) canVote() bool { return r.IsVerified && r.HasLeaders }

// Reports has the nodes that have reported recently.
type Reports map[layout.NodeID]Report

// reportKind says what the receiver does with the reports of a message.
type reportKind uint8

const (
	// heartbeat has the sender's own report, for the other members of its replica set.
	heartbeat reportKind = iota
	// submission has the reports of a replica set, a spare or a gateway, for the metadata group. It gets a reply.
	submission
	followerReply
	leaderReply
)

// reportMessage is the content of a message.NodeReports.
type reportMessage struct {
	kind reportKind
	// stamp is that of the sender.
	stamp   layout.Stamp
	reports []Report
}

func appendStamp(buffer []byte, stamp layout.Stamp) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, stamp.Epoch), stamp.Checksum)
}

func readStamp(reader *codec.Reader) layout.Stamp {
	return layout.Stamp{Epoch: reader.ReadUint(), Checksum: reader.ReadUint()}
}

func (m reportMessage) encode() []byte {
	payload := appendStamp([]byte{byte(message.NodeReports), byte(m.kind)}, m.stamp)
	for _, r := range m.reports {
		for _, value := range []uint16{uint16(r.Node), r.BindingNumber, uint16(r.Versions.Min), uint16(r.Versions.Max)} {
			payload = codec.AppendUint(payload, uint64(value))
		}
		payload = appendStamp(payload, r.Stamp)
		payload = codec.AppendBool(codec.AppendBool(codec.AppendBool(payload, r.IsVerified), r.HasLeaders), r.HasProblem)
		payload = codec.AppendBool(payload, r.NeedsRestart)
		for _, ticks := range r.SilentTicks {
			payload = codec.AppendUint(payload, ticks)
		}
	}
	return payload
}

func readReportMessage(reader *codec.Reader) (m reportMessage, err error) {
	readUint16 := func() uint16 {
		value := reader.ReadUint()
		if value > math.MaxUint16 {
			reader.Fail()
		}
		return uint16(value)
	}
	m.kind, m.stamp = reportKind(reader.ReadUint8()), readStamp(reader)
	for reader.HasMore() {
		r := Report{Node: layout.NodeID(readUint16()), BindingNumber: readUint16()}
		r.Versions = version.Range{Min: version.Version(readUint16()), Max: version.Version(readUint16())}
		r.Stamp, r.Health = readStamp(reader), Health{reader.ReadBool(), reader.ReadBool(), reader.ReadBool()}
		r.NeedsRestart = reader.ReadBool()
		for member := range r.SilentTicks {
			r.SilentTicks[member] = reader.ReadUint()
		}
		m.reports = append(m.reports, r)
	}
	return m, reader.Err()
}
