package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

// handleEvents returns the output for events.
func handleEvents(t *testing.T, events ...client.Event) (output string, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	original, payments := os.Stdout, ledger(t.TempDir())
	os.Stdout = writer
	for i := 0; i < len(events) && err == nil; i++ {
		err = handleEvent(events[i], payments)
	}
	os.Stdout = original
	_ = writer.Close()
	content, _ := io.ReadAll(reader)
	return string(content), err
}

func newEvent(eventType, eventID, orderID string, refund *client.Refund) client.Event {
	order := client.Order{OrderID: orderID, Total: 300}
	order.Payment = client.Payment{Authorization: "card/1", Amount: 300}
	return client.Event{EventID: eventID, Type: eventType, OrderID: orderID, Order: order, Refund: refund}
}

func TestOrderThatRepeatsLostOneMovesNoMoreMoney(t *testing.T) {
	lost := newEvent(client.EventOrderCommitted, "first", "lost", nil)
	output, err := handleEvents(t, lost, lost, newEvent(client.EventOrderPartiallyRefunded, "part", "lost", &client.Refund{Amount: 100}),
		newEvent(client.EventOrderCommitted, "second", "repeated", nil), newEvent(client.EventOrderRefunded, "all", "repeated", &client.Refund{Amount: 300}))
	for text, expectedCount := range map[string]int{"capture 300 on card/1 for order lost (key first)": 2, "capture ": 2, "review order repeated": 1, "refund 200 ": 1} {
		if count := strings.Count(output, text); count != expectedCount || err != nil {
			t.Errorf("the output has %q %d times with the error %v, expected %d:\n%s", text, count, err, expectedCount, output)
		}
	}
}

func TestUnknownTypeStopsConsumer(t *testing.T) {
	if output, err := handleEvents(t, newEvent("order.later", "event", "order", nil)); output != "" || !strings.Contains(fmt.Sprint(err), "unknown type") {
		t.Errorf("got the output %q and the error %v, expected only an error", output, err)
	}
}
