package coordinator

import "testing"

// A revived debit would decline the next transaction for the amount of the committed one.
func TestCommittedDebitStaysEndedWhenNextTransactionContends(t *testing.T) {
	l, row := &leader{}, &contendedRow{}
	debit := contendedDebit{&transaction{contendedRow: row, isDecided: true}, 5}
	l.freeTransaction(debit.transaction)
	l.allocateTransaction().contendedRow = row
	if !row.hasEnded(debit) {
		t.Error("the debit of a committed transaction waits again")
	}
}
