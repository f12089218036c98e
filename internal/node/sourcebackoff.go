package node

import (
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/storage/store"
)

// sourceBackoffDuration exceeds the delays between all the attempts that precede a partial repair.
const sourceBackoffDuration = 5 * time.Second

// sourceBackoff skips a member after a timeout. A repair opens a stream per range and attempt, and each would
// otherwise wait for an unresponsive member again.
type sourceBackoff struct {
	current atomic.Pointer[skippedMembers]
}

type skippedMembers struct {
	// mask has one bit per member index.
	mask     uint
	deadline time.Time
}

func (b *sourceBackoff) openStream(memberIndex int, source store.RepairSource) (io.ReadWriteCloser, error) {
	var mask uint
	if skipped := b.current.Load(); skipped != nil && time.Now().Before(skipped.deadline) {
		mask = skipped.mask
	}
	if mask&(1<<memberIndex) != 0 {
		return nil, fmt.Errorf("member %d is skipped after a timeout", memberIndex)
	}
	onError := func(err error) {
		if networkError, isNetworkError := errors.AsType[net.Error](err); isNetworkError && networkError.Timeout() {
			// The others stay skipped, because the wait for this member has used up their backoff.
			b.current.Store(&skippedMembers{mask | 1<<memberIndex, time.Now().Add(sourceBackoffDuration)})
		}
	}
	stream, err := source()
	if err != nil {
		onError(err)
		return nil, err
	}
	return monitoredStream{stream, onError}, nil
}

// monitoredStream passes the errors of its reads to onError.
type monitoredStream struct {
	io.ReadWriteCloser
	onError func(error)
}

func (s monitoredStream) Read(buffer []byte) (int, error) {
	count, err := s.ReadWriteCloser.Read(buffer)
	if err != nil {
		s.onError(err)
	}
	return count, err
}
