package wal

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"syscall"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// kernelWriter makes one asynchronous write at a time. On a file with O_DSYNC, the kernel completes it after the sync.
type kernelWriter interface {
	// submitWrite reports whether the kernel has accepted the write.
	submitWrite(descriptor uintptr, data []byte, offset int) bool
	isWriting() bool
	// pollWrite reports whether the write has ended, with an error unless it has stored every byte.
	pollWrite() (hasEnded bool, err error)
	// close waits for the write.
	close() error
}

// convertWriteResult takes the result of a completion, which is a byte count or a negated errno.
func convertWriteResult(result int64, size int) error {
	switch {
	case result < 0:
		return syscall.Errno(-result)
	case result != int64(size):
		return fmt.Errorf("%w: %d of %d bytes", io.ErrShortWrite, result, size)
	}
	return nil
}

// newKernelWriter prefers io_uring, which container runtimes often forbid. With AIO, the sockets of a killed process
// stay open for about 100 ms, and delay its failover by as much (journal/decisions/replication/failure-detector.md).
func newKernelWriter(eventDescriptor int) (kernelWriter, error) {
	if writer, err := newRingWriter(eventDescriptor); err == nil {
		return writer, nil
	}
	return newAIOWriter(eventDescriptor)
}

// AsyncLog lets an event loop use a Log. The kernel overwrites allocated blocks by itself, which wakes no other thread.
// Everything else, including the repetition of a write that failed, runs the blocking Log in a goroutine.
type AsyncLog struct {
	// OnRetry, unless it is nil, receives the error of an asynchronous write before its repetition, which may succeed.
	OnRetry func(cause error)

	log    *Log
	writer kernelWriter
	notify func()
	// frame is what writer is writing.
	frame sealedFrame
	// background is not nil while a goroutine has log. isAppending means that its result is that of an Append.
	background   chan error
	isAppending  bool
	releases     map[layout.GroupID]uint64
	segmentCount atomic.Int64
}

// NewAsyncLog takes over log. When Append should be called again, the kernel signals the eventfd eventDescriptor, or
// another goroutine calls notify.
func NewAsyncLog(log *Log, eventDescriptor int, notify func()) (*AsyncLog, error) {
	writer, err := newKernelWriter(eventDescriptor)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	a := &AsyncLog{log: log, writer: writer, notify: notify, releases: map[layout.GroupID]uint64{}}
	a.segmentCount.Store(int64(log.CountSegments()))
	return a, nil
}

// Append is Log.Append. After raftlog.ErrInProgress, the next call must have the same records.
func (a *AsyncLog) Append(records []raftlog.Record) error {
	if a.background != nil {
		if len(a.background) == 0 {
			return raftlog.ErrInProgress
		}
		err := <-a.background
		a.background = nil
		if a.isAppending {
			return a.endAppend(err)
		}
	}
	if a.writer.isWriting() {
		if hasEnded, err := a.writer.pollWrite(); err != nil {
			if a.OnRetry != nil {
				a.OnRetry(fmt.Errorf("write log frame %d to %s: %w", a.frame.position.Sequence, a.log.getLastSegment().name, err))
			}
			a.startInBackground(records)
		} else if hasEnded {
			return a.endAppend(a.log.finishFrame(a.frame, records))
		}
		return raftlog.ErrInProgress
	}
	if len(records) == 0 {
		return a.endAppend(nil)
	}
	// Releases come first, because they can free the space that the write needs.
	if len(a.releases) > 0 || !a.submitFrame(records) {
		a.startInBackground(records)
	}
	return raftlog.ErrInProgress
}

func (a *AsyncLog) endAppend(err error) error {
	a.segmentCount.Store(int64(a.log.CountSegments()))
	if len(a.releases) > 0 {
		a.startInBackground(nil)
	}
	return err
}

func (a *AsyncLog) submitFrame(records []raftlog.Record) bool {
	l := a.log
	file, isDirect := l.file.(*writeThroughFile)
	if !isDirect || l.needsSegment() || savesFiles(records) {
		return false
	}
	maxSize, err := l.validateRecords(records)
	// io_submit waits for a write that extends its file.
	if err != nil || l.offset+frameHeaderSize+maxSize > l.getLastSegment().fileSize&^(osBlockSize-1) {
		return false
	}
	a.frame = l.encodeFrame(records, maxSize)
	return a.writer.submitWrite(file.Fd(), a.frame.data, l.offset)
}

func (a *AsyncLog) startInBackground(records []raftlog.Record) {
	result, releases := make(chan error, 1), a.releases
	a.background, a.isAppending, a.releases = result, len(records) > 0, map[layout.GroupID]uint64{}
	go func() {
		for group, index := range releases {
			a.log.Release(group, index)
		}
		result <- a.log.Append(records)
		a.notify()
	}()
}

// Release queues Log.Release for the next call of Append, which needs no records.
func (a *AsyncLog) Release(group layout.GroupID, index uint64) { a.releases[group] = index }

// CountSegments is Log.CountSegments as of the last Append. Any goroutine may call it.
func (a *AsyncLog) CountSegments() int { return int(a.segmentCount.Load()) }

// GetDamage is Log.GetDamage. Any goroutine may call it.
func (a *AsyncLog) GetDamage() error { return a.log.GetDamage() }

// NewVerifier is Log.NewVerifier. Any goroutine may call it.
func (a *AsyncLog) NewVerifier() *Verifier { return a.log.NewVerifier() }

// Close waits for the write in progress, and closes the Log.
func (a *AsyncLog) Close() error {
	if a.background != nil {
		<-a.background //nolint:errcheck // Its records were not acknowledged, so its error loses nothing.
	}
	return errors.Join(a.writer.close(), a.log.Close())
}
