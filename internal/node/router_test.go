package node

import (
	"testing"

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
