package transport

import (
	"encoding/binary"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// MaxPayloadSize is the size limit of a message's payload. Send drops larger messages.
const MaxPayloadSize = 32 << 20

// A frame header is little-endian: payload size (4 bytes), kind (1), then origin, From.Node, From.Port, To.Node
// and To.Port (2 each), then the origin's generation (8), the timestamp (4) and otherRelay (2).
const frameHeaderSize = 29

type frameKind uint8

const (
	// These kinds are addressed to To.Node and may pass through relays.
	messageFrame frameKind = iota
	probeFrame
	probeReplyFrame

	// These kinds concern only the direct link.
	pingFrame       // answered with the next message
	urgentPingFrame // answered immediately
	pongFrame
	generationsFrame // the sender's generationTable
	closeFrame       // the last frame of a connection that is closed deliberately

	// tunnelFrame is addressed to To.Node, and has another frame as its payload; see tunnel.go.
	tunnelFrame
	frameKindCount
)

// optionalNode is a node's ID plus 1, or 0 for none.
type optionalNode uint16

func newOptionalNode(id layout.NodeID) optionalNode { return optionalNode(id + 1) }

func (n optionalNode) getNode() (id layout.NodeID, exists bool) { return layout.NodeID(n - 1), n != 0 }

type frame struct {
	message.Message
	// origin is the machine that created the frame. It differs from the connection's peer after a relay.
	origin machine
	kind   frameKind
	// otherRelay is set on a route with two relays: to the second one on the first hop, and then to the first one.
	otherRelay optionalNode
	// timestamp is when a ping was sent. Its pong returns it, plus the time for which the pong was deferred.
	timestamp uint32
}

func appendFrameHeader(buffer []byte, f *frame) []byte {
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(f.Payload)))
	buffer = append(buffer, byte(f.kind))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.origin.Node))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.From.Node))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.From.Port))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.To.Node))
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(f.To.Port))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(f.origin.Generation))
	buffer = binary.LittleEndian.AppendUint32(buffer, f.timestamp)
	return binary.LittleEndian.AppendUint16(buffer, uint16(f.otherRelay))
}

// frameParser decodes a byte stream that is split at arbitrary offsets. Each payload gets its own allocation,
// so a retained payload pins no other memory.
type frameParser struct {
	header       [frameHeaderSize]byte
	headerLength int
	current      frame
	payloadSize  int
}

// parseFrames appends the frames that data completes. The parser is unusable after an error.
func (p *frameParser) parseFrames(frames []frame, data []byte) ([]frame, error) {
	for len(data) > 0 {
		if p.headerLength < frameHeaderSize {
			count := copy(p.header[p.headerLength:], data)
			data = data[count:]
			p.headerLength += count
			if p.headerLength < frameHeaderSize {
				break
			}
			if err := p.decodeHeader(); err != nil {
				return frames, err
			}
		}
		count := min(len(data), p.payloadSize-len(p.current.Payload))
		if p.current.Payload == nil && count < p.payloadSize {
			p.current.Payload = make([]byte, 0, p.payloadSize)
		}
		p.current.Payload = append(p.current.Payload, data[:count]...)
		data = data[count:]
		if len(p.current.Payload) == p.payloadSize {
			frames = append(frames, p.current)
			p.current.Payload, p.headerLength = nil, 0
		}
	}
	return frames, nil
}

func (p *frameParser) decodeHeader() error {
	f := &p.current
	size := binary.LittleEndian.Uint32(p.header[0:])
	f.kind = frameKind(p.header[4])
	f.origin.Node = layout.NodeID(binary.LittleEndian.Uint16(p.header[5:]))
	f.From.Node = layout.NodeID(binary.LittleEndian.Uint16(p.header[7:]))
	f.From.Port = message.Port(binary.LittleEndian.Uint16(p.header[9:]))
	f.To.Node = layout.NodeID(binary.LittleEndian.Uint16(p.header[11:]))
	f.To.Port = message.Port(binary.LittleEndian.Uint16(p.header[13:]))
	f.origin.Generation = layout.Generation(binary.LittleEndian.Uint64(p.header[15:]))
	f.timestamp = binary.LittleEndian.Uint32(p.header[23:])
	f.otherRelay = optionalNode(binary.LittleEndian.Uint16(p.header[27:]))
	maxSize := uint32(MaxPayloadSize)
	if f.kind == tunnelFrame {
		maxSize += frameHeaderSize
	}
	if size > maxSize {
		return fmt.Errorf("frame payload size %d exceeds the limit of %d", size, maxSize)
	}
	if f.kind >= frameKindCount {
		return fmt.Errorf("frame kind %d is unknown", f.kind)
	}
	p.payloadSize = int(size)
	return nil
}
