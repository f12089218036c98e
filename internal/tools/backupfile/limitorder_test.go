package backupfile

import (
	"slices"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/testing/knownissue"
)

var testCustomer = []byte("ann")

func newRecord(sequence uint64, createdAt int64, request schema.Request) schema.Record {
	request.Owner, request.Key = testCustomer, []byte{byte(sequence)}
	return schema.Record{Attempt: schema.AttemptID{Term: 1, Sequence: sequence}, CreatedAt: createdAt, Request: request.Append(nil)}
}

func newCheckout(sequence uint64, createdAt int64, sku string) schema.Record {
	return newRecord(sequence, createdAt, schema.Request{Operation: schema.Checkout, Cart: schema.Cart{Lines: []schema.Line{{SKU: []byte(sku), Quantity: 1}}}})
}

func newRefund(sequence uint64, createdAt int64, orderSequence uint64) schema.Record {
	order := schema.NewOrderID(testCustomer, schema.AttemptID{Term: 1, Sequence: orderSequence})
	return newRecord(sequence, createdAt, schema.Request{Operation: schema.Refund, Order: order})
}

// listLegacyFeed returns the sequences in the feed of a point with records, in which the SKU "tent" has limit.
func listLegacyFeed(t *testing.T, version int, limit int64, records ...schema.Record) (sequences []uint64) {
	d := createDirectory(t)
	var items [][]byte
	for _, record := range records {
		items = append(items, record.Append(nil))
	}
	m := &Manifest{Version: version, Parts: []*Part{
		writePart(t, d, layout.Order, schema.RecordSection, items...),
		writePart(t, d, layout.Inventory, schema.RowSection, (&schema.Row{Name: []byte("tent"), PurchaseLimit: limit}).Append(nil)),
	}}
	requireNoError(t, d.visitLegacyFeed(m, m.Parts[0], func(item []byte) error {
		entry, err := schema.DecodeFeedEntry(item)
		sequences = append(sequences, entry.GetAttempt().Sequence)
		return err
	}))
	return sequences
}

func TestVersion1MovesOnlyRefundsThatAnOrderNeeded(t *testing.T) {
	const late = maxOvertakingMilliseconds + 1
	first, second, third := newCheckout(1, 0, "tent"), newCheckout(2, 0, "tent"), newCheckout(3, 0, "tent")
	for name, test := range map[string]struct {
		version  int
		limit    int64
		records  []schema.Record
		expected []uint64
	}{
		"needed":             {1, 1, []schema.Record{first, second, newRefund(3, 0, 1)}, []uint64{1, 3, 2}},
		"within the limit":   {1, 2, []schema.Record{first, second, newRefund(3, 0, 1)}, []uint64{1, 2, 3}},
		"not concurrent":     {1, 1, []schema.Record{first, second, newRefund(3, late, 1)}, []uint64{1, 2, 3}},
		"of the same order":  {1, 1, []schema.Record{first, second, newRefund(3, 0, 2)}, []uint64{1, 2, 3}},
		"of another SKU":     {1, 0, []schema.Record{newCheckout(1, 0, "rope"), second, newRefund(3, 0, 1)}, []uint64{1, 2, 3}},
		"insufficient":       {1, 0, []schema.Record{first, second, newRefund(3, 0, 1)}, []uint64{1, 2, 3}},
		"the first suffices": {1, 2, []schema.Record{first, second, third, newRefund(4, 0, 2), newRefund(5, 0, 1)}, []uint64{1, 2, 4, 3, 5}},
		"version 2":          {2, 1, []schema.Record{first, second, newRefund(3, 0, 1)}, []uint64{1, 2, 3}},
	} {
		if actual := listLegacyFeed(t, test.version, test.limit, test.records...); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the feed has the sequences %v, expected %v", name, actual, test.expected)
		}
	}
}

// Version 1 sorts the records by attempt, so the feeds [1 2 3] and [1 3 2] give the same files. No reader can restore both.
func TestVersion1ReordersConcurrentEventsAsExpected(t *testing.T) {
	original := []uint64{1, 3, 2}
	actual := listLegacyFeed(t, 1, schema.NoPurchaseLimit, newCheckout(1, 0, "tent"), newCheckout(2, 0, "tent"), newRefund(3, 0, 1))
	if !slices.Equal(actual, []uint64{1, 2, 3}) {
		t.Fatalf("the feed has the sequences %v, expected the order of the attempts", actual)
	}
	knownissue.ExpectFailure(t, knownissue.Deterministic, !slices.Equal(actual, original), "the feed has the sequences %v, but the original had %v", actual, original)
}
