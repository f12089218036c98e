package sim

import (
	"bytes"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// LostRow is a damaged block with one row.
type LostRow struct {
	Table state.Table
	Key   []byte
}

// lossyReader abandons a read at its LostRow, as the real store does. It implements state.DamageSkipper.
type lossyReader struct {
	state.Reader
	lost LostRow
}

func (r lossyReader) abandonIfLost(table state.Table, key []byte) {
	if table == r.lost.Table && bytes.HasPrefix(key, r.lost.Key) {
		panic(r.lost)
	}
}

func (r lossyReader) Get(table state.Table, key []byte) ([]byte, bool) {
	r.abandonIfLost(table, key)
	return r.Reader.Get(table, key)
}

func (r lossyReader) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	r.Reader.Scan(table, start, func(key, value []byte) bool {
		r.abandonIfLost(table, key)
		return visit(key, value)
	})
}

func (r lossyReader) ScanIntact(table state.Table, start []byte, visit func(key, value []byte) bool) (isComplete bool) {
	isComplete = true
	r.Reader.Scan(table, start, func(key, value []byte) bool {
		if r.ReadIfIntact(func() { r.abandonIfLost(table, key) }) {
			return visit(key, value)
		}
		isComplete = false
		return true
	})
	return isComplete
}

func (lossyReader) ReadIfIntact(read func()) (isComplete bool) {
	defer func() {
		value := recover()
		if _, isLost := value.(LostRow); value != nil && !isLost {
			panic(value)
		}
	}()
	read()
	return true
}
