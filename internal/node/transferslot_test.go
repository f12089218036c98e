package node

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/model/state"
)

// runTimedTransfer reads one byte per second in term 2, and then ends with result.
func runTimedTransfer(slot *transferSlot, kind streamKind, byteCount int, result error) error {
	_, err := slot.runTransfer(kind, 2, strings.NewReader(strings.Repeat("x", byteCount)), func(stream io.Reader) (state.Snapshot, error) {
		for range byteCount {
			time.Sleep(time.Second)
			if _, err := stream.Read(make([]byte, 1)); err != nil {
				return nil, err
			}
		}
		return nil, result
	})
	return err
}

func TestPushReplacesPullAfterTimeoutThatDoubles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slot transferSlot
		for i, c := range []struct {
			pushDelay  time.Duration
			isReplaced bool
		}{{4 * time.Second, false}, {6 * time.Second, true}, {11 * time.Second, true}, {19 * time.Second, false}, {6 * time.Second, true}} {
			pullResult := make(chan error)
			go func() { pullResult <- runTimedTransfer(&slot, pullSnapshot, 20, nil) }()
			time.Sleep(c.pushDelay)
			pushError := runTimedTransfer(&slot, pushSnapshot, 0, io.ErrUnexpectedEOF)
			if pullError := <-pullResult; errors.Is(pullError, errOtherTransfer) != c.isReplaced || errors.Is(pushError, errOtherTransfer) == c.isReplaced {
				t.Fatalf("pull %d gave %v and a push after %v gave %v, expected isReplaced %t", i, pullError, c.pushDelay, pushError, c.isReplaced)
			}
		}
	})
}

func TestNewLeaderReplacesPushOnlyIfThatIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readSize, readCount = 1 << 20, 100
		for name, c := range map[string]struct {
			// The sender stalls for a minute after stalledAt reads.
			readInterval time.Duration
			stalledAt    int
			isReplaced   bool
		}{"a fast one": {100 * time.Millisecond, readCount, false}, "a slow one": {150 * time.Millisecond, readCount, true}, "a stalled one": {100 * time.Millisecond, 20, true}} {
			var slot transferSlot
			oldResult := make(chan error)
			go func() {
				_, err := slot.runTransfer(pushSnapshot, 1, bytes.NewReader(make([]byte, readSize*readCount)), func(stream io.Reader) (_ state.Snapshot, err error) {
					for i, buffer := 0, make([]byte, readSize); i < readCount && err == nil; i++ {
						if time.Sleep(c.readInterval); i == c.stalledAt {
							time.Sleep(time.Minute)
						}
						_, err = stream.Read(buffer)
					}
					return nil, err
				})
				oldResult <- err
			}()
			time.Sleep(6 * time.Second)
			newError := runTimedTransfer(&slot, pushSnapshot, 0, nil)
			if oldError := <-oldResult; errors.Is(oldError, errOtherTransfer) != c.isReplaced || errors.Is(newError, errOtherTransfer) == c.isReplaced {
				t.Errorf("%s gave %v and the new leader's %v, expected isReplaced %t", name, oldError, newError, c.isReplaced)
			}
		}
	})
}
