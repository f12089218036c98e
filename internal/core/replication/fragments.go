package replication

import (
	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// An entry that exceeds a catch-up's window would hold up the link's heartbeats for its whole transfer. Its append therefore
// travels in fragments, for which the follower sends receipts. After a gap, the leader goes back to the first missing byte.

// minFragmentedBytes keeps the entries of an ordinary load whole.
const minFragmentedBytes = 8 << 10

// outgoingFragments is the append of a stream's next entry, unless payload is nil.
type outgoingFragments struct {
	id                       uint64
	payload                  []byte
	sentBytes, receivedBytes int
}

// incomingFragments has the start of the append with id.
type incomingFragments struct {
	id      uint64
	payload []byte
}

type fragmentSource struct {
	group  layout.GroupID
	member int
}

func (f *outgoingFragments) countInflightBytes() int { return f.sentBytes - f.receivedBytes }

// startFragments does nothing if the next entry for s fits into windowBytes.
func (g *raftGroup) startFragments(s *appendStream, windowBytes int) {
	if s.fragments.payload == nil && g.log.countBytes(s.sentIndex, s.sentIndex+1) > max(windowBytes, minFragmentedBytes) {
		g.host.fragmentedCount++
		s.fragments = outgoingFragments{id: g.host.incarnation + g.host.fragmentedCount, payload: g.encodeAppend(s, 1)}
	}
}

// sendFragment returns its size. An empty one only asks for a receipt.
func (g *raftGroup) sendFragment(member, maxBytes int) int {
	f := &g.peers[member].stream.fragments
	data := f.payload[f.sentBytes:min(f.sentBytes+maxBytes, len(f.payload))]
	header := newPayload(message.AppendFragment, g.ID, len(data), f.id, uint64(len(f.payload)), uint64(f.sentBytes))
	g.sendPayload(member, g.appendTrailer(append(header, data...)))
	f.sentBytes += len(data)
	return len(data)
}

// receiveFragment returns the append that the fragment completes, or nil.
func (g *raftGroup) receiveFragment(member int, reader *codec.Reader) []byte {
	id, size, offset := reader.ReadUint(), reader.ReadUint(), reader.ReadUint()
	if reader.Err() != nil {
		return nil
	}
	source := fragmentSource{g.ID, member}
	f := g.host.fragments[source]
	if f.id != id {
		f = incomingFragments{id: id}
	}
	hasGap := offset > uint64(len(f.payload))
	if data := reader.PeekRest(); !hasGap {
		f.payload = append(f.payload, data[min(len(f.payload)-int(offset), len(data)):]...)
		if len(data) > 0 {
			g.observeTransfer()
		}
	}
	g.sendToMember(member, newPayload(message.FragmentReceipt, g.ID, 0, id, uint64(len(f.payload)), encodeBool(hasGap)))
	if uint64(len(f.payload)) < size {
		g.host.fragments[source] = f
		return nil
	}
	delete(g.host.fragments, source)
	return f.payload
}

func (g *raftGroup) receiveFragmentReceipt(member int, reader *codec.Reader) {
	s := &g.peers[member].stream
	f := &s.fragments
	id, receivedBytes, hasGap := reader.ReadUint(), reader.ReadUint(), reader.ReadBool()
	if reader.Err() != nil || f.payload == nil || id != f.id || receivedBytes > uint64(len(f.payload)) {
		return
	}
	s.unacknowledgedTicks = 0
	switch {
	case receivedBytes == uint64(len(f.payload)):
		s.moveTo(s.sentIndex + 1)
		s.isCatchingUp = s.sentIndex < g.log.getLast().Index
	case hasGap:
		f.sentBytes, f.receivedBytes = int(receivedBytes), int(receivedBytes)
	default:
		f.receivedBytes = max(f.receivedBytes, int(receivedBytes))
		f.sentBytes = max(f.sentBytes, f.receivedBytes)
	}
}
