package store

import (
	"errors"

	"heathmoor.example/checkoutdb/internal/model/state"
)

var errRepairFailing = errors.New("the repair of the data keeps failing")

var _ state.FallibleReader = (*Store)(nil)

// TryGetRow implements state.FallibleReader.
func (s *Store) TryGetRow(key []byte, hint *state.RowHint) (value []byte, isFound, isLost bool) {
	if value, isFound = s.rows.Find(key, hint); isFound {
		return value, true, false
	}
	isLost = s.TryRead(func(state.Reader) { value, isFound = s.GetRow(key, hint) })
	return value, isFound, isLost
}

// TryRead implements state.FallibleReader.
func (s *Store) TryRead(read func(state.Reader)) (isLost bool) {
	s.isReadFallible = true
	err := runUntilAbandoned(func() { read(s) })
	s.isReadFallible = false
	return err != nil
}
