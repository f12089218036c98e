package eventloop

import (
	"bytes"
	"crypto/rand"
	"io"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

// busyBatcher starts each round before the previous one has ended, as a leader with a backlog does.
type busyBatcher struct{ loop *Loop }

func (b busyBatcher) GetRoundDeadline() time.Time { return b.loop.Now().Add(time.Second) }
func (b busyBatcher) StartRound(time.Time) bool   { return false }

func TestOverlappingRoundsDoNotStarveClientInput(t *testing.T) {
	_, gated := startScheduler(t, 1)
	client, _ := connectEcho(t, gated, false)
	gated.Call(func() {
		gated.AddBatcher(busyBatcher{gated})
		gated.AddFlusher(func(now time.Time) time.Time { return now.Add(message.RoundInterval) })
	})
	for range 2 {
		_, err := client.Write([]byte{1})
		requireNoError(t, err)
		_, err = client.Read(make([]byte, 1))
		requireNoError(t, err)
	}
}

// suspendingHandler records the flushes that precede each input.
type suspendingHandler struct {
	echoHandler
	onInput func()
}

func (h *suspendingHandler) HandleInput(data []byte) {
	h.onInput()
	h.conn.loop.SuspendInput()
	h.echoHandler.HandleInput(data)
}

func TestSuspendedInputContinuesAfterFlush(t *testing.T) {
	const connectionCount = 3
	_, l := startScheduler(t, 1)
	var clients []halfCloser
	inputCount, maxInputCount := 0, 0
	for range connectionCount {
		client, echo := connectEcho(t, l, false)
		l.Call(func() { echo.conn.handler = &suspendingHandler{*echo, func() { inputCount++ }} })
		clients = append(clients, client)
	}
	l.Call(func() {
		l.AddFlusher(func(time.Time) time.Time {
			inputCount, maxInputCount = 0, max(maxInputCount, inputCount)
			return time.Time{}
		})
		for _, client := range clients { // One poll then finds all of them.
			_, _ = client.Write([]byte{1}) // A failure fails the read.
		}
	})
	for _, client := range clients {
		_, err := client.Read(make([]byte, 1))
		requireNoError(t, err)
	}
	l.Call(func() {
		if maxInputCount != 1 {
			t.Errorf("%d sockets were read between two flushes, expected 1", maxInputCount)
		}
	})
}

// repeatingHandler echoes, and counts the most input between two flushes.
type repeatingHandler struct {
	echoHandler
	unflushedBytes, maxUnflushedBytes int
}

func (h *repeatingHandler) HandleInput(data []byte) {
	h.unflushedBytes += len(data)
	h.maxUnflushedBytes = max(h.maxUnflushedBytes, h.unflushedBytes)
	h.conn.RepeatRead()
	h.echoHandler.HandleInput(data)
}

func TestRepeatedReadsPassTheLimitOfOneIterationAndKeepTheirOrder(t *testing.T) {
	_, l := startScheduler(t, 1)
	expected := make([]byte, 24<<20)
	_, _ = rand.Read(expected)
	for _, hasTLS := range []bool{false, true} {
		client, echo := connectEcho(t, l, hasTLS)
		handler := &repeatingHandler{echoHandler: *echo}
		l.Call(func() {
			echo.conn.handler = handler
			l.AddFlusher(func(time.Time) time.Time {
				handler.unflushedBytes = 0
				time.Sleep(time.Millisecond) // The socket fills meanwhile.
				return time.Time{}
			})
		})
		go func() {
			_, _ = client.Write(expected) // A failure shortens the echo.
			_ = client.CloseWrite()
		}()
		actual, err := io.ReadAll(client)
		requireNoError(t, err)
		l.Call(func() {
			if !bytes.Equal(actual, expected) || handler.maxUnflushedBytes <= MaxReadSize+1<<16 {
				t.Errorf("with hasTLS %t, %d of %d bytes returned, and one iteration read at most %d", hasTLS, len(actual), len(expected), handler.maxUnflushedBytes)
			}
		})
	}
}
