package backup

import (
	"context"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// Records are exported in the order of their attempts, and a restore makes their events in the order of the backup. Earlier
// releases could log a customer's commits in another order, which a full copy therefore takes from the feed.

// feedWindowSize is the number of events for which a customer is remembered. A group logs far fewer while one attempt runs.
const feedWindowSize = 1 << 18

type eventKey struct {
	customerHash uint64
	attempt      schema.AttemptID
}

// lateEvent follows an event of its customer that has a later attempt.
type lateEvent struct {
	// record is set while it waits for its predecessor, which is the customer's previous event.
	record               []byte
	isPredecessorWritten bool
}

// feedOrder has each lateEvent of one group, by its own key and by that of its predecessor.
type feedOrder struct{ byKey, byPredecessor map[eventKey]*lateEvent }

func (b *backupRun) readFeedOrder(ctx context.Context, records *part, end schema.AttemptID) (feedOrder, error) {
	type history struct{ last, highest schema.AttemptID }
	order := feedOrder{map[eventKey]*lateEvent{}, map[eventKey]*lateEvent{}}
	current, previous, eventCount := map[uint64]history{}, map[uint64]history{}, 0
	events := &part{partKey: partKey{Group: records.Group, Section: schema.EventSection}}
	return order, b.exportPages(ctx, events, schema.Maintenance{To: end}, func(items [][]byte) error {
		for _, item := range items {
			source, err := schema.DecodeEventSource(item)
			if err != nil {
				return err
			}
			hash := xxh3.Hash(source.Customer)
			h, isFound := current[hash]
			if !isFound {
				h = previous[hash]
			}
			if source.Attempt.Compare(h.highest) < 0 {
				late := new(lateEvent)
				order.byKey[eventKey{hash, source.Attempt}], order.byPredecessor[eventKey{hash, h.last}] = late, late
			} else {
				h.highest = source.Attempt
			}
			current[hash] = history{source.Attempt, h.highest}
			if eventCount++; eventCount%feedWindowSize == 0 {
				clear(previous)
				current, previous = previous, current
			}
		}
		return nil
	})
}

// addRecord passes write the record, unless that must wait, and then the records that have waited for it.
func (o feedOrder) addRecord(encoded []byte, write func([]byte) error) error {
	if len(o.byKey) == 0 {
		return write(encoded)
	}
	for encoded != nil {
		record, err := schema.DecodeRecord(encoded)
		if err != nil {
			return err
		}
		_, customer, _ := schema.PeekKey(record.Request)
		key := eventKey{xxh3.Hash(customer), record.Attempt}
		if late := o.byKey[key]; late != nil && !late.isPredecessorWritten {
			late.record = encoded
			return nil
		}
		delete(o.byKey, key)
		if err := write(encoded); err != nil {
			return err
		}
		encoded = nil
		if successor := o.byPredecessor[key]; successor != nil {
			encoded, successor.isPredecessorWritten = successor.record, true
		}
	}
	return nil
}
