package reshard

import (
	"time"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// messageKind follows the type of a message.Reshard, and precedes the sender's group and the step's number. Only leaders send
// and receive these messages. Each request is repeated until it has had its effect.
type messageKind uint8

const (
	// pageRequest goes from a target to a source. It has a pageQuery.
	pageRequest messageKind = iota + 1
	// pageReply has the query's nonce and, unless the target has the source's final page, the next page.
	pageReply
	// freezeRequest and abortNotice go from the driver to another source, and have the cutover's ID.
	freezeRequest
	abortNotice
	// retireRequest has the next layout.
	retireRequest
	// decisionQuery and retiredNotice go from another source to the driver, and have the cutover's ID.
	decisionQuery
	retiredNotice
)

const (
	// resendInterval is that of the messages of a cutover, during which writes wait.
	resendInterval = 20 * time.Millisecond
	// routeLifetime is the silence after which a group may have another leader.
	routeLifetime = 100 * time.Millisecond
)

// routes has the node that has last sent a message for each group.
type routes map[layout.GroupID]route

type route struct {
	node    layout.NodeID
	heardAt time.Time
}

func (l *leader) newPayload(kind messageKind) []byte {
	return codec.AppendUint(codec.AppendUint([]byte{byte(message.Reshard), byte(kind)}, uint64(l.Group.ID)), uint64(l.step.Number))
}

// send uses all members of a group whose leader is unknown.
func (l *leader) send(now time.Time, to *layout.Group, payload []byte) {
	known := l.routes[to.ID]
	for _, member := range to.Members {
		if member == known.node || now.Sub(known.heardAt) > routeLifetime {
			l.Outbox.Send(message.Address{Node: member, Port: message.GetGroupPort(to.ID)}, payload)
		}
	}
}

func (l *leader) receivePayload(now time.Time, from message.Address, reader *codec.Reader) {
	kind, sender, stepNumber := messageKind(reader.ReadUint8()), layout.GroupID(reader.ReadUint()), reader.ReadUint()
	source, target := findGroup(l.step.Sources, sender), findGroup(l.step.Targets, sender)
	if reader.Err() != nil || stepNumber != uint64(l.step.Number) || source == nil && target == nil || l.phase == Lost {
		return
	}
	if l.routes == nil {
		l.routes = routes{}
	}
	l.routes[sender] = route{from.Node, now}
	switch {
	case kind == pageRequest && target != nil:
		l.receivePageQuery(now, from, target, reader)
	case source == nil:
	case kind == pageReply:
		l.receivePage(now, source, reader)
	case l.phase == Importing:
	case l.isDriver():
		l.receiveFromSource(kind, source, reader.ReadUint())
	case source == l.step.Sources[0]:
		l.receiveFromDriver(now, kind, reader)
	}
}
