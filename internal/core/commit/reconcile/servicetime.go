package reconcile

import "heathmoor.example/checkoutdb/internal/base/codec"

// ServiceTime has times of an order group, in Unix milliseconds, at which one history has served. It is zero before version.Second.
type ServiceTime struct {
	// First is equal in all histories that have parted since.
	First int64
	// Last is from after the history's last recovery, or 0.
	Last int64
}

// IsBefore reports whether the history of t has been given up for that of other. It is false for those of two bootstraps, of
// which the earlier one is the original cluster.
func (t ServiceTime) IsBefore(other ServiceTime) bool {
	return t.First == other.First && t.Last != 0 && t.Last < other.Last
}

// Append appends the encoding of t.
func (t ServiceTime) Append(buffer []byte) []byte {
	return codec.AppendInt(codec.AppendInt(buffer, t.First), t.Last)
}

// ReadServiceTime reads a value written by ServiceTime.Append.
func ReadServiceTime(reader *codec.Reader) ServiceTime {
	return ServiceTime{reader.ReadInt(), reader.ReadInt()}
}
