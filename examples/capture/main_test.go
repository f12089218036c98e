package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

// handleEvents returns the output of a run that gets events as one page.
func handleEvents(t *testing.T, directory string, events ...client.Event) (output string, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	payments, err := openLedger(directory)
	if err != nil {
		t.Fatal(err)
	}
	defer payments.captureLog.Close()
	original := os.Stdout
	os.Stdout = writer
	err = handlePage(events, payments)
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
	output, err := handleEvents(t, t.TempDir(), lost, lost, newEvent(client.EventOrderPartiallyRefunded, "part", "lost", &client.Refund{Amount: 100}),
		newEvent(client.EventOrderCommitted, "second", "repeated", nil), newEvent(client.EventOrderRefunded, "all", "repeated", &client.Refund{Amount: 300}))
	for text, expectedCount := range map[string]int{"capture 300 on card/1 for order lost (key first)": 3, "capture ": 3, "review order repeated": 1, "refund 200 ": 1} {
		if count := strings.Count(output, text); count != expectedCount || err != nil {
			t.Errorf("the output has %q %d times with the error %v, expected %d:\n%s", text, count, err, expectedCount, output)
		}
	}
}

func TestCapturesShareOneFileThatOutlastsTornWrite(t *testing.T) {
	directory := t.TempDir()
	newPage := func(orderPrefix string, count int) (events []client.Event) {
		for i := range count {
			events = append(events, newEvent(client.EventOrderCommitted, "event", fmt.Sprint(orderPrefix, i), nil))
			events[i].Order.Payment.Authorization = fmt.Sprint("card/", i)
		}
		return events
	}
	for run, expected := range []struct{ captureCount, reviewCount int }{{10, 0}, {20, 9}, {30, 19}} {
		output, err := handleEvents(t, directory, newPage(fmt.Sprint("run-", run, "-"), 10*(run+1))...)
		if err != nil || strings.Count(output, "capture ") != expected.captureCount || strings.Count(output, "review ") != expected.reviewCount {
			t.Fatalf("run %d has the error %v and this output, expected %+v:\n%s", run, err, expected, output)
		}
		paths, _ := filepath.Glob(filepath.Join(directory, "*"))
		content, err := os.ReadFile(paths[0])
		if err := errors.Join(err, os.Truncate(paths[0], int64(len(content)-5))); err != nil || len(paths) != 1 {
			t.Fatalf("the ledger has the files %q, expected one; error: %v", paths, err)
		}
	}
}

func TestRepeatedOrderSendsCaptureThatWasOnlyReserved(t *testing.T) {
	directory := t.TempDir()
	// The consumer stops before the page's second event.
	if output, err := handleEvents(t, directory, client.Event{Type: "order.later"}, newEvent(client.EventOrderCommitted, "first", "lost", nil)); output != "" || err == nil {
		t.Fatalf("got the output %q and the error %v, expected only an error", output, err)
	}
	output, err := handleEvents(t, directory, newEvent(client.EventOrderCommitted, "second", "repeated", nil))
	if !strings.HasPrefix(output, "capture 300 on card/1 for order lost (key first)\nreview ") || err != nil {
		t.Errorf("got the output %q and the error %v, expected the capture with the first key", output, err)
	}
}

func TestRepeatedRefundKeepsItsAmount(t *testing.T) {
	directory := t.TempDir()
	for run := range 2 {
		output, err := handleEvents(t, directory, newEvent(client.EventOrderPartiallyRefunded, "part", "order", &client.Refund{Amount: 200}))
		if !strings.HasPrefix(output, "refund 200 ") || err != nil {
			t.Errorf("run %d has the output %q and the error %v, expected a refund of 200", run, output, err)
		}
	}
}

// The ledger lacks the key of a capture that precedes it, and another key would charge the card again.
func TestRepeatedOrderSendsNoCaptureWithKeyOfRefund(t *testing.T) {
	output, err := handleEvents(t, t.TempDir(), newEvent(client.EventOrderPartiallyRefunded, "part", "lost", &client.Refund{Amount: 100}),
		newEvent(client.EventOrderCommitted, "second", "repeated", nil))
	if strings.Contains(output, "capture ") || !strings.Contains(output, "review order repeated") || err != nil {
		t.Errorf("got the output %q and the error %v, expected a review without a capture", output, err)
	}
}

func TestLimitedRefundSendsRefundThatWasOnlyReserved(t *testing.T) {
	directory := t.TempDir()
	payments, err := openLedger(directory)
	if err != nil {
		t.Fatal(err)
	}
	lost := newEvent(client.EventOrderPartiallyRefunded, "lost", "order", &client.Refund{Amount: 100})
	_, err = payments.reserveRefund(lost, capture{OrderID: "order", Amount: 300})
	if err := errors.Join(err, payments.captureLog.Close()); err != nil {
		t.Fatal(err)
	}
	output, err := handleEvents(t, directory, newEvent(client.EventOrderRefunded, "all", "order", &client.Refund{Amount: 300}))
	if !strings.HasPrefix(output, "refund 200 on card/1 for order order (key all)\nrefund 100 on card/1 for order order (key lost)\n") || err != nil {
		t.Errorf("got the output %q and the error %v, expected both refunds under their own keys", output, err)
	}
}

func TestNewCursorFileKeepsCapturesAndRefundsOfFormerOne(t *testing.T) {
	parent := t.TempDir()
	_, err := handleEvents(t, filepath.Join(parent, "former"+ledgerSuffix), newEvent(client.EventOrderCommitted, "first", "lost", nil),
		newEvent(client.EventOrderPartiallyRefunded, "part", "lost", &client.Refund{Amount: 100}))
	output, laterErr := handleEvents(t, filepath.Join(parent, "new"+ledgerSuffix), newEvent(client.EventOrderCommitted, "second", "repeated", nil),
		newEvent(client.EventOrderRefunded, "all", "repeated", &client.Refund{Amount: 300}))
	if err := errors.Join(err, laterErr); err != nil || strings.Contains(output, "(key second)") || strings.Contains(output, "(key part)") || !strings.Contains(output, "refund 200 ") ||
		!strings.Contains(output, "has received the 100 that another") {
		t.Errorf("got the output %q and the error %v, expected no second capture only a refund of 200, and a review of the rest", output, err)
	}
}

func TestUnknownTypeStopsConsumer(t *testing.T) {
	if output, err := handleEvents(t, t.TempDir(), newEvent("order.later", "event", "order", nil)); output != "" || !strings.Contains(fmt.Sprint(err), "unknown type") {
		t.Errorf("got the output %q and the error %v, expected only an error", output, err)
	}
}
