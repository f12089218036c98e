package devcluster

import (
	"errors"
	"fmt"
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
func runProcess(command *exec.Cmd, coreCount int, started chan<- error) {
	// Pdeathsig follows the parent thread, not the parent process, and the child inherits that thread's affinity.
	// The thread stays locked, so it ends with this goroutine.
	runtime.LockOSThread()
	if err := restrictThread(coreCount); err != nil {
		started <- fmt.Errorf("restrict the node to %d cores: %w", coreCount, err)
		return
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	err := command.Start()
	started <- err
	if err == nil {
		_ = command.Wait() // The caller reads command.ProcessState.
	}
}

// restrictThread limits the calling thread to the last coreCount of its allowed cores, if coreCount is positive.
func restrictThread(coreCount int) error {
	if coreCount <= 0 {
		return nil
	}
	var cores unix.CPUSet
	if err := unix.SchedGetaffinity(0, &cores); err != nil {
		return err
	}
	for core := 0; cores.Count() > coreCount; core++ {
		cores.Clear(core)
	}
	return unix.SchedSetaffinity(0, &cores)
}

// waitUntilStopped returns when all threads of a child have reacted to SIGSTOP, or the child has exited.
func waitUntilStopped(processID int) {
	var info unix.Siginfo
	for errors.Is(unix.Waitid(unix.P_PID, processID, &info, unix.WSTOPPED|unix.WEXITED|unix.WNOWAIT, nil), unix.EINTR) {
	}
}
