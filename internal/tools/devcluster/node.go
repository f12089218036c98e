package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"heathmoor.example/checkoutdb/internal/model/control"
)

const (
	listenTimeout   = time.Minute
	stopTimeout     = 15 * time.Second
	maxExitLogBytes = 2048
)

var errNotRunning = errors.New("not running")

// supervisedNode is the sequence of processes of one node. Methods that say nothing else need mutex.
type supervisedNode struct {
	cluster *Cluster
	name    string

	mutex    sync.Mutex
	process  *process
	isPaused bool
	isClosed bool
	// deferredUpdates holds the fault updates that arrived during a pause.
	deferredUpdates []faultUpdate
	// stopThrottling is nil while the CPU is not throttled.
	stopThrottling func()
}

type process struct {
	command        *exec.Cmd
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (n *supervisedNode) getRunDirectory() string {
	return filepath.Join(n.cluster.runDirectory, n.name)
}

func (n *supervisedNode) isRunning() bool {
	if n.process == nil {
		return false
	}
	select {
	case <-n.process.exited:
		return false
	default:
		return true
	}
}

// isResponsive locks mutex.
func (n *supervisedNode) isResponsive() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.isRunning() && !n.isPaused
}

func (n *supervisedNode) buildCommand() *exec.Cmd {
	c := n.cluster
	command := exec.Command(c.options.Binary, "node", "--config", c.GetConfigDirectory(), "--name", n.name,
		"--data", c.GetDataDirectory(n.name), "--zone-rtt", c.options.ZoneRoundTrip.String(), "--enable-fault-injection")
	command.Env = append(os.Environ(), "RUNTIME_DIRECTORY=")
	if isRunRootMemoryBacked {
		command.Args = append(command.Args, "--run-dir", n.getRunDirectory())
	}
	return command
}

func (n *supervisedNode) start() error {
	// Disk faults need the data directory, which a gateway never creates.
	if err := errors.Join(os.MkdirAll(n.getRunDirectory(), 0o700), os.MkdirAll(n.cluster.GetDataDirectory(n.name), 0o700)); err != nil {
		return err
	}
	if err := n.cluster.discardMarksOfCopies(n.name); err != nil {
		return err
	}
	logFile, err := os.OpenFile(n.cluster.GetLogPath(n.name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	current := &process{command: n.buildCommand(), exited: make(chan struct{})}
	current.command.Stdout, current.command.Stderr = logFile, logFile
	started := make(chan error)
	go func() {
		defer close(current.exited)
		runProcess(current.command, n.cluster.cores, started)
		if state := current.command.ProcessState; state != nil && !current.isExitExpected.Load() && state.ExitCode() != control.RetiredExitCode {
			n.reportUnexpectedExit(state)
		}
	}()
	if err := <-started; err != nil {
		return err
	}
	n.process = current
	return nil
}

// reportUnexpectedExit does not need mutex.
func (n *supervisedNode) reportUnexpectedExit(state *os.ProcessState) {
	c := n.cluster
	err := fmt.Errorf("node %s exited unexpectedly (%s); end of %s:\n%s", n.name, state, c.GetLogPath(n.name), c.ReadLogEnd(n.name, maxExitLogBytes))
	c.recordFailure(err)
	if c.options.OnUnexpectedExit != nil {
		c.options.OnUnexpectedExit(err)
	}
}

func (n *supervisedNode) sendSignal(signal syscall.Signal) error {
	if !n.isRunning() {
		return errNotRunning
	}
	return n.process.command.Process.Signal(signal)
}

// stop sends signal, waits for the exit, and kills the process after stopTimeout. It returns an error if SIGTERM did
// not cause a clean exit.
func (n *supervisedNode) stop(signal syscall.Signal) error {
	n.endThrottling()
	n.isPaused, n.deferredUpdates = false, nil
	if !n.isRunning() {
		return nil
	}
	n.process.isExitExpected.Store(true)
	// A signal fails only if the process has exited already.
	_ = n.sendSignal(signal)
	_ = n.sendSignal(syscall.SIGCONT)
	select {
	case <-n.process.exited:
	case <-time.After(stopTimeout):
		_ = n.sendSignal(syscall.SIGKILL)
		<-n.process.exited
	}
	if state := n.process.command.ProcessState; signal == syscall.SIGTERM && !state.Success() {
		return fmt.Errorf("no clean exit after SIGTERM: %s", state)
	}
	return nil
}

func (n *supervisedNode) pause() error {
	n.endThrottling()
	if err := n.sendSignal(syscall.SIGSTOP); err != nil {
		return err
	}
	waitUntilStopped(n.process.command.Process.Pid)
	n.isPaused = true
	return nil
}

func (n *supervisedNode) resume() error {
	n.isPaused = false
	return n.sendSignal(syscall.SIGCONT)
}

// close locks mutex.
func (n *supervisedNode) close() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isClosed = true
	// An unclean exit loses no acknowledged write, so it is not an error of Close.
	_ = n.stop(syscall.SIGTERM)
}

// ReadLogEnd returns the last byteCount bytes of a node's log, or the text of the error that prevented reading them.
func (c *Cluster) ReadLogEnd(name string, byteCount int64) string {
	file, err := os.Open(c.GetLogPath(name))
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	// Seeking before the start of a short file fails and leaves the offset at 0.
	_, _ = file.Seek(-byteCount, io.SeekEnd)
	content, err := io.ReadAll(io.LimitReader(file, byteCount))
	if err != nil {
		return err.Error()
	}
	return string(content)
}

// GetPeakResidentBytes returns the highest peak resident set size of the running nodes. It needs Linux.
func (c *Cluster) GetPeakResidentBytes() (peakBytes int64, err error) {
	for _, name := range c.ListNodes() {
		err = errors.Join(err, c.applyToNodes([]string{name}, func(node *supervisedNode) error {
			if !node.isRunning() {
				return nil
			}
			status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.process.command.Process.Pid))
			if err != nil {
				return err
			}
			var kibibytes int64
			_, value, _ := strings.Cut(string(status), "VmHWM:")
			_, err = fmt.Sscan(value, &kibibytes)
			peakBytes = max(peakBytes, kibibytes<<10)
			return err
		}))
	}
	return peakBytes, err
}
