// Package logqueue keeps a blocked log output, such as a full pipe or a stalled disk, from blocking the code that logs.
package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

const maxRecordCount = 4096

// Writer queues each Write as one record, and drops it if maxRecordCount records wait. Its goroutine lasts as long as the process.
type Writer struct {
	queue        chan func()
	output       io.Writer
	droppedCount atomic.Int64
}

// NewWriter returns a Writer that calls reportDrops when output has caught up after dropped records.
func NewWriter(output io.Writer, reportDrops func(count int64)) *Writer {
	w := &Writer{queue: make(chan func(), maxRecordCount), output: output}
	go func() {
		for task := range w.queue {
			task()
			if len(w.queue) == 0 && w.droppedCount.Load() > 0 {
				reportDrops(w.droppedCount.Swap(0))
			}
		}
	}()
	return w
}

// Write never blocks or fails.
func (w *Writer) Write(record []byte) (int, error) {
	record = bytes.Clone(record)
	select {
	case w.queue <- func() { _, _ = w.output.Write(record) }:
	default:
		w.droppedCount.Add(1)
	}
	return len(record), nil
}

// Flush waits until the earlier records are written, or for timeout.
func (w *Writer) Flush(timeout time.Duration) {
	flushed, expired := make(chan struct{}), time.After(timeout)
	select {
	case w.queue <- func() { close(flushed) }:
	case <-expired:
		return
	}
	select {
	case <-flushed:
	case <-expired:
	}
}
