package loadsim

import "time"

// Costs describes a type of machine. Durations are CPU time unless their names say otherwise.
// journal/simulator-costs.md has the calibration.
type Costs struct {
	// WakeUp is paid by a thread that was idle, and Iteration by each pass of its loop.
	WakeUp, Iteration time.Duration
	// SocketKiB is paid by both ends, and includes TLS.
	SocketWrite, SocketRead, SocketKiB time.Duration
	// Message is paid for each message or event that an actor receives, and RPC for each request or response in it.
	Message, RPC time.Duration
	// Request covers parsing and answering an HTTP request. Refusal replaces it for a 429 before the body is parsed.
	Request, Refusal, RequestKiB time.Duration
	// UnroutedRefusal is a 429 over HTTP/2 for which only the header block is decoded.
	UnroutedRefusal time.Duration
	// CoordinationKiB is paid for the stream batches that a coordinator sends, and ApplyKiB for committed entries.
	CoordinationKiB, ApplyKiB time.Duration
	StoreAccess               time.Duration
	Sync, LogKiB              time.Duration

	SyncLatency time.Duration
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
		Message: 5 * us, RPC: 300, Request: 3 * us, Refusal: 2 * us, UnroutedRefusal: 500, RequestKiB: 10 * us,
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
	CPU                                           time.Duration
	WakeUpCount, WriteCount, SyncCount, SentBytes int
}

func (u *Usage) add(other Usage, sign int) {
	u.CPU += other.CPU * time.Duration(sign)
	u.WakeUpCount += other.WakeUpCount * sign
	u.WriteCount += other.WriteCount * sign
	u.SyncCount += other.SyncCount * sign
	u.SentBytes += other.SentBytes * sign
}
