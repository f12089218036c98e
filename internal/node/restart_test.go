package node

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"
)

func TestTerminationDuringRestartEndsProcess(t *testing.T) {
	const variable, restartedExitCode = "CHECKOUTDB_TEST_RESTART", 7
	switch os.Getenv(variable) {
	case "restarted":
		os.Exit(restartedExitCode)
	case "running":
		t.Setenv(variable, "restarted")
		received := make(chan os.Signal, 1)
		signal.Notify(received, syscall.SIGTERM)
		n := &node{terminations: notifyTerminations(t.Context()), Options: Options{Logger: slog.Default(), FlushLog: func() {
			_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
			<-received
		}}}
		n.replaceProcess()
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$", "-test.paniconexit0=false")
	command.Env = append(os.Environ(), variable+"=running")
	if output, err := command.CombinedOutput(); err != nil {
		exitErr, _ := errors.AsType[*exec.ExitError](err)
		t.Errorf("the process ended with %v and the output %q, expected the exit status 0 and not %d", exitErr, output, restartedExitCode)
	}
}

func TestSignalAfterEndOfContextEndsProcess(t *testing.T) {
	const variable = "CHECKOUTDB_TEST_SECOND_SIGNAL"
	if os.Getenv(variable) != "" {
		ctx, cancel := context.WithCancel(t.Context())
		notifyTerminations(ctx)
		cancel()
		for range 1000 {
			_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
			time.Sleep(10 * time.Millisecond)
		}
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	if err := command.Run(); err == nil || err.Error() != "signal: terminated" {
		t.Errorf("the process ended with %v, expected SIGTERM", err)
	}
}
