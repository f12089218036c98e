package node

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

// slowActor records its events, each of which takes a whole step.
type slowActor struct{ events []int }

func (a *slowActor) Receive(_ time.Time, m message.Message) {
	a.events = append(a.events, m.Event.(int))
	time.Sleep(maxStepDuration)
}

func (*slowActor) Flush(time.Time) time.Time { return time.Time{} }

func TestBacklogIsReceivedInOrderAndInBoundedSteps(t *testing.T) {
	r, err := newRouter(0, nil, 1)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = r.scheduler.Stop() }()
	d, actor := r.drivers[message.GatewayPort], new(slowActor)
	d.start(actor)
	r.post(message.GatewayPort, 0)
	var expected []int
	for step := range 4 {
		r.post(message.GatewayPort, step+1)
		d.runActor(time.Now())
		expected = append(expected, step)
		if !slices.Equal(actor.events, expected) {
			t.Fatalf("after step %d the actor has received %v, expected %v", step, actor.events, expected)
		}
	}
}

// inputHandler calls its function for each input.
type inputHandler func()

func (h inputHandler) HandleInput([]byte) { h() }
func (inputHandler) HandleDrain()         {}
func (inputHandler) HandleEnd(error)      {}

// Each poll of thousands of sockets would leave the gateway one step for the answers that it already has.
func TestGatewayFinishesItsBacklogBeforeClientInput(t *testing.T) {
	const eventCount = 10
	r, err := newRouter(0, nil, 1)
	requireNoError(t, err)
	defer func() { _ = r.scheduler.Stop() }()
	d, actor := r.drivers[message.GatewayPort], new(slowActor)
	d.start(actor)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer func() { _ = listener.Close() }()
	client, err := net.Dial("tcp", listener.Addr().String())
	requireNoError(t, err)
	defer func() { _ = client.Close() }()
	accepted, err := listener.Accept()
	requireNoError(t, err)
	receivedCounts := make(chan int, 1)
	conn, err := d.loop.Adopt(eventloop.NewSocket(accepted.(*net.TCPConn)), nil, inputHandler(func() { receivedCounts <- len(actor.events) }))
	requireNoError(t, err)
	defer d.loop.Call(conn.Close)
	for event := range eventCount {
		r.post(message.GatewayPort, event)
	}
	_, err = client.Write([]byte{1})
	requireNoError(t, err)
	r.scheduler.Start()
	if count := <-receivedCounts; count != eventCount {
		t.Errorf("the socket was read after %d events, expected after all %d", count, eventCount)
	}
}

func TestOnlyFollowerTakesEntriesInSlices(t *testing.T) {
	entries := make([]raftlog.Entry, 5)
	for i := range entries {
		entries[i] = raftlog.Entry{Index: uint64(i), Data: make([]byte, maxSliceBytes/2)}
	}
	for isFollowing, expected := range map[bool]string{false: "[[0 1 2 3 4]]", true: "[[0 1] [2 3] [4]]"} {
		d := &driver{isFollowing: isFollowing, batch: []message.Message{{Event: replication.EntriesCommitted{Entries: entries}}}}
		var events [][]uint64
		for d.receivedCount < len(d.batch) {
			var indexes []uint64
			for _, entry := range d.takeMessage().Event.(replication.EntriesCommitted).Entries {
				indexes = append(indexes, entry.Index)
			}
			events = append(events, indexes)
		}
		if actual := fmt.Sprint(events); actual != expected {
			t.Errorf("with isFollowing %t the events have the entries %s, expected %s", isFollowing, actual, expected)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
