package node

import (
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/transport"
)

// router carries messages between a node's drivers and the transport. Its fields do not change once messages flow.
type router struct {
	self      layout.NodeID
	drivers   map[message.Port]*driver
	transport *transport.Transport
}

// getDriver returns the driver of a port, creating it if necessary.
func (r *router) getDriver(port message.Port) *driver {
	if r.drivers[port] == nil {
		r.drivers[port] = newDriver(r)
	}
	return r.drivers[port]
}

// dispatch sends messages to their nodes. It overwrites the slice, and uses local as scratch space, which it returns.
func (r *router) dispatch(messages, local []message.Message) []message.Message {
	remote := messages[:0]
	for _, m := range messages {
		if m.To.Node == r.self {
			local = append(local, m)
		} else {
			remote = append(remote, m)
		}
	}
	// Local messages go last, because their actors may run before deliver returns.
	r.transport.Send(remote)
	r.deliver(local)
	clear(messages)
	clear(local)
	return local[:0]
}

// deliver passes received messages to their drivers, with one lock for each run of the same port.
func (r *router) deliver(messages []message.Message) {
	for start, end := 0, 1; start < len(messages); end++ {
		if port := messages[start].To.Port; end == len(messages) || messages[end].To.Port != port {
			if d := r.drivers[port]; d != nil {
				d.enqueue(messages[start:end]...)
			}
			start = end
		}
	}
}

// post sends an event to an actor, if the node has one at port.
func (r *router) post(port message.Port, event any) {
	if d := r.drivers[port]; d != nil {
		d.enqueue(message.Message{Event: event})
	}
}
