package node

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestOnlyHintsOfPeersReachEveryGateway(t *testing.T) {
	r, err := newRouter(0, nil, 8)
	if err != nil {
		t.Fatal(err)
	}
	for _, messageType := range []message.Type{message.LeaderHint, message.Responses} {
		r.deliverMessage(message.Message{To: message.Address{Port: message.GatewayPort}, Payload: []byte{byte(messageType)}})
	}
	for index, expectedCount := range []int{2, 1, 1, 1} {
		if count := len(r.getGatewayDriver(index).mailbox); count != expectedCount {
			t.Errorf("gateway %d has %d messages, expected %d", index, count, expectedCount)
		}
	}
	if err := r.scheduler.Stop(); err != nil {
		t.Error(err)
	}
}

func TestLoopsOfOrderGroupsPrecedeThoseOfEarlierInventoryGroups(t *testing.T) {
	groups := []*layout.Group{{ID: 1, Kind: layout.Inventory}, {ID: 5, Kind: layout.Order}, {ID: 6, Kind: layout.Order}}
	expected := []message.Port{message.GetGroupPort(5), message.GetGroupPort(6), message.GetGroupPort(1)}
	if actual := listGroupPorts(groups); !slices.Equal(actual, expected) {
		t.Errorf("the ports are %v, expected %v", actual, expected)
	}
}
