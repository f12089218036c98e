//go:build !linux

package transport

import (
	"syscall"
	"time"
)

// isRetransmitting has no portable implementation, so a silent link is replaced only after silenceTimeout.
func isRetransmitting(syscall.RawConn) bool { return false }

// preciseTimer falls back to a Go timer, which may expire about a millisecond late.
type preciseTimer struct {
	timer  *time.Timer
	closed chan struct{}
}

func newPreciseTimer() (*preciseTimer, error) {
	return &preciseTimer{timer: time.NewTimer(0), closed: make(chan struct{})}, nil
}

func (t *preciseTimer) reset(duration time.Duration) { t.timer.Reset(duration) }

func (t *preciseTimer) run(onExpiration func()) {
	for {
		select {
		case <-t.timer.C:
			onExpiration()
		case <-t.closed:
			return
		}
	}
}

func (t *preciseTimer) close() { close(t.closed) }
