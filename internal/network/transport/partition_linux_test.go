package transport

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

// namespaceVariable passes the parent's network namespace to the child process.
const namespaceVariable = "TRANSPORT_TEST_PARENT_NAMESPACE"

// enterNetworkNamespace returns true in a private network namespace. Otherwise it runs the test binary with
// arguments in one, and returns false.
func enterNetworkNamespace(t testing.TB, arguments ...string) bool {
	namespace, err := os.Readlink("/proc/self/ns/net")
	requireNoError(t, err)
	if parent := os.Getenv(namespaceVariable); strings.HasPrefix(parent, "net:") && parent != namespace {
		if err = exec.Command("sh", "-c", "ip link set lo up && nft add table inet partition").Run(); err != nil {
			t.Skipf("ip and nft are required: %v", err)
		}
		return true
	}
	command := exec.Command(os.Args[0], arguments...)
	command.Env = append(os.Environ(), namespaceVariable+"="+namespace)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	output, err := command.CombinedOutput()
	if errors.Is(err, os.ErrPermission) || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("no usable network namespace: %v %s", err, output)
	}
	t.Logf("%s", output)
	requireNoError(t, err)
	return false
}

func applyFirewallRules(t testing.TB, rules string) {
	if output, err := exec.Command("nft", "flush ruleset; "+rules).CombinedOutput(); err != nil {
		t.Fatalf("nft: %v: %s", err, output)
	}
}

// startPartition silently discards all connection attempts, and the packets of the connection that from dialed.
func startPartition(t testing.TB, from, to *testNode) {
	var descriptor int
	from.options.Loop.Call(func() { descriptor = from.peers[to.options.Self].connection.conn.GetDescriptor() })
	address, err := syscall.Getsockname(descriptor)
	requireNoError(t, err)
	port := address.(*syscall.SockaddrInet4).Port
	applyFirewallRules(t, fmt.Sprintf(`table inet partition { chain input { type filter hook input priority 0;
		tcp flags syn drop; tcp sport %d drop; tcp dport %[1]d drop; }; }`, port))
}

func sendForDuration(from, to *testNode, duration time.Duration) {
	for start := time.Now(); time.Since(start) < duration; time.Sleep(2 * time.Millisecond) {
		from.sendSequence(to, 8)
	}
}

func TestHealedPartitionLosesNothing(t *testing.T) {
	if !enterNetworkNamespace(t, "-test.v", "-test.run="+t.Name()) {
		return
	}
	nodes := startCluster(t, "ab")
	nodes[0].sendSequence(nodes[1], 8)
	requireReceivedCount(t, nodes[1], 1)
	startPartition(t, nodes[0], nodes[1])
	sendForDuration(nodes[0], nodes[1], time.Second)
	applyFirewallRules(t, "")
	sendUntilDelivered(t, nodes[0], nodes[1])
	requireReceivedCount(t, nodes[1], int(nodes[0].GetStatistics().MessagesSent))
	requireNoDuplicatesOrFailures(t, nodes...)
}

// BenchmarkRecovery reports the time from a fault, or its end, until a message is delivered.
func BenchmarkRecovery(b *testing.B) {
	if !enterNetworkNamespace(b, "-test.run=^$", "-test.bench="+b.Name(), "-test.benchtime=10x") {
		return
	}
	for name, setUpFault := range map[string]func(b *testing.B, nodes []*testNode, duration time.Duration){
		"injected cut": func(_ *testing.B, nodes []*testNode, _ time.Duration) {
			nodes[0].cutLinks([]layout.NodeID{1}, []layout.NodeID{1})
		},
		"packet cut": func(b *testing.B, nodes []*testNode, _ time.Duration) {
			sendUntilDelivered(b, nodes[2], nodes[0])
			sendUntilDelivered(b, nodes[2], nodes[1])
			startPartition(b, nodes[0], nodes[1])
		},
		"healed partition": func(b *testing.B, nodes []*testNode, duration time.Duration) {
			requireNoError(b, nodes[2].Close())
			startPartition(b, nodes[0], nodes[1])
			sendForDuration(nodes[0], nodes[1], 3*time.Second+duration)
			applyFirewallRules(b, "")
		},
		"restart": func(b *testing.B, nodes []*testNode, duration time.Duration) {
			requireNoError(b, nodes[1].Close())
			sendForDuration(nodes[0], nodes[1], duration)
			restarted, err := Listen(nodes[1].options)
			requireNoError(b, err)
			b.Cleanup(func() { _ = restarted.Close() })
		},
	} {
		b.Run(name, func(b *testing.B) {
			var total, longest time.Duration
			for i := range b.N {
				nodes, _ := createNodes(b, "abc")
				for _, node := range nodes {
					node.options.ZoneRoundTrip = 2 * time.Millisecond
				}
				startNodes(b, nodes...)
				duration := time.Duration(200+i%10*13) * time.Millisecond // varies the phase of the periodic checks
				sendForDuration(nodes[0], nodes[1], duration)
				setUpFault(b, nodes, duration)
				start := time.Now()
				sendUntilDelivered(b, nodes[0], nodes[1])
				elapsed := time.Since(start)
				applyFirewallRules(b, "")
				for _, node := range nodes {
					_, _ = node.Close(), node.scheduler.Stop()
				}
				total, longest = total+elapsed, max(longest, elapsed)
			}
			b.ReportMetric(total.Seconds()*1e3/float64(b.N), "mean-ms")
			b.ReportMetric(longest.Seconds()*1e3, "max-ms")
			b.ReportMetric(0, "ns/op")
		})
	}
}

// BenchmarkPacketLoss reports the round trips of one link that loses packets in both directions.
func BenchmarkPacketLoss(b *testing.B) {
	if !enterNetworkNamespace(b, "-test.run=^$", "-test.bench="+b.Name(), "-test.benchtime=500x") {
		return
	}
	for _, percent := range []int{3, 10} {
		b.Run(fmt.Sprint("percent=", percent), func(b *testing.B) {
			nodes, _ := createNodes(b, "ab")
			nodes[0].options.ZoneRoundTrip = 2 * time.Millisecond
			defer applyFirewallRules(b, "")
			reportPercentiles(b, runRounds(b, nodes, 8000, b.N, func() {
				applyFirewallRules(b, fmt.Sprintf(`table inet loss { chain input { type filter hook input priority 0;
					numgen random mod 100 < %d drop; }; }`, percent))
			}))
		})
	}
}
