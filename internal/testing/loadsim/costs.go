package loadsim

import "time"

// Costs describes a type of machine. Durations are CPU time unless their names say otherwise.
// journal/experiments/testing/simulator-costs.md has the calibration.
type Costs struct {
	// WakeUp is paid by a thread that was idle, and Iteration by each pass of its loop.
	WakeUp, Iteration time.Duration
	// SocketKiB is paid by both ends, and includes TLS.
	SocketWrite, SocketRead, SocketKiB time.Duration
	// Handshake is paid by a process for its first message to each peer.
	Handshake time.Duration
	// Message is paid for each message or event that an actor receives, and RPC for each request or response in it.
	Message, RPC time.Duration
	// Request covers parsing and answering an HTTP request. Refusal replaces it for a 429 before the body is parsed.
	Request, Refusal, RequestKiB time.Duration
	// UnroutedRefusal is a 429 over HTTP/2 that opens no stream.
	UnroutedRefusal time.Duration
	// CoordinationKiB is paid for the stream batches that a coordinator sends, and ApplyKiB for committed entries.
	CoordinationKiB, ApplyKiB time.Duration
	StoreAccess               time.Duration
	Sync, LogKiB              time.Duration
	// RecentRowAccess, unless it is 0, replaces StoreAccess for a row that is in the processor's cache.
	RecentRowAccess time.Duration
	// VoteKiB is paid for the stream batches that a participant's leader receives.
	VoteKiB time.Duration
	// PageFaultKiB is paid for the part of a write to a peer that exceeds residentBytes.
	PageFaultKiB time.Duration
	// These are paid by the tunnel of each machine that a packet leaves or enters. There is none if TunnelPacket is 0.
	TunnelWakeUp, TunnelPacket, TunnelKiB time.Duration
	// SpeedRatio, unless it is 0, is that of the fastest machine to the slowest, which has MaxStealPercent.
	SpeedRatio, MaxStealPercent float64

	// SlowSyncLatency is the mean of what one sync in slowSyncPeriod takes longer.
	SyncLatency, SlowSyncLatency time.Duration
	// MaxResumeLatency bounds the delay of a packet that finds the tunnel idle, which is a tenth of the idle time.
	MaxResumeLatency time.Duration
	// LocalRoundTrip applies within a zone and to clients.
	LocalRoundTrip, ZoneRoundTrip time.Duration
	NetworkMbitPerSecond          float64
	DiskMiBPerSecond              float64
}

// NewLoopbackCosts returns the costs of nodes that share one large machine, as those of `checkoutdb dev` do.
func NewLoopbackCosts() Costs {
	const us = time.Microsecond
	return Costs{
		WakeUp: 55 * us, Iteration: 8 * us, SocketWrite: 45 * us, SocketRead: 12 * us, SocketKiB: 1200,
		Message: 5 * us, RPC: 300, Request: 3 * us, Refusal: 2 * us, UnroutedRefusal: 300, RequestKiB: 10 * us,
		CoordinationKiB: 20 * us, ApplyKiB: 8 * us, StoreAccess: 200, Sync: 160 * us, LogKiB: 700,
		SyncLatency: 500 * us, LocalRoundTrip: 200 * us, ZoneRoundTrip: 2200 * us, NetworkMbitPerSecond: 10_000, DiskMiBPerSecond: 500,
	}
}

// NewSmallVMCosts returns the costs of separate virtual machines with one or two cores and a tunnelled network.
func NewSmallVMCosts() Costs {
	const us = time.Microsecond
	costs := NewLoopbackCosts()
	costs.WakeUp, costs.SocketWrite, costs.SocketRead, costs.SocketKiB, costs.Sync = 150*us, 60*us, 30*us, 4*us, 220*us
	costs.LocalRoundTrip, costs.ZoneRoundTrip, costs.NetworkMbitPerSecond = 2000*us, 2000*us, 2_000
	return costs
}

// NewMeasuredVMCosts returns the costs that were fitted to clusters of 10 and 100 such machines, with the tunnel as a
// process of its own and with unequal speeds.
func NewMeasuredVMCosts() Costs {
	const us = time.Microsecond
	return Costs{
		WakeUp: 130 * us, Iteration: 8 * us, SocketWrite: 30 * us, SocketRead: 12 * us, SocketKiB: 2 * us,
		Message: 5 * us, RPC: 400, Request: 5 * us, Refusal: 2 * us, UnroutedRefusal: 300, RequestKiB: 10 * us,
		CoordinationKiB: 30 * us, ApplyKiB: 16 * us, StoreAccess: 500, RecentRowAccess: 125,
		Sync: 250 * us, LogKiB: 700, VoteKiB: 14 * us, PageFaultKiB: 10 * us,
		TunnelWakeUp: 140 * us, TunnelPacket: 25 * us, TunnelKiB: 3 * us, SpeedRatio: 2, MaxStealPercent: 20,
		SyncLatency: 500 * us, SlowSyncLatency: 2000 * us, LocalRoundTrip: 1200 * us, ZoneRoundTrip: 1200 * us,
		MaxResumeLatency: 2000 * us, NetworkMbitPerSecond: 4_000, DiskMiBPerSecond: 500,
	}
}

func scaleByKiB(cost time.Duration, byteCount int) time.Duration {
	return cost * time.Duration(byteCount) / 1024
}

// Conditions degrade one machine. The zero value is a healthy one.
type Conditions struct {
	// Delay is added to everything that the machine sends.
	Delay time.Duration
	// LossPercent and MbitPerSecond apply to its peer traffic, in each direction.
	LossPercent, MbitPerSecond float64
	IOPS                       float64
	// StoppedPercent stops the process for that share of every stopPeriod, as a CPU quota does. 100 is a pause.
	StoppedPercent int
	// Slowdown multiplies all CPU times.
	Slowdown float64
}

const stopPeriod = 100 * time.Millisecond

// Usage counts what a machine has consumed.
type Usage struct {
	// CPU includes TunnelCPU.
	CPU, TunnelCPU                                time.Duration
	WakeUpCount, WriteCount, SyncCount, SentBytes int
}

func (u *Usage) add(other Usage, sign int) {
	u.CPU += other.CPU * time.Duration(sign)
	u.TunnelCPU += other.TunnelCPU * time.Duration(sign)
	u.WakeUpCount += other.WakeUpCount * sign
	u.WriteCount += other.WriteCount * sign
	u.SyncCount += other.SyncCount * sign
	u.SentBytes += other.SentBytes * sign
}
