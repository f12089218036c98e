package node

import (
	"os"
	"os/signal"
	"syscall"
)

var terminationSignals = []os.Signal{os.Interrupt, syscall.SIGTERM}

func notifyTerminations() chan os.Signal {
	terminations := make(chan os.Signal, 1)
	signal.Notify(terminations, terminationSignals...)
	return terminations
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
	// An exec discards a signal that the runtime has taken. After Reset, a further one ends the process.
	signal.Reset(terminationSignals...)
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
