package wal

import (
	"errors"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

func newIndexedRecords(index uint64) []raftlog.Record {
	return []raftlog.Record{{Entries: []raftlog.Entry{{Index: index, Term: 1, Data: []byte("data")}}}}
}

// appendAndWait also reports whether the kernel made the write asynchronously.
func appendAndWait(log *AsyncLog, index uint64) (isAsynchronous bool, err error) {
	for {
		err = log.Append(newIndexedRecords(index))
		if !errors.Is(err, raftlog.ErrInProgress) {
			return isAsynchronous, err
		}
		isAsynchronous = log.writer.isWriting()
		time.Sleep(time.Millisecond)
	}
}

func TestAsyncLogReportsFailedWriteOnlyToItsCaller(t *testing.T) {
	t.Run("default", func(t *testing.T) { testFailedWrite(t, false) })
	t.Run("AIO", func(t *testing.T) { testFailedWrite(t, true) })
}

// openAsyncLog appends until a write is asynchronous, and returns the last index.
func openAsyncLog(t *testing.T, options Options, usesAIO bool) (*AsyncLog, uint64) {
	blockingLog, _, err := Open(options)
	requireNoError(t, err)
	if _, isDirect := blockingLog.file.(*writeThroughFile); !isDirect {
		t.Skip("the temporary directory has no direct I/O")
	}
	eventDescriptor, err := unix.Eventfd(0, unix.EFD_CLOEXEC)
	requireNoError(t, err)
	t.Cleanup(func() { _ = unix.Close(eventDescriptor) })
	log, err := NewAsyncLog(blockingLog, eventDescriptor, func() {})
	requireNoError(t, err)
	if usesAIO {
		requireNoError(t, log.writer.close())
		log.writer, err = newAIOWriter(eventDescriptor)
		requireNoError(t, err)
	}
	const maxIndex = 100
	index := uint64(0)
	for isAsynchronous := false; !isAsynchronous; {
		index++
		isAsynchronous, err = appendAndWait(log, index)
		if err != nil || index == maxIndex {
			t.Fatalf("append %d returned %v, expected an asynchronous write", index, err)
		}
	}
	return log, index
}

func testFailedWrite(t *testing.T, usesAIO bool) {
	options := Options{Files: NewOSFileSystem(t.TempDir()), Groups: []layout.GroupID{0}}
	log, index := openAsyncLog(t, options, usesAIO)
	file := log.log.file.(*writeThroughFile)
	readOnly, err := os.Open(file.Name())
	requireNoError(t, err)
	requireNoError(t, errors.Join(unix.Dup3(int(readOnly.Fd()), int(file.Fd()), unix.O_CLOEXEC), readOnly.Close()))
	if _, err := appendAndWait(log, index+1); !errors.Is(err, unix.EBADF) {
		t.Fatalf("an append to a read-only descriptor returned %v, expected EBADF", err)
	}
	_ = log.Append(newIndexedRecords(index + 1)) // This retry is still in progress at Close.
	requireNoError(t, log.Close())

	blockingLog, stored, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, blockingLog.Close())
	if count := len(stored[0].Entries); count != int(index) {
		t.Errorf("the log has %d entries, expected %d", count, index)
	}
}

// misalignedWriter shifts its writes, so that the kernel accepts them and then fails them.
type misalignedWriter struct{ kernelWriter }

func (w misalignedWriter) submitWrite(descriptor uintptr, data []byte, offset int) bool {
	return w.kernelWriter.submitWrite(descriptor, data, offset+1)
}

func TestErrnoOfAsynchronousWriteIsReportedAlthoughItsRetrySucceeds(t *testing.T) {
	for _, usesAIO := range []bool{false, true} {
		log, index := openAsyncLog(t, Options{Files: NewOSFileSystem(t.TempDir()), Groups: []layout.GroupID{0}}, usesAIO)
		if _, err := log.log.file.WriteAt(make([]byte, 1), int64(log.log.offset)); !errors.Is(err, unix.EINVAL) {
			t.Skip("the temporary directory accepts unaligned direct writes")
		}
		var retryCause error
		log.writer, log.OnRetry = misalignedWriter{log.writer}, func(cause error) { retryCause = cause }
		if _, err := appendAndWait(log, index+1); err != nil || !errors.Is(retryCause, unix.EINVAL) {
			t.Errorf("with usesAIO %t, Append returned %v and OnRetry got %v, expected nil and EINVAL", usesAIO, err, retryCause)
		}
		requireNoError(t, log.Close())
	}
}

func TestDirectIOIsUsedOnlyIfBlocksSatisfyItsAlignment(t *testing.T) {
	for _, test := range []struct {
		status   unix.Statx_t
		expected bool
	}{
		{unix.Statx_t{}, true},
		{unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_mem_align: 4, Dio_offset_align: 4096}, true},
		{unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_mem_align: 512, Dio_offset_align: 16384}, false},
		{unix.Statx_t{Mask: unix.STATX_DIOALIGN, Dio_mem_align: 16384, Dio_offset_align: 512}, false},
	} {
		if actual := acceptsAlignedBlocks(&test.status); actual != test.expected {
			t.Errorf("acceptsAlignedBlocks returned %t for the alignments %d and %d", actual, test.status.Dio_mem_align, test.status.Dio_offset_align)
		}
	}
}

func TestRingWithoutWriteOpcodeIsRefused(t *testing.T) {
	for kernelVersion, features := range map[string]uint32{"5.3": 0, "5.4": 0b1, "5.5": 0b111} {
		if err := new(ringWriter).mapRing(&ringParameters{features: features}); !errors.Is(err, errors.ErrUnsupported) {
			t.Errorf("mapRing returned %v for the features of Linux %s, expected ErrUnsupported", err, kernelVersion)
		}
	}
}
