package transport

import (
	"os/exec"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestQueueDelayExcludesDistanceAndSlowReader(t *testing.T) {
	for name, test := range map[string]struct {
		info     unix.TCPInfo
		expected time.Duration
	}{
		"distant peer":   {unix.TCPInfo{Rtt: 140_000, Min_rtt: 140_000, Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 64_000}, 0},
		"no sample":      {unix.TCPInfo{Min_rtt: 1<<32 - 1}, 0},
		"router's queue": {unix.TCPInfo{Rtt: 102_000, Min_rtt: 2000, Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 64_000}, 100 * time.Millisecond},
		"kernel's queue": {unix.TCPInfo{Rtt: 2000, Min_rtt: 2000, Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 64_000, Notsent_bytes: 500_000}, 100 * time.Millisecond},
		"slow reader":    {unix.TCPInfo{Rtt: 2000, Min_rtt: 2000, Snd_cwnd: 10, Snd_mss: 1000, Snd_wnd: 4000, Notsent_bytes: 500_000}, 0},
	} {
		if actual := computeQueueDelay(&test.info); actual != test.expected {
			t.Errorf("%s: the delay is %v, expected %v", name, actual, test.expected)
		}
	}
}

// requireQueueDelay keeps a backlog of a second in a link of 1 MB/s.
func requireQueueDelay(t *testing.T, from, to *testNode) {
	t.Helper()
	sentCount := 0
	requireCondition(t, "the queue delay exceeds 200 ms", func() bool {
		for ; sentCount < len(to.getReceived())+20; sentCount++ {
			from.sendSequence(to, 50_000)
		}
		var delay time.Duration
		from.options.Loop.Call(func() { delay = from.MeasureQueueDelay(to.options.Self) })
		return delay > 200*time.Millisecond
	})
}

func TestEmulatedBandwidthCausesQueueDelay(t *testing.T) {
	nodes := startCluster(t, "aa")
	nodes[0].SetFaults(Faults{BytesPerSecond: 1e6})
	requireQueueDelay(t, nodes[0], nodes[1])
}

func TestFullLinkCausesQueueDelay(t *testing.T) {
	if !enterNetworkNamespace(t, "-test.v", "-test.run="+t.Name()) {
		return
	}
	if err := exec.Command("sh", "-c", "ip link set lo mtu 1500 && tc qdisc add dev lo root tbf rate 8mbit burst 16k latency 500ms").Run(); err != nil {
		t.Skipf("tc and its tbf discipline are required: %v", err)
	}
	nodes := startCluster(t, "aa")
	requireQueueDelay(t, nodes[0], nodes[1])
}
