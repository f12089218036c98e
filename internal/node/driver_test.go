package node

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/message"
)

type panickingActor struct{}

func (panickingActor) Receive(time.Time, message.Message) { panic("invariant violated") }
func (panickingActor) Flush(time.Time) time.Time          { return time.Time{} }

func TestInlinePanicEndsProcessAlthoughCallerRecovers(t *testing.T) {
	const childVariable = "CHECKOUTDB_TEST_INLINE_PANIC"
	if os.Getenv(childVariable) != "" {
		defer func() { _ = recover() }()
		(&driver{actor: panickingActor{}, isInline: true}).enqueue(message.Message{})
		return
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$") //nolint:gosec // It is this test binary.
	child.Env = append(os.Environ(), childVariable+"=1")
	output, err := child.CombinedOutput()
	if exit, isExit := errors.AsType[*exec.ExitError](err); !isExit || exit.ExitCode() != panicExitCode || !strings.Contains(string(output), "invariant violated") {
		t.Fatalf("the process ended with error %v and output %q, expected exit code %d and the panic value", err, output, panicExitCode)
	}
}

// callbackActor calls itself for each message.
type callbackActor func()

func (a callbackActor) Receive(time.Time, message.Message) { a() }
func (callbackActor) Flush(time.Time) time.Time            { return time.Time{} }

func TestStoppedDriverDropsRestOfMailbox(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	d, receivedCount := newDriver(nil), 0
	d.actor = callbackActor(func() {
		receivedCount++
		for stop(); !d.isStopped.Load(); {
			runtime.Gosched()
		}
	})
	d.enqueue(make([]message.Message, 3)...)
	if d.run(ctx); receivedCount != 1 {
		t.Fatalf("the actor received %d messages, expected 1", receivedCount)
	}
}
