package coordinator

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestManyUnwitnessedCancellationsDelayNoEarlierRecord(t *testing.T) {
	const term, firstSequence, cancellationCount = 7, 2 * schema.MinSequence, 100_000
	request := schema.Request{Operation: schema.Cancel}
	encodeRecord := func(term, sequence uint64) []byte {
		record := schema.Record{Attempt: schema.AttemptID{Term: term, Sequence: sequence}, Code: schema.Cancelled, Request: request.Append(nil)}
		return record.Append(nil)
	}
	var c Coordinator
	for offset := range uint64(cancellationCount) {
		c.addUnsharedWrite(encodeRecord(term, firstSequence+offset))
		c.gate.FinishEntry(offset + 1)
	}
	for offset := range uint64(cancellationCount) {
		if index := c.findUnwitnessedIndex(encodeRecord(term, firstSequence+offset)); index <= offset {
			t.Fatalf("the cancellation of entry %d waits for the index %d", offset+1, index)
		}
	}
	for _, id := range []schema.AttemptID{{Term: term, Sequence: firstSequence - 1}, {Term: term - 1, Sequence: schema.MaxFirstSequence}} {
		if index := c.findUnwitnessedIndex(encodeRecord(id.Term, id.Sequence)); index != 0 {
			t.Errorf("the record of attempt %v waits for the index %d, expected 0", id, index)
		}
	}
}
