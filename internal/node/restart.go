package node

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"unsafe"
)

// notifyTerminations keeps the signal that ends ctx. It takes no later one, which must end the process at once.
func notifyTerminations(ctx context.Context) chan os.Signal {
	terminations := make(chan os.Signal, 1)
	signal.Notify(terminations, syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, func() { signal.Stop(terminations) })
	return terminations
}

// removeHandler differs from signal.Reset, which leaves the runtime's handler installed.
func removeHandler(number syscall.Signal) {
	const signalSetSize = 8
	var defaultAction [4]uint64
	// It fails only for an invalid argument.
	_, _, _ = syscall.RawSyscall6(syscall.SYS_RT_SIGACTION, uintptr(number), uintptr(unsafe.Pointer(&defaultAction)), 0, signalSetSize, 0, 0)
}

// waitForSignalDelivery relies on signal.Stop, which returns only when no signal is on its way to a channel.
func waitForSignalDelivery() {
	unused := make(chan os.Signal, 1)
	signal.Notify(unused, syscall.SIGWINCH)
	signal.Stop(unused)
}

func (n *node) restartProcess(cause error) {
	n.Logger.Error("restarting to finish the repair of a store", "error", cause)
	n.replaceProcess()
}

// replaceProcess starts this program again, with the same process ID, unless it was told to stop. It does not return.
func (n *node) replaceProcess() {
	n.FlushLog()
	// An exec discards a signal that any thread's handler has taken, so from here on the kernel must end the process itself.
	removeHandler(syscall.SIGINT)
	removeHandler(syscall.SIGTERM)
	waitForSignalDelivery()
	if len(n.terminations) > 0 {
		os.Exit(0)
	}
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	n.Logger.Error("cannot restart", "error", err)
	n.FlushLog()
	os.Exit(1)
}
