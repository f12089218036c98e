package transport

import (
	"cmp"
	"time"

	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// MeasureQueueDelay returns for how long a message to a peer would wait in the queues of the kernel and the network.
// It excludes the wait for a peer that reads slowly. It must be called in the Loop.
func (t *Transport) MeasureQueueDelay(to layout.NodeID) time.Duration {
	c := cmp.Or(t.peers[to].relay, t.peers[to]).connection
	if c == nil {
		return 0
	}
	delay := t.emulator.getQueueDelay(c)
	if info, err := unix.GetsockoptTCPInfo(c.conn.GetDescriptor(), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
		delay += computeQueueDelay(info)
	}
	return delay
}

func computeQueueDelay(info *unix.TCPInfo) time.Duration {
	microseconds := int64(info.Rtt - min(info.Min_rtt, info.Rtt))
	// Unsent bytes wait for the network only if the congestion window, and not the peer's, holds them back.
	if windowBytes := int64(info.Snd_cwnd) * int64(info.Snd_mss); windowBytes > 0 && int64(info.Snd_wnd) > windowBytes {
		microseconds += int64(info.Notsent_bytes) * int64(info.Rtt) / windowBytes
	}
	return time.Duration(microseconds) * time.Microsecond
}

// getQueueDelay returns what Faults add to a write. The connections with a backlog share the bandwidth.
func (e *emulator) getQueueDelay(c *connection) time.Duration {
	faults := e.transport.faults.Load()
	if faults.BytesPerSecond == 0 {
		return faults.Delay
	}
	sharedBytes := 0
	for _, other := range e.delayed {
		sharedBytes += min(other.delayedOutput.Len(), c.delayedOutput.Len())
	}
	return faults.Delay + faults.getTransferTime(sharedBytes)
}
