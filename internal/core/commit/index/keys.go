package index

import (
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// The key of a record or a charge ends with its attempt, which is unique within its order group. A restore can merge
// groups, so a restored row's key ends with the whole schema.OrderID.

// AppendRowKey appends that end of a key.
func AppendRowKey(buffer, owner []byte, id schema.AttemptID, isRestored bool) []byte {
	if isRestored {
		return schema.NewOrderID(owner, id).AppendKey(buffer)
	}
	return id.AppendKey(buffer)
}

// GetRow returns a record or a charge, or nil, given the key that it has if it was restored.
func GetRow(reader state.Reader, table state.Table, restoredKey []byte) []byte {
	const slotSize = schema.OrderKeySize - schema.AttemptKeySize
	for _, key := range [...][]byte{restoredKey[:len(restoredKey)-slotSize], restoredKey} {
		if value, isFound := reader.Get(table, key); isFound {
			return value
		}
	}
	return nil
}
