package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/storage/store"
)

func TestSourceIsSkippedOnlyAfterRecentTimeout(t *testing.T) {
	for name, c := range map[string]struct {
		source            store.RepairSource
		expectedOpenCount int
	}{
		"refused connection": {func() (io.ReadWriteCloser, error) { return nil, syscall.ECONNREFUSED }, 10},
		"handshake timeout":  {func() (io.ReadWriteCloser, error) { return nil, fmt.Errorf("open: %w", context.DeadlineExceeded) }, 2},
		"read timeout": {func() (io.ReadWriteCloser, error) {
			stream, _ := net.Pipe()
			return stream, stream.SetDeadline(time.Now())
		}, 2},
	} {
		synctest.Test(t, func(t *testing.T) {
			var backoff sourceBackoff
			openCount := 0
			for range 10 {
				stream, err := backoff.openStream(0, func() (io.ReadWriteCloser, error) {
					openCount++
					return c.source()
				})
				if err == nil {
					_, _ = stream.Read(make([]byte, 1))
				}
				time.Sleep(sourceBackoffDuration / 5)
			}
			if openCount != c.expectedOpenCount {
				t.Errorf("%s: the source was opened %d times, expected %d", name, openCount, c.expectedOpenCount)
			}
		})
	}
}

func TestTwoUnresponsiveSourcesCostOneTimeoutEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const timeout = 3 * sourceBackoffDuration
		var backoff sourceBackoff
		start := time.Now()
		for i := range 10 {
			_, _ = backoff.openStream(i%2, func() (io.ReadWriteCloser, error) {
				time.Sleep(timeout)
				return nil, context.DeadlineExceeded
			})
		}
		if duration := time.Since(start); duration != 2*timeout {
			t.Fatalf("10 attempts took %v, expected %v", duration, 2*timeout)
		}
	})
}
