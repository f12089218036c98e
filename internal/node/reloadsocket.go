package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/storage/background"
)

// A connection to a node's reload socket has the effect of SIGHUP, and receives the result, which a signal cannot.
// The API cannot serve that purpose: its token and its certificate are what the reload changes.

const (
	reloadSucceeded    = "reloaded"
	reloadDialInterval = 50 * time.Millisecond
)

// formatReloadAddress returns an abstract address, which needs no directory and disappears with the process.
func formatReloadAddress(pid int) string { return fmt.Sprint("@checkoutdb-reload-", pid) }

func getPeerCredentials(conn net.Conn) (credentials *unix.Ucred, err error) {
	rawConn, err := conn.(*net.UnixConn).SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := rawConn.Control(func(descriptor uintptr) {
		credentials, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED)
	})
	return credentials, errors.Join(controlErr, err)
}

// serveReloads accepts requests until the result is called.
func (n *node) serveReloads() (stop func()) {
	listener, err := net.Listen("unix", formatReloadAddress(os.Getpid()))
	if err != nil { // Containers that share a network can have equal process IDs.
		n.Logger.Warn("only SIGHUP can reload this node", "error", err)
		return func() {}
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		for ctx.Err() == nil {
			if conn, err := listener.Accept(); err == nil {
				go n.answerReload(ctx, conn)
			} else {
				_ = background.Sleep(ctx, reloadRetryInterval) // The process may lack descriptors.
			}
		}
	}()
	return func() {
		cancel()
		_ = listener.Close()
	}
}

func (n *node) answerReload(ctx context.Context, conn net.Conn) {
	defer conn.Close()
	credentials, err := getPeerCredentials(conn)
	switch {
	case err != nil:
	case credentials.Uid != 0 && int(credentials.Uid) != os.Geteuid(): // An abstract socket has no permissions.
		err = fmt.Errorf("user %d may not reload the node; expected root or user %d", credentials.Uid, os.Geteuid())
	default:
		peerResult := make(chan error, 1)
		go func() { peerResult <- n.peerReloads.request(ctx) }()
		err = errors.Join(n.apiReloads.request(ctx), <-peerResult)
	}
	response := reloadSucceeded
	if err != nil {
		response = err.Error()
	}
	_, _ = io.WriteString(conn, response) // The command may have timed out.
}

// Reload makes the node with a process ID reload its configuration, and returns the result. It waits for a node that is starting.
func Reload(ctx context.Context, pid int) error {
	conn, err := dialReloadSocket(ctx, pid)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if credentials, err := getPeerCredentials(conn); err != nil || int(credentials.Pid) != pid {
		return errors.Join(fmt.Errorf("another process has the reload socket of process %d; send the node SIGHUP, and check status", pid), err)
	}
	response, err := io.ReadAll(conn)
	switch {
	case string(response) == reloadSucceeded:
		return nil
	case ctx.Err() != nil:
		return fmt.Errorf("%w; a node that is still starting completes the reload afterwards", context.Cause(ctx))
	case err != nil || len(response) == 0:
		return errors.Join(fmt.Errorf("process %d ended before it had reloaded", pid), err)
	}
	return fmt.Errorf("the reload failed: %s", strings.ReplaceAll(string(response), "\n", "; "))
}

func dialReloadSocket(ctx context.Context, pid int) (net.Conn, error) {
	for {
		conn, err := new(net.Dialer).DialContext(ctx, "unix", formatReloadAddress(pid))
		switch {
		case err == nil:
			return conn, nil
		case errors.Is(unix.Kill(pid, 0), unix.ESRCH):
			return nil, fmt.Errorf("no process has the ID %d", pid)
		case background.Sleep(ctx, reloadDialInterval) != nil:
			return nil, fmt.Errorf("%w: process %d is no node, or one of an earlier release, which needs SIGHUP: %w", context.Cause(ctx), pid, err)
		}
	}
}
