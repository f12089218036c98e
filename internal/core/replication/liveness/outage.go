package liveness

import "time"

// maxOutageRecovery covers the probes and the log write that were in progress during an outage.
const maxOutageRecovery = time.Second

// outage is a gap between a member's probes that the load known at its start did not explain: a pause of either node, or a
// partition. The first latencies after it measure the gap, and coincide with the load of catching up.
type outage struct {
	duration    time.Duration
	recoveredAt time.Time
}

// observeGap takes the arrival times of two consecutive probes.
func (o *outage) observeGap(previous, now time.Time, loadAllowance time.Duration) {
	gap := now.Sub(previous)
	if previous.IsZero() || gap < minSilence+loadAllowance || gap < o.duration && now.Before(o.recoveredAt) {
		return
	}
	o.duration, o.recoveredAt = gap, now.Add(min(gap, maxOutageRecovery))
}

// distortsLatency takes the arrival time of a probe.
// It is false if loadAllowance shows that the gap was a long iteration, which is reported only after its end.
func (o *outage) distortsLatency(heardAt time.Time, loadAllowance time.Duration) bool {
	return heardAt.Before(o.recoveredAt) && loadAllowance < min(latencyFactor*o.duration, maxAllowance)
}
