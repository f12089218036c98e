package clustertest

import (
	"math/rand/v2"
	"net"
	"runtime"
	"testing"

	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

const (
	// The blocks lie below the ephemeral port range, so no outgoing connection takes the port of a stopped node.
	// They lie above the ports of clusters that are started by hand, which ignore the locks.
	firstLockPort  = 29000
	firstPort      = firstLockPort + portBlockCount
	portBlockSize  = 40
	portBlockCount = 90

	coresPerCluster = 4
)

var clusterSemaphore = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerCluster))

// ReserveCapacity blocks until the machine has CPU capacity for another cluster, and holds it until the test ends.
// Start calls it. A test must not hold two reservations, because a small machine has only one.
func ReserveCapacity(t testing.TB) {
	clusterSemaphore <- struct{}{}
	t.Cleanup(func() { <-clusterSemaphore })
}

// reserveClusterID keeps two processes from running copies of one fixture at once. Their nodes would share their
// high-water marks, and take each other's disks for rollbacks.
func reserveClusterID(t testing.TB, clusterID string) {
	WaitUntil(t, "no other test runs cluster "+clusterID, func() error {
		lock, err := net.Listen("unix", "@checkoutdb-test-"+clusterID)
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err
	})
}

// ReservePorts returns the first of count consecutive free loopback ports. No other test, in any process, gets them
// before this test ends.
func ReservePorts(t testing.TB, count int) int {
	t.Helper()
	blockCount := (count + portBlockSize - 1) / portBlockSize
	offset := rand.IntN(portBlockCount)
	for i := range portBlockCount {
		block := (offset + i) % portBlockCount
		if block+blockCount > portBlockCount {
			continue
		}
		// The lock on a block is a listener on its lock port, which the kernel releases if the process dies.
		locks, isLocked := listenOnPorts(firstLockPort+block, blockCount)
		if !isLocked {
			continue
		}
		basePort := firstPort + block*portBlockSize
		if arePortsFree(basePort, count) {
			t.Cleanup(func() { closeListeners(locks) })
			return basePort
		}
		closeListeners(locks)
	}
	t.Fatalf("found no %d consecutive free ports", count)
	return 0
}

func arePortsFree(basePort, count int) bool {
	for port := basePort; port < basePort+count; port++ {
		if devcluster.CheckAddressFree(devcluster.FormatLoopbackAddress(port)) != nil {
			return false
		}
	}
	return true
}

func listenOnPorts(basePort, count int) ([]net.Listener, bool) {
	var listeners []net.Listener
	for port := basePort; port < basePort+count; port++ {
		listener, err := net.Listen("tcp", devcluster.FormatLoopbackAddress(port))
		if err != nil {
			closeListeners(listeners)
			return nil, false
		}
		listeners = append(listeners, listener)
	}
	return listeners, true
}

func closeListeners(listeners []net.Listener) {
	for _, listener := range listeners {
		_ = listener.Close()
	}
}
