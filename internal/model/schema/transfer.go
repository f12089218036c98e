package schema

import "heathmoor.example/checkoutdb/internal/base/codec"

// Transfer is a participant's copy of the Record of a committed deposit, withdrawal, adjustment or refund. It shows that
// a row has that write, and it outlives a loss of the order group. There is one for each row that the write changed.
type Transfer struct {
	// RowName is the customer ID or the SKU.
	RowName []byte
	Record  Record
}

// Append appends the encoding of t.
func (t *Transfer) Append(buffer []byte) []byte {
	return t.Record.Append(codec.AppendBytes(buffer, t.RowName))
}

// DecodeTransfer decodes the output of Transfer.Append.
func DecodeTransfer(data []byte) (transfer Transfer, err error) {
	reader := codec.NewReader(data)
	transfer.RowName = reader.ReadBytes()
	transfer.Record, err = DecodeRecord(reader.PeekRest())
	return transfer, err
}

// IsTransfer reports whether participants store the Record of the operation's commit.
func (o Operation) IsTransfer() bool { return o >= Deposit && o <= Refund }
