package node

import (
	"cmp"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
	"heathmoor.example/checkoutdb/internal/network/transport"
)

// router has a node's Loops, and carries messages between their drivers and the transport.
type router struct {
	self        layout.NodeID
	scheduler   *eventloop.Scheduler
	drivers     map[message.Port]*driver
	clientLoops []*eventloop.Loop
	transport   *transport.Transport
	peerFilter  peerFilter
	// isIsolated follows the message.IsolationChanged events of the gateways.
	isIsolated atomic.Bool

	// remote has the messages for other nodes, which the primary Loop moves to sending.
	remoteMutex     sync.Mutex
	remote, sending []message.Message
}

// newRouter gives a Loop to each actor that can block on the disk or fill a core. The others share the primary Loop.
func newRouter(self layout.NodeID, groups []*layout.Group, coreCount int) (*router, error) {
	scheduler, err := eventloop.NewScheduler(coreCount)
	if err != nil {
		return nil, err
	}
	r := &router{self: self, scheduler: scheduler, drivers: map[message.Port]*driver{}}
	// At least half of the cores, and a power of two, which divides the usual sizes of connection pools.
	gatewayCount := min(1<<bits.Len(uint(coreCount-1)/2), message.MaxGatewayCount)
	if err := r.addLoops(groups, gatewayCount); err != nil {
		return nil, errors.Join(err, scheduler.Stop())
	}
	return r, nil
}

// addLoops creates the Loops in the order in which a request passes them.
func (r *router) addLoops(groups []*layout.Group, gatewayCount int) error {
	primary := r.scheduler.GetPrimaryLoop()
	r.drivers[message.SnapshotPort] = &driver{router: r, loop: primary}
	r.drivers[message.TopologyPort] = &driver{router: r, loop: primary}
	if len(groups) > 0 {
		r.drivers[message.ReplicationPort] = &driver{router: r, loop: primary}
		logLoop, err := r.scheduler.AddAttachedLoop()
		if err != nil {
			return err
		}
		r.drivers[message.LogPort] = &driver{router: r, loop: logLoop}
	}
	var ports []message.Port
	for index := range message.Port(gatewayCount) {
		ports = append(ports, message.GatewayPort+index)
	}
	for _, port := range append(ports, listGroupPorts(groups)...) {
		addLoop := r.scheduler.AddLoop
		if port.IsGateway() {
			addLoop = r.scheduler.AddClientLoop
		}
		loop, err := addLoop()
		if err != nil {
			return err
		}
		r.drivers[port] = &driver{router: r, loop: loop}
		if port.IsGateway() {
			r.clientLoops = append(r.clientLoops, loop)
		}
	}
	return nil
}

// listGroupPorts puts order groups first, although a resize gives them higher IDs. A batch for an inventory group that has
// already started its round would wait for the next one, which waits for that batch's answer until message.RoundTimeout.
func listGroupPorts(groups []*layout.Group) (ports []message.Port) {
	for _, group := range slices.SortedStableFunc(slices.Values(groups), func(a, b *layout.Group) int { return cmp.Compare(a.Kind, b.Kind) }) {
		ports = append(ports, message.GetGroupPort(group.ID))
	}
	return ports
}

// start follows the start of every driver.
func (r *router) start() {
	r.scheduler.GetPrimaryLoop().AddFlusher(r.sendRemote)
	r.scheduler.Start()
}

// send may be called by any goroutine.
func (r *router) send(m message.Message) {
	if m.To.Node == r.self {
		r.deliverMessage(m)
		return
	}
	r.remoteMutex.Lock()
	r.remote = append(r.remote, m)
	r.remoteMutex.Unlock()
	r.scheduler.GetPrimaryLoop().Wake()
}

func (r *router) sendRemote(time.Time) time.Time {
	r.remoteMutex.Lock()
	r.sending, r.remote = r.remote, r.sending[:0]
	r.remoteMutex.Unlock()
	r.transport.Send(r.peerFilter.filterOutput(r.sending))
	clear(r.sending)
	return time.Time{}
}

func (r *router) deliver(messages []message.Message) {
	for _, m := range messages {
		if r.peerFilter.admits(m.From.Node, m.To.Port) {
			r.deliverMessage(m)
		}
	}
}

func (r *router) deliverMessage(m message.Message) {
	if m.To.Port == message.GatewayPort && isForAllGateways(m) {
		if event, isIsolation := m.Event.(message.IsolationChanged); isIsolation {
			r.isIsolated.Store(event.IsIsolated)
		}
		for index := range r.clientLoops {
			r.getGatewayDriver(index).enqueue(m)
		}
	} else if d := r.drivers[m.To.Port]; d != nil {
		d.enqueue(m)
	}
}

// isForAllGateways includes hints, because a new leader does not know how many gateways a node has.
func isForAllGateways(m message.Message) bool {
	messageType, _ := m.Open()
	return m.Event != nil || messageType == message.LeaderHint
}

func (r *router) getGatewayDriver(loopIndex int) *driver {
	return r.drivers[message.GatewayPort+message.Port(loopIndex)]
}

// post sends an event to an actor, if the node has one at port.
func (r *router) post(port message.Port, event any) {
	r.deliverMessage(message.Message{To: message.Address{Node: r.self, Port: port}, Event: event})
}
