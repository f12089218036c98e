package transport

import (
	"context"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/network/eventloop"
)

// minRetransmissionTimeout replaces TCP's 200 ms. The kernel delays an acknowledgement for at most one timer tick less, so a
// value below two rounds would add acknowledgement packets to a busy link.
const minRetransmissionTimeout = 20 * time.Millisecond

// socket is a TCP connection outside the Loop. Transport.Close closes it.
type socket struct {
	*eventloop.Socket
	unregister func() bool
}

func (t *Transport) registerSocket(conn *net.TCPConn) *socket {
	s := &socket{Socket: eventloop.NewSocket(conn), unregister: context.AfterFunc(t.ctx, func() { _ = conn.Close() })}
	// Before Linux 6.15 the first option is missing. The ping after a timeout then reveals a lost packet to TCP.
	s.setOption(unix.TCP_RTO_MIN_US, int(minRetransmissionTimeout.Microseconds()))
	s.setOption(unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	return s
}

func (s *socket) Close() error {
	s.unregister()
	return s.Socket.Close()
}

// useDescriptor does nothing if the socket is closed.
func (s *socket) useDescriptor(use func(descriptor int)) {
	if raw, err := s.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { use(int(descriptor)) })
	}
}

// setOption sets a TCP option that affects only timing, if the kernel has it.
func (s *socket) setOption(option, value int) {
	s.useDescriptor(func(descriptor int) { _ = unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, option, value) })
}

// readRoundTrips returns TCP's moving average and minimum, or zeros if the socket is closed.
func (s *socket) readRoundTrips() (recent, shortest time.Duration) {
	s.useDescriptor(func(descriptor int) {
		if info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			recent, shortest = time.Duration(info.Rtt)*time.Microsecond, time.Duration(info.Min_rtt)*time.Microsecond
		}
	})
	return recent, shortest
}

// isRetransmitting distinguishes a lossy path from a slow process, whose kernel still acknowledges data.
func isRetransmitting(descriptor int) bool {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	// With an open window, Probes counts retries of data that could not be sent at all, as when the local interface is down.
	return err == nil && info.Snd_wnd > 0 && (info.Retransmits > 0 || info.Probes > 0)
}
