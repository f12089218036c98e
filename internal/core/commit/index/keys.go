package index

import (
	"encoding/binary"

	"heathmoor.example/checkoutdb/internal/model/layout"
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

// AppendCoordinatorPrefix appends the start of a participant's keys in state.AttemptScope. Each coordinator's keys ascend.
func AppendCoordinatorPrefix(buffer []byte, coordinator layout.GroupID) []byte {
	return binary.BigEndian.AppendUint16(buffer, uint16(coordinator))
}

// AppendItemKey appends a participant's key of an item in state.AttemptScope.
func AppendItemKey(buffer []byte, coordinator layout.GroupID, location state.Location, isRestored bool) []byte {
	buffer = location.Origin.Attempt.AppendKey(AppendCoordinatorPrefix(buffer, coordinator))
	if isRestored {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(location.Origin.Slot))
	}
	return append(buffer, location.KeySuffix...)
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
