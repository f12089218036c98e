package node

import (
	"context"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
)

func TestStolenTimeCountsTwiceAndIsForgottenSlowly(t *testing.T) {
	for _, test := range []struct {
		name                           string
		interval                       cpuTicks
		loadedPercent                  int
		minIdlePercent, maxIdlePercent int
	}{
		{"other processes", cpuTicks{others: 20.5, total: 100}, 20, 0, 1},
		{"hypervisor", cpuTicks{stolen: 20.25, total: 100}, 40, 30, 39},
	} {
		var estimate pressureEstimate
		for range 30 {
			estimate.addInterval(cpuTicks{}, test.interval)
		}
		if percent := estimate.getPercent(); percent != test.loadedPercent {
			t.Errorf("%s: the pressure is %d%%, expected %d%%", test.name, percent, test.loadedPercent)
		}
		for range 10 {
			estimate.addInterval(cpuTicks{}, cpuTicks{total: 100})
		}
		if percent := estimate.getPercent(); percent < test.minIdlePercent || percent > test.maxIdlePercent {
			t.Errorf("%s: the pressure after 10 idle intervals is %d%%, expected %d%% to %d%%", test.name, percent, test.minIdlePercent, test.maxIdlePercent)
		}
	}
}

func TestPressureReportsResumeAfterDescriptorShortage(t *testing.T) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		t.Fatal(err)
	}
	synctest.Test(t, func(t *testing.T) {
		r, err := newRouter(0, []*layout.Group{{}}, 1)
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = r.scheduler.Stop() }()
		n := &node{router: r}
		host := n.router.drivers[message.ReplicationPort]
		countReports := func(descriptorLimit uint64) int {
			if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: descriptorLimit, Max: limit.Max}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(2 * pressureInterval)
			synctest.Wait()
			host.mutex.Lock()
			defer host.mutex.Unlock()
			return len(host.mailbox)
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go n.reportPressure(ctx)
		synctest.Wait()
		if before, after := countReports(0), countReports(limit.Cur); after == before {
			t.Errorf("no report followed the %d before the shortage ended", before)
		}
	})
}
