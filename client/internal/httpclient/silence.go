package httpclient

import (
	"encoding/binary"
	"time"

	"heathmoor.example/checkoutdb/internal/base/rtt"
)

const (
	// pingDelay is how long a busy connection receives nothing before it sends a PING.
	pingDelay = 2 * SweepInterval
	// minPingTimeout covers the scheduling delays of a busy machine.
	minPingTimeout = 3 * SweepInterval
	// maxSilence, plus the round trip of the prefaces, bounds the time in which silence is detected. It also applies to
	// a host's first dial, which has no measured round trip.
	maxSilence = 240 * time.Millisecond
	// redialTimeout is the silence after which the end of one exchange closes the connection for all.
	redialTimeout = time.Second
)

// silenceDetector tells an unreachable or paused server from one that is slow to answer, by the round trips of PING frames.
type silenceDetector struct {
	// duration is counted in sweeps, so that a pause of this process is not attributed to the server.
	duration       time.Duration
	maxPingTimeout time.Duration
	roundTrips     rtt.Estimator
}

func (d *silenceDetector) initialize(prefaceRoundTrip time.Duration) {
	d.maxPingTimeout = maxSilence - pingDelay + prefaceRoundTrip
	d.roundTrips.Observe(prefaceRoundTrip)
}

// advance runs at each sweep.
func (d *silenceDetector) advance(hasReceived, isBusy bool) (isPingDue bool) {
	if hasReceived {
		d.duration = 0
	} else if isBusy {
		d.duration += SweepInterval
	}
	return isBusy && d.duration == pingDelay
}

func (d *silenceDetector) isSilent() bool {
	return d.duration >= pingDelay+d.roundTrips.GetTimeout(minPingTimeout, d.maxPingTimeout)
}

// A PING that is no transfer marker carries its send time, which its acknowledgement repeats.
func encodePingTime(sentAt time.Duration) (payload [8]byte) {
	binary.BigEndian.PutUint64(payload[:], uint64(sentAt))
	return payload
}

func decodePingTime(payload [8]byte) time.Duration {
	return time.Duration(binary.BigEndian.Uint64(payload[:]))
}
