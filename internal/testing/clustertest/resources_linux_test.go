package clustertest

import (
	"os/exec"
	"sync"
	"testing"

	"heathmoor.example/checkoutdb/internal/tools/devcluster"
)

func TestReservedPortStaysFreeDuringForks(t *testing.T) {
	port := ReservePorts(t, 1)
	if other := ReservePorts(t, 1); other == port {
		t.Fatalf("port %d was reserved twice", port)
	}
	var forks sync.WaitGroup
	t.Cleanup(forks.Wait)
	forks.Go(func() {
		for t.Context().Err() == nil {
			_ = exec.Command("true").Run()
		}
	})
	for i := range 5000 {
		if err := devcluster.CheckAddressFree(devcluster.FormatLoopbackAddress(port)); err != nil {
			t.Fatalf("check %d: %v", i, err)
		}
	}
}
