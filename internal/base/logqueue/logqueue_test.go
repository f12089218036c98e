package logqueue

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"testing"
	"time"
)

func TestFlushWaitsForEarlierRecords(t *testing.T) {
	var output bytes.Buffer
	w := NewWriter(&output, nil)
	record := []byte("a")
	_, _ = w.Write(record)
	record[0] = 'b'
	_, _ = w.Write(record)
	w.Flush(time.Hour)
	if output.String() != "ab" {
		t.Fatalf("the output is %q, expected \"ab\"", output.String())
	}
}

func TestBlockedOutputDropsAndCountsTheLatestRecords(t *testing.T) {
	const excessCount = 10
	reader, writer := io.Pipe()
	droppedCounts := make(chan int64, 1)
	w := NewWriter(writer, func(count int64) { droppedCounts <- count })
	_, _ = w.Write([]byte(" 0\n"))
	_, _ = reader.Read(make([]byte, 1)) // The first record has left the queue.
	for i := range maxRecordCount + excessCount {
		_, _ = fmt.Fprintln(w, i+1)
	}
	w.Flush(time.Millisecond)
	lines := bufio.NewScanner(reader)
	for i := range maxRecordCount + 1 {
		if !lines.Scan() || lines.Text() != fmt.Sprint(i) {
			t.Fatalf("line %d is %q", i, lines.Text())
		}
	}
	if count := <-droppedCounts; count != excessCount {
		t.Fatalf("%d records were reported as dropped, expected %d", count, excessCount)
	}
}
