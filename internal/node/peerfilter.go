package node

import (
	"slices"
	"sync/atomic"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

// peerFilter drops a gateway's messages to and from the nodes that its Agent has not yet admitted, any of which may be a
// replaced machine. The zero value drops nothing.
type peerFilter struct {
	// admitted is nil if all nodes are.
	admitted    atomic.Pointer[map[layout.NodeID]bool]
	hasAdmitted chan struct{}
}

// enable precedes the first message, and returns metadata.AgentOptions.Admit.
func (f *peerFilter) enable() (admit func(map[layout.NodeID]bool)) {
	f.hasAdmitted = make(chan struct{}, 1)
	f.admitted.Store(new(map[layout.NodeID]bool))
	return func(nodes map[layout.NodeID]bool) {
		if nodes == nil {
			f.admitted.Store(nil)
		} else {
			f.admitted.Store(&nodes)
		}
		sendSignal(f.hasAdmitted)
	}
}

func (f *peerFilter) admits(peer layout.NodeID, destination message.Port) bool {
	admitted := f.admitted.Load()
	return admitted == nil || destination == message.TopologyPort || (*admitted)[peer]
}

// filterOutput overwrites messages.
func (f *peerFilter) filterOutput(messages []message.Message) []message.Message {
	if f.admitted.Load() == nil {
		return messages
	}
	return slices.DeleteFunc(messages, func(m message.Message) bool { return !f.admits(m.To.Node, m.To.Port) })
}
