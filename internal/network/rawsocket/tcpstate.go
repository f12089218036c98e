package rawsocket

import (
	"math"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// TCPState is what the kernel knows about a connection. It stays current while the process is paused.
type TCPState struct {
	// SendIdleTime is the time since data was last sent or, if none was, since the connection was established.
	SendIdleTime time.Duration
	// IsPeerClosed means that only the peer has closed its side.
	IsPeerClosed bool
	// IsReset means that the connection has ended in both directions, which also discards unacknowledged output.
	IsReset bool
	// IsOutputAcknowledged means that the peer's kernel has accepted everything that was written.
	IsOutputAcknowledged bool
}

// GetTCPState makes one system call.
func GetTCPState(descriptor int) (TCPState, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return TCPState{}, os.NewSyscallError("getsockopt", err)
	}
	return TCPState{
		SendIdleTime:         time.Duration(info.Last_data_sent) * time.Millisecond,
		IsOutputAcknowledged: info.Unacked == 0 && info.Notsent_bytes == 0, IsReset: info.State == unix.BPF_TCP_CLOSE,
		IsPeerClosed: info.State == unix.BPF_TCP_CLOSE_WAIT,
	}, nil
}

// SetBacklog changes the length of a listener's accept queue. The connections that it has stay.
func SetBacklog(listener *net.TCPListener, backlog int) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { _ = unix.Listen(int(descriptor), backlog) }) // Both fail only after Close.
	}
}

// CountUnreadBytes returns the size of a socket's receive queue, or math.MaxInt if it is unknown.
func CountUnreadBytes(descriptor int) int {
	size, err := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
	if err != nil {
		return math.MaxInt
	}
	return int(size)
}
