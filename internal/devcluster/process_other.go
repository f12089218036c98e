//go:build !linux

package devcluster

import (
	"errors"
	"os/exec"
	"time"
)

// Without a memory-backed file system, nodes get no run directory and every restart counts as a reboot.
const (
	runRoot               = "/tmp"
	isRunRootMemoryBacked = false
)

// runProcess starts command, sends the result to started, and waits for the exit. The process stays in the
// supervisor's process group, because there is no parent-death signal.
func runProcess(command *exec.Cmd, _ *coreReservation, started chan<- error) {
	err := command.Start()
	started <- err
	if err == nil {
		_ = command.Wait() // The caller reads command.ProcessState.
	}
}

// waitUntilStopped allows time for the delivery of SIGSTOP.
func waitUntilStopped(int) { time.Sleep(100 * time.Millisecond) }

type coreReservation struct{}

func reserveCores(int) (*coreReservation, error) { return nil, errors.New("CPU affinity needs Linux") }

func (*coreReservation) release() error { return nil }
