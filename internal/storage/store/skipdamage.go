package store

import (
	"bytes"
	"errors"

	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/sstable"
)

// ScanIntact implements state.DamageSkipper.
func (r abandoningReader) ScanIntact(table state.Table, start []byte, visit func(key, value []byte) bool) (isComplete bool) {
	r.intactStarts = map[*sstable.File][]byte{}
	defer func() { r.intactStarts = nil }()
	next := bytes.Clone(start)
	for {
		err := r.scan(table, next, func(key, value []byte) bool {
			next = append(append(next[:0], key...), 0)
			return visit(key, value)
		})
		var lost *sstable.LostKeysError
		if !errors.As(err, &lost) {
			abandonOnError(err)
			return len(r.intactStarts) == 0
		}
		r.intactStarts[lost.File] = append(bytes.Clone(lost.FindLastKey()), 0)
	}
}

// ReadIfIntact implements state.DamageSkipper.
func (abandoningReader) ReadIfIntact(read func()) (isComplete bool) {
	err := runUntilAbandoned(read)
	if !isLostKeys(err) {
		abandonOnError(err)
	}
	return err == nil
}

// ScanIntact implements state.DamageSkipper. Finding the end of the damage needs the disk.
func (r *inlineReader) ScanIntact(table state.Table, start []byte, visit func(key, value []byte) bool) (isComplete bool) {
	if !r.ReadIfIntact(func() { r.Scan(table, start, visit) }) {
		abandonOnError(sstable.ErrWouldBlock)
	}
	return true
}

// ReadIfIntact implements state.DamageSkipper.
func (*inlineReader) ReadIfIntact(read func()) (isComplete bool) {
	return abandoningReader{}.ReadIfIntact(read)
}

// scanReadable is scan without the keys that a damaged block may have, and passes each such damage to onDamage.
// It skips them in every file, because an older file can have an outdated value.
func (r *reader) scanReadable(table state.Table, start []byte, visit func(key, value []byte) bool, onDamage func(error)) error {
	for {
		r.rows.hasSkipped = false
		err := r.scan(table, start, visit)
		var lost *sstable.LostKeysError
		if !errors.As(err, &lost) {
			return err
		}
		onDamage(err)
		lastKey := lost.FindLastKey()
		if r.rows.hasSkipped && bytes.Compare(lastKey, r.rows.skippedKey) < 0 {
			lastKey = r.rows.skippedKey
		}
		start = getNextKey(bytes.Clone(lastKey))
	}
}

func isLostKeys(err error) bool {
	var lost *sstable.LostKeysError
	return errors.As(err, &lost)
}
