package httpclient

import (
	"testing"
	"time"
)

func TestSilenceIsDetectedAfterMeasuredRoundTrips(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct{ preface, ping, expected time.Duration }{
		"near":      {2 * ms, 2 * ms, 100 * ms},
		"saturated": {2 * ms, 70 * ms, 180 * ms},
		"paused":    {2 * ms, 10 * time.Second, 260 * ms},
		"distant":   {300 * ms, 300 * ms, 540 * ms},
	} {
		var d silenceDetector
		d.initialize(test.preface)
		for range 100 {
			d.roundTrips.Observe(test.ping)
			if d.advance(false, false) || d.advance(true, true) || d.isSilent() {
				t.Fatalf("%s: an idle or answering connection is silent or sends a PING", name)
			}
		}
		pingCount := 0
		for !d.isSilent() {
			if d.advance(false, true) {
				pingCount++
			}
		}
		if d.duration != test.expected || pingCount != 1 {
			t.Errorf("%s: silent after %v and %d PING frames, expected %v and 1", name, d.duration, pingCount, test.expected)
		}
	}
}
