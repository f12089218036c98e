package node

import (
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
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
