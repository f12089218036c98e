package poller

import (
	"errors"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listener accepts TCP connections as descriptors that the runtime's poller does not watch.
type Listener struct {
	// Address is the bound address.
	Address net.Addr
	file    *os.File
	conn    syscall.RawConn
}

// Listen binds a TCP address.
func Listen(address string) (*Listener, error) {
	socket, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	defer func() { _ = socket.Close() }() // file is a duplicate.
	l := &Listener{Address: socket.Addr()}
	if l.file, err = socket.(*net.TCPListener).File(); err != nil {
		return nil, err
	}
	var optionErr error
	if l.conn, err = l.file.SyscallConn(); err == nil {
		err = l.conn.Control(func(descriptor uintptr) { optionErr = setInheritedOptions(int(descriptor)) })
	}
	if err = errors.Join(err, optionErr); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// setInheritedOptions sets on the listener what package net sets on each accepted connection.
func setInheritedOptions(descriptor int) error {
	const keepAliveSeconds = 15
	return errors.Join(
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, keepAliveSeconds),
		unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, keepAliveSeconds),
	)
}

// Accept returns the non-blocking descriptor of the next connection, or net.ErrClosed after Close.
func (l *Listener) Accept() (descriptor int, err error) {
	if l.conn.Read(func(listener uintptr) bool {
		result, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, listener, 0, 0, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
		if descriptor, err = int(result), nil; errno != 0 {
			err = os.NewSyscallError("accept4", errno)
		}
		return errno != unix.EAGAIN
	}) != nil {
		return -1, net.ErrClosed
	}
	return descriptor, err
}

// Close ends Accept.
func (l *Listener) Close() error { return l.file.Close() }
