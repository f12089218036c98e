package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// Program is a background process that ends with its test.
type Program struct {
	// Directory is the working directory.
	Directory string
	t         testing.TB
	command   *exec.Cmd
	logPath   string
	exited    chan struct{}
}

// StartProgram starts a program in workingDirectory. A failed test prints the program's output.
func StartProgram(t testing.TB, workingDirectory, program string, arguments ...string) *Program {
	t.Helper()
	p := &Program{Directory: workingDirectory, t: t, command: exec.Command(program, arguments...),
		logPath: filepath.Join(t.TempDir(), "output.log"), exited: make(chan struct{})}
	logFile, err := os.Create(p.logPath)
	if err != nil {
		t.Fatal(err)
	}
	defer logFile.Close()
	p.command.Dir, p.command.Stdout, p.command.Stderr = workingDirectory, logFile, logFile
	if err := p.command.Start(); err != nil {
		t.Fatal(err)
	}
	go func() {
		_ = p.command.Wait() // Stop returns the exit code.
		close(p.exited)
	}()
	t.Cleanup(func() {
		p.Stop(syscall.SIGTERM)
		if t.Failed() {
			t.Logf("output of %s:\n%s", p.command, p.ReadOutput())
		}
	})
	return p
}

// ReadOutput returns what the program has written to standard output and standard error.
func (p *Program) ReadOutput() string {
	content, err := os.ReadFile(p.logPath)
	if err != nil {
		p.t.Error(err)
	}
	return string(content)
}

// WaitForOutput waits until the output contains text, and returns the output.
func (p *Program) WaitForOutput(text string) string {
	p.t.Helper()
	WaitUntil(p.t, "the program prints "+text, func() error {
		if strings.Contains(p.ReadOutput(), text) {
			return nil
		}
		select {
		case <-p.exited:
			p.t.Fatalf("%s ended with %s", p.command, p.command.ProcessState)
		default:
		}
		return fmt.Errorf("the output does not contain %q", text)
	})
	return p.ReadOutput()
}

// GetPID returns the process ID.
func (p *Program) GetPID() int { return p.command.Process.Pid }

// SendSignal signals the program, unless it has exited.
func (p *Program) SendSignal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

// Stop sends signal, waits for the exit and returns the exit code, which is -1 if a signal ended the program.
func (p *Program) Stop(signal os.Signal) int {
	p.SendSignal(signal)
	return p.WaitForExit()
}

// WaitForExit returns the exit code. It kills the program after a long timeout.
func (p *Program) WaitForExit() int {
	select {
	case <-p.exited:
	case <-time.After(waitTimeout):
		p.SendSignal(syscall.SIGKILL)
		<-p.exited
	}
	return p.command.ProcessState.ExitCode()
}
