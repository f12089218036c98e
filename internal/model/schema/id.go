package schema

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// AttemptID identifies one two-phase commit within an order group: the coordinator's term and its counter.
type AttemptID struct{ Term, Sequence uint64 }

// A term's first sequence is random in [MinSequence, MaxFirstSequence). A cluster that was rolled back repeats its
// terms, and would otherwise repeat the IDs of the orders that it lost.
const (
	MinSequence      = 1 << 40
	MaxFirstSequence = 1<<48 - 1<<44
)

// IsFromFormat1 reports whether a version with format 1, whose sequences start at 1, made the attempt.
func (id AttemptID) IsFromFormat1() bool { return id.Sequence < MinSequence }

// AttemptKeySize is the size of an AttemptID in a storage key: a 32-bit term and a 48-bit sequence.
const AttemptKeySize = 10

// AppendKey appends an encoding that sorts as Compare does.
func (id AttemptID) AppendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(buffer, id.Term<<32|uint64(uint32(id.Sequence>>16))), uint16(id.Sequence))
}

// ParseAttemptKey decodes the last AttemptKeySize bytes of key.
func ParseAttemptKey(key []byte) AttemptID {
	key = key[len(key)-AttemptKeySize:]
	return AttemptID{Term: uint64(binary.BigEndian.Uint32(key)), Sequence: binary.BigEndian.Uint64(key[2:]) & (1<<48 - 1)}
}

// Compare orders attempts by start time.
func (id AttemptID) Compare(other AttemptID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Sequence, other.Sequence))
}

// Append appends the variable-length encoding.
func (id AttemptID) Append(buffer []byte) []byte {
	return codec.AppendUint(codec.AppendUint(buffer, id.Term), id.Sequence)
}

// ReadAttemptID reads a value written by AttemptID.Append.
func ReadAttemptID(reader *codec.Reader) AttemptID {
	return AttemptID{Term: reader.ReadUint(), Sequence: reader.ReadUint()}
}

// OrderID is the customer's slot and the attempt that committed the order.
type OrderID struct {
	Slot    layout.Slot
	Attempt AttemptID
}

// NewOrderID returns the ID of a customer's attempt.
func NewOrderID(customer []byte, attempt AttemptID) OrderID {
	return OrderID{Slot: layout.HashSlot(customer), Attempt: attempt}
}

// OrderKeySize is the size of an OrderID in a storage key.
const OrderKeySize = AttemptKeySize + 2

// AppendKey appends the attempt's key and the slot.
func (id OrderID) AppendKey(buffer []byte) []byte {
	return binary.BigEndian.AppendUint16(id.Attempt.AppendKey(buffer), uint16(id.Slot))
}

// AppendText appends the public order_id: 24 lowercase hexadecimal digits.
func (id OrderID) AppendText(buffer []byte) ([]byte, error) {
	var raw [OrderKeySize]byte
	return hex.AppendEncode(buffer, id.Attempt.AppendKey(binary.BigEndian.AppendUint16(raw[:0], uint16(id.Slot)))), nil
}

func (id OrderID) String() string {
	text, _ := id.AppendText(nil) // AppendText never fails.
	return string(text)
}

// ParseOrderID decodes a public order_id. It returns false for text that AppendText cannot have produced.
func ParseOrderID(text []byte) (OrderID, bool) {
	var raw [OrderKeySize]byte
	if len(text) != 2*OrderKeySize {
		return OrderID{}, false
	}
	if _, err := hex.Decode(raw[:], text); err != nil {
		return OrderID{}, false
	}
	id := OrderID{Slot: layout.Slot(binary.BigEndian.Uint16(raw[:])), Attempt: ParseAttemptKey(raw[:])}
	return id, id.Slot < layout.SlotCount && !slices.ContainsFunc(text, func(digit byte) bool { return 'A' <= digit && digit <= 'F' })
}

func (id OrderID) append(buffer []byte) []byte {
	return id.Attempt.Append(codec.AppendUint(buffer, uint64(id.Slot)))
}

func readOrderID(reader *codec.Reader) OrderID {
	return OrderID{Slot: layout.Slot(reader.ReadUint() % layout.SlotCount), Attempt: ReadAttemptID(reader)}
}
