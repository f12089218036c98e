package wal

import (
	"bytes"
	"math"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
	"heathmoor.example/checkoutdb/internal/storage/watermark"
)

var customerData = bytes.Repeat([]byte("customer"), 4096)

// appendCustomerData leaves the groups 1 and 2 with segments in use and with spares.
func appendCustomerData(t *testing.T, options Options) {
	options.Groups = []layout.GroupID{1, 2}
	log, logs, err := Open(options)
	requireNoError(t, err)
	lastIndex := logs[1].BaseIndex + uint64(len(logs[1].Entries))
	for index := lastIndex + 1; index <= lastIndex+10; index++ {
		requireNoError(t, log.Append([]raftlog.Record{{Group: 1, State: verifiedState, Entries: []raftlog.Entry{{Index: index, Term: 1, Data: customerData}}}}))
	}
	log.Release(1, lastIndex+5)
	requireNoError(t, log.Close())
}

func readAllFiles(t *testing.T, files FileSystem) (content []byte) {
	names, err := files.ListFiles()
	requireNoError(t, err)
	for _, name := range names {
		data, err := files.ReadFile(name, math.MaxInt)
		requireNoError(t, err)
		content = append(content, data...)
	}
	return content
}

func TestErasedLogHasNoRecordsAndServesNewGroup(t *testing.T) {
	for _, isReboot := range []bool{false, true} {
		options := Options{Files: NewMemoryFileSystem(), Marks: watermark.NewMemoryStore(), SegmentSize: 64 << 10}
		if appendCustomerData(t, options); isReboot {
			options.Marks = watermark.NewMemoryStore()
		}
		options.DeletedGroups = []layout.GroupID{1, 2}
		requireNoError(t, EraseDeletedGroups(options))
		erased := readAllFiles(t, options.Files)
		requireNoError(t, EraseDeletedGroups(options))
		if bytes.Contains(erased, []byte("customer")) || !bytes.Equal(erased, readAllFiles(t, options.Files)) {
			t.Errorf("isReboot %t: the %d bytes of the log have a record, or a second call has changed them", isReboot, len(erased))
		}
		options.Groups = []layout.GroupID{3}
		log, logs, err := Open(options)
		requireNoError(t, err)
		if log.GetDamage() != nil || logs[3].State.Damage != raftlog.Undamaged {
			t.Errorf("isReboot %t: the new group has %+v and the damage %v, expected none", isReboot, logs[3], log.GetDamage())
		}
		requireNoError(t, log.Close())
	}
}

func TestLogWithUnknownGroupOrBelowItsMarkIsNotErased(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		options := Options{Files: NewMemoryFileSystem(), Marks: watermark.NewMemoryStore(), SegmentSize: 64 << 10}
		appendCustomerData(t, options)
		if options.DeletedGroups = []layout.GroupID{2}; isRolledBack {
			appendCustomerData(t, Options{Files: NewMemoryFileSystem(), Marks: options.Marks})
			options.DeletedGroups = []layout.GroupID{1, 2}
		}
		expected := readAllFiles(t, options.Files)
		if requireNoError(t, EraseDeletedGroups(options)); !bytes.Equal(readAllFiles(t, options.Files), expected) {
			t.Errorf("isRolledBack %t: the files have changed", isRolledBack)
		}
	}
}
