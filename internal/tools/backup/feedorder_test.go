package backup

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// pageTransport answers every request with an encoded schema.Page.
type pageTransport []byte

func (page pageTransport) RoundTrip(*http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	_, err := recorder.Write(page)
	return recorder.Result(), err
}

// listBackupSequences returns the order in a backup of a customer's attempts 1 and 2, whose events are reversed and distance apart.
func listBackupSequences(t *testing.T, precedingEventCount, distance int) (sequences []uint64) {
	customer := []byte("alice")
	otherEvent := schema.EventSource{Customer: []byte("other")}.Append(nil)
	page := schema.Page{Items: slices.Repeat([][]byte{otherEvent}, precedingEventCount+distance+1)}
	page.Items[precedingEventCount] = schema.EventSource{Attempt: schema.AttemptID{Sequence: 2}, Customer: customer}.Append(nil)
	page.Items[precedingEventCount+distance] = schema.EventSource{Attempt: schema.AttemptID{Sequence: 1}, Customer: customer}.Append(nil)

	access := operator.AdminAccess{Config: &config.Config{Nodes: []config.Node{{APIAddress: "localhost:0"}}}}
	transport := new(http.Transport)
	transport.RegisterProtocol("http", pageTransport(page.Encode()))
	run := backupRun{Cluster: &Cluster{
		config: access.Config, client: access.NewClient(transport, time.Minute), failureCounts: make([]atomic.Uint32, 1),
		layout: layout.New([]layout.Group{{Kind: layout.Order, EndSlot: layout.SlotCount}}, 0),
	}}
	order, err := run.readFeedOrder(t.Context(), new(part), schema.AttemptID{Term: 1})
	if err != nil {
		t.Fatal(err)
	}
	request := schema.Request{Operation: schema.Checkout, Owner: customer, Key: []byte("key")}
	for _, sequence := range []uint64{1, 2} {
		record := schema.Record{Attempt: schema.AttemptID{Sequence: sequence}, Request: request.Append(nil)}
		if err := order.addRecord(record.Append(nil), func(encoded []byte) error {
			written, err := schema.DecodeRecord(encoded)
			sequences = append(sequences, written.Attempt.Sequence)
			return err
		}); err != nil {
			t.Fatal(err)
		}
	}
	return sequences
}

func TestBackupKeepsOrderOfEventsWithinWindow(t *testing.T) {
	for _, precedingEventCount := range []int{0, feedWindowSize - 1} {
		if sequences := listBackupSequences(t, precedingEventCount, feedWindowSize); !slices.Equal(sequences, []uint64{2, 1}) {
			t.Errorf("after %d events the backup has the sequences %v, expected those of the feed, [2 1]", precedingEventCount, sequences)
		}
	}
}

func TestBackupReordersEventsBeyondWindowAsExpected(t *testing.T) {
	switch sequences := listBackupSequences(t, feedWindowSize-1, feedWindowSize+1); {
	case slices.Equal(sequences, []uint64{1, 2}):
		t.Logf("expected failure: the backup has the sequences %v, but the feed has [2 1]", sequences)
	case slices.Equal(sequences, []uint64{2, 1}):
		t.Log("the bug did not show; remove the test if it is fixed")
	default:
		t.Errorf("the backup has the sequences %v, expected both records once", sequences)
	}
}
