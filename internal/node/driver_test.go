package node

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/message"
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
