package transport

import (
	"errors"
	"sync"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// refusalLifetime spans several handshakes of a peer that keeps dialing. One that has stopped is no longer reported.
const refusalLifetime = 5 * outageTimeout

// incompatibilityError says why an authenticated peer cannot work with this node until an operator changes one of them.
type incompatibilityError string

func (e incompatibilityError) Error() string { return string(e) }

type refusal struct {
	reason string
	time   time.Time
}

// refusalTable holds the peers whose last hello was incompatible. It is safe for concurrent use.
type refusalTable struct {
	mutex  sync.Mutex
	byNode map[layout.NodeID]refusal
}

// recordResult takes the result of readHello.
func (r *refusalTable) recordResult(node layout.NodeID, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		delete(r.byNode, node)
	} else if reason, ok := errors.AsType[incompatibilityError](err); ok {
		r.byNode[node] = refusal{string(reason), time.Now()}
	}
}

// ListRefusedPeers returns the reason for each peer that was recently refused for its versions or its settings.
// It is safe for concurrent use.
func (t *Transport) ListRefusedPeers() map[layout.NodeID]string {
	t.refusals.mutex.Lock()
	defer t.refusals.mutex.Unlock()
	reasons := map[layout.NodeID]string{}
	for node, last := range t.refusals.byNode {
		if time.Since(last.time) < refusalLifetime {
			reasons[node] = last.reason
		}
	}
	return reasons
}
