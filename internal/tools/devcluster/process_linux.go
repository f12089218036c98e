package devcluster

import (
	"errors"
	"os/exec"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	runRoot               = "/dev/shm"
	isRunRootMemoryBacked = true
)

// runProcess starts command, sends the result to started, and waits for the exit. The process has its own process
// group, so Ctrl-C reaches only the supervisor, and the kernel kills it if the supervisor dies.
func runProcess(command *exec.Cmd, cores *coreReservation, started chan<- error) {
	// Pdeathsig follows the parent thread, not the parent process, and the child inherits that thread's affinity.
	// The thread stays locked, so it ends with this goroutine.
	runtime.LockOSThread()
	if err := cores.restrictThread(); err != nil {
		started <- err
		return
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err := command.Start()
	started <- err
	if err == nil {
		_ = command.Wait() // The caller reads command.ProcessState.
	}
}

// waitUntilStopped returns when all threads of a child have reacted to SIGSTOP, or the child has exited.
func waitUntilStopped(processID int) {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, processID, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}
