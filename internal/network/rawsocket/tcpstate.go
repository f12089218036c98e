package rawsocket

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// ReceiveState is what the kernel knows about a TCP connection's input. It keeps counting while the process is paused.
type ReceiveState struct {
	// InputAge is the time since data last arrived. Any unread request has waited at least that long.
	InputAge time.Duration
	// IsClosed means that the peer has closed or reset the connection, possibly behind unread input.
	IsClosed bool
}

// GetReceiveState makes one system call.
func GetReceiveState(descriptor int) (ReceiveState, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return ReceiveState{}, os.NewSyscallError("getsockopt", err)
	}
	return ReceiveState{InputAge: time.Duration(info.Last_data_recv) * time.Millisecond, IsClosed: info.State != unix.BPF_TCP_ESTABLISHED}, nil
}
