// Package format1 reads a store of format version 1, which is a Pebble database, for its migration.
package format1

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"heathmoor.example/checkoutdb/internal/model/state"
)

const (
	// Every key starts with its table's number. checkpointTable has the index and the term, then the metadata in chunks.
	checkpointTable      state.Table = 0
	checkpointHeaderSize int         = 16
)

// ErrDamaged is wrapped by the errors that concern the database's contents.
var ErrDamaged = errors.New("damaged store")

// comparer orders keys bytewise. An index key's prefix is its table and hash.
var comparer = func() *pebble.Comparer {
	c := *pebble.DefaultComparer
	c.Name = "checkoutdb.v1"
	c.ComparePointSuffixes, c.CompareRangeSuffixes = bytes.Compare, bytes.Compare
	c.Split = func(key []byte) int {
		if len(key) > 1+state.HashSize && key[0] >= byte(state.KeyIndex) && key[0] <= byte(state.RefundIndex) {
			return 1 + state.HashSize
		}
		return len(key)
	}
	return &c
}()

// environmentErrors say nothing about the contents.
var environmentErrors = []syscall.Errno{
	syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM,
	syscall.EACCES, syscall.EPERM, syscall.EROFS, syscall.EAGAIN, syscall.EINTR, syscall.EBUSY,
}

// classifyError compares text, because Pebble does not mark a missing file as corruption, and does not wrap every system error.
func classifyError(err error) error {
	if err == nil || slices.ContainsFunc(environmentErrors, func(errno syscall.Errno) bool { return strings.Contains(err.Error(), errno.Error()) }) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// FindDatabase returns the current database among the entries of a group's directory, or "".
func FindDatabase(names []string) (current string) {
	highest := 0
	for _, name := range names {
		suffix, isDatabase := strings.CutPrefix(name, "db-")
		if number, err := strconv.Atoi(suffix); isDatabase && err == nil && number > highest {
			current, highest = name, number
		}
	}
	return current
}

// Database is a state.Reader whose visit functions may call it again.
type Database struct {
	pebble *pebble.DB
	// checkError receives the result of each read. It must not return unless that is nil.
	checkError func(error)
	// rowCount includes overwritten rows.
	rowCount     uint64
	scannedCount atomic.Uint64
}

// Open changes none of the database's data.
func Open(fileSystem vfs.FS, path string, checkError func(error)) (*Database, error) {
	db, err := pebble.Open(path, &pebble.Options{
		FS: footerCheckingFileSystem{fileSystem}, ReadOnly: true, Comparer: comparer, Logger: silentLogger{}, DisableTableStats: true,
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}, // The read fails too.
	})
	if err != nil {
		return nil, classifyError(err)
	}
	d := &Database{pebble: db, checkError: checkError}
	levels, err := db.SSTables(pebble.WithProperties())
	if err == nil {
		err = checkManifest(fileSystem, path, slices.Concat(levels...))
	}
	if err != nil {
		d.Close()
		return nil, classifyError(err)
	}
	for _, table := range slices.Concat(levels...) {
		d.rowCount += table.Properties.NumEntries
	}
	return d, nil
}

// Close ignores errors, since nothing was written.
func (d *Database) Close() { _ = d.pebble.Close() }

// GetReadPercent estimates how much of the database has been scanned. Any goroutine may call it.
func (d *Database) GetReadPercent() int {
	return int(min(99, 100*d.scannedCount.Load()/max(d.rowCount, 1)))
}

// ReadCheckpoint returns the zero value for an empty database.
func (d *Database) ReadCheckpoint() state.Checkpoint {
	var encoded []byte
	d.Scan(checkpointTable, nil, func(_, value []byte) bool {
		encoded = append(encoded, value...)
		return true
	})
	if len(encoded) == 0 && d.rowCount == 0 {
		return state.Checkpoint{}
	}
	if len(encoded) < checkpointHeaderSize {
		d.checkError(fmt.Errorf("%w: the checkpoint has %d bytes, expected at least %d", ErrDamaged, len(encoded), checkpointHeaderSize))
	}
	return state.Checkpoint{Index: binary.BigEndian.Uint64(encoded), Term: binary.BigEndian.Uint64(encoded[8:]), Metadata: encoded[checkpointHeaderSize:]}
}

// Get implements state.Reader.
func (d *Database) Get(table state.Table, key []byte) (value []byte, isFound bool) {
	d.scanTable(table, key, func(foundKey, foundValue []byte) bool {
		if bytes.Equal(foundKey, key) {
			value, isFound = bytes.Clone(foundValue), true
		}
		return false
	})
	return value, isFound
}

// Scan implements state.Reader.
func (d *Database) Scan(table state.Table, start []byte, visit func(key, value []byte) bool) {
	d.scanTable(table, start, func(key, value []byte) bool {
		d.scannedCount.Add(1)
		return visit(key, value)
	})
}

// ScanHash implements state.Reader.
func (d *Database) ScanHash(table state.Table, start []byte, visit func(key []byte) bool) {
	hash := [state.HashSize]byte(start)
	d.scanTable(table, start, func(key, _ []byte) bool { return bytes.HasPrefix(key, hash[:]) && visit(key) })
}

func (d *Database) scanTable(table state.Table, start []byte, visit func(key, value []byte) bool) {
	iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: append([]byte{byte(table)}, start...), UpperBound: []byte{byte(table) + 1}})
	d.checkError(classifyError(err))
	defer func() { _ = iterator.Close() }() // It repeats the iterator's error.
	for isValid := iterator.First(); isValid && visit(iterator.Key()[1:], iterator.Value()); {
		isValid = iterator.Next()
	}
	d.checkError(classifyError(iterator.Error()))
}

// silentLogger drops Pebble's messages, whose errors the reads return.
type silentLogger struct{}

func (silentLogger) Infof(string, ...any)                   {}
func (silentLogger) Errorf(string, ...any)                  {}
func (silentLogger) Fatalf(format string, arguments ...any) { panic(fmt.Sprintf(format, arguments...)) }
