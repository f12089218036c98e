package gateway

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/core/rpc"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// newSetLayout returns one replica set of the nodes 0 to 4, in which node i leads group i.
func newSetLayout(groupCount int) *layout.Layout {
	groups := make([]layout.Group, groupCount)
	for i := range groups {
		groups[i] = layout.Group{
			ID: layout.GroupID(i), Kind: layout.Order,
			FirstSlot: layout.Slot(layout.SlotCount * i / groupCount), EndSlot: layout.Slot(layout.SlotCount * (i + 1) / groupCount),
		}
		for member := range groups[i].Members {
			groups[i].Members[member] = layout.NodeID((i + member) % layout.ReplicaCount)
		}
	}
	return layout.New(groups, 0)
}

// relayFixture is a gateway whose leaders have asked for relays.
type relayFixture struct {
	*Gateway
	sent []message.Message
}

func newRelayFixture(self layout.NodeID, groupCount int) *relayFixture {
	f := new(relayFixture)
	f.Gateway = New(newSetLayout(groupCount), message.Outbox{
		Self: message.Address{Node: self, Port: message.GatewayPort}, Sender: senderFunc(func(m message.Message) { f.sent = append(f.sent, m) }),
	}, rand.New(rand.NewPCG(1, 1)))
	f.groups[0].relay.until, f.round.latency = time.Hour, 2*minCongestedLatency
	return f
}

var relayTestTime = time.Unix(1000, 0)

func (f *relayFixture) submitCheckout(group layout.GroupID) {
	submission := &Submission{Calls: []Call{{Group: group, Request: []byte{byte(schema.Checkout), 63: 0}}}, Timeout: DefaultTimeout, OnDone: func() {}}
	f.Receive(relayTestTime, message.Message{Event: []*Submission{submission}})
}

// takeRound requires that only a round sends anything, and returns its messages.
func (f *relayFixture) takeRound(t *testing.T, expectedTypes ...message.Type) (sent []message.Message) {
	t.Helper()
	if f.Flush(relayTestTime); len(f.sent) > 0 {
		t.Fatalf("%d messages left before the round, expected none", len(f.sent))
	}
	f.StartRound(relayTestTime)
	sent, f.sent = f.sent, nil
	if !slices.EqualFunc(sent, expectedTypes, func(m message.Message, expected message.Type) bool { return m.Payload[0] == byte(expected) }) {
		t.Fatalf("the round sent %v, expected the types %v", sent, expectedTypes)
	}
	return sent
}

func TestGroupsOfSetShareRelayThatLeadsNone(t *testing.T) {
	for groupCount, expected := range map[int][]layout.NodeID{1: {1, 2, 3, 4}, 2: {2, 3, 4}} {
		var relays []layout.NodeID
		for self := layout.NodeID(layout.ReplicaCount); self < 20; self++ {
			f := newRelayFixture(self, groupCount)
			for group := range layout.GroupID(groupCount) {
				f.submitCheckout(group)
			}
			relays = append(relays, f.takeRound(t, message.Requests)[0].To.Node)
		}
		if slices.Sort(relays); !slices.Equal(slices.Compact(relays), expected) {
			t.Errorf("with %d groups the relays are %v, expected %v", groupCount, relays, expected)
		}
	}
}

func TestSetWithManyLeadersKeepsFourRelays(t *testing.T) {
	f := newRelayFixture(layout.ReplicaCount, 4)
	var relays []layout.NodeID
	for f.groups[0].relay.failureCount = range layout.ReplicaCount - 1 {
		f.submitCheckout(0)
		relays = append(relays, f.takeRound(t, message.Requests)[0].To.Node)
	}
	if slices.Sort(relays); !slices.Equal(relays, []layout.NodeID{1, 2, 3, 4}) {
		t.Errorf("successive failures select the relays %v, expected each follower", relays)
	}
}

func TestMessagesOfSlowRelayedCallsLeaveOnlyInRounds(t *testing.T) {
	origin := newRelayFixture(layout.ReplicaCount, 1)
	origin.submitCheckout(0)
	request := origin.takeRound(t, message.Requests)[0]
	if interval := origin.GetRoundDeadline().Sub(relayTestTime); interval <= maxRoundInterval {
		t.Errorf("the round lasts %v, expected more than %v", interval, maxRoundInterval)
	}
	relay := newRelayFixture(request.To.Node, 1)
	relay.Receive(relayTestTime, request)
	forwarded := relay.takeRound(t, message.Requests)[0]

	leader := message.Outbox{Self: forwarded.To, Sender: senderFunc(func(m message.Message) { relay.Receive(relayTestTime, m) })}
	queries, responder := rpc.NewWaitSender(leader), rpc.NewResponder(leader)
	_, reader := forwarded.Open()
	for received := range rpc.ReadRequests(forwarded.From.Node, &reader) {
		queries.SendQuery(received.Caller, leader.Self, []byte("token"))
		responder.RespondCode(received.Caller, schema.OK)
	}
	queries.Flush()
	origin.Receive(relayTestTime, relay.takeRound(t, message.WaitQueries)[0])
	relay.Receive(relayTestTime, origin.takeRound(t, message.WaitReplies)[0])
	reply := relay.takeRound(t, message.WaitReplies)[0]
	_, reader = reply.Open()
	replyCount := 0
	for token, isWaiting := range rpc.ReadWaitReplies(&reader) {
		if replyCount++; reply.To != leader.Self || string(token) != "token" || !isWaiting {
			t.Errorf("%v got the token %q with isWaiting %t, expected %v, its token and true", reply.To, token, isWaiting, leader.Self)
		}
	}
	if replyCount != 1 {
		t.Errorf("the relay forwarded %d replies, expected 1", replyCount)
	}
	responder.Flush(relayTestTime)
	response := relay.takeRound(t, message.Responses)[0]
	origin.groups[0].relay.until = time.Millisecond
	if origin.Receive(relayTestTime, response); origin.groups[0].relay.until != relayDuration {
		t.Errorf("the route ends at %v, expected a renewal until %v", origin.groups[0].relay.until, relayDuration)
	}

	relay.round.latency = 0
	origin.submitCheckout(0)
	relay.Receive(relayTestTime, origin.takeRound(t, message.Requests)[0])
	_, reader = relay.takeRound(t, message.Requests)[0].Open()
	for received := range rpc.ReadRequests(forwarded.From.Node, &reader) {
		responder.RespondCode(received.Caller, schema.OK)
	}
	responder.Flush(relayTestTime)
	if relay.Flush(relayTestTime); len(relay.sent) != 1 {
		t.Errorf("at a low latency the relay sent %d messages before its round, expected the response", len(relay.sent))
	}
}
