// Package resize has the simulator's runs and scenarios with resizes.
package resize

import (
	"flag"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var seedCount = flag.Uint64("resize-seed-count", 40, "the number of seeds of TestRandomFaultsWithResizes")

func TestMain(m *testing.M) { sim.Main(m) }

func TestRandomFaultsWithResizes(t *testing.T) {
	counters := sim.RunSeedsWith(t, sim.RunWithResizes, *sim.FirstSeed, *seedCount, "-resize-seed-count")
	for _, name := range []string{
		"activated order groups", "activated inventory groups", "activated payment groups", "activated groups with several sources",
		"aborted cutovers", "deleted groups", "damaged disks", "cursors that left a retired group", "cancelled resizes",
	} {
		if *seedCount >= 40 && counters[name] == 0 {
			t.Errorf("the seeds never reached %q", name)
		}
	}
}

func TestRandomFaultsWithResizesAfterUpgrade(t *testing.T) {
	sim.RunSeedsWith(t, sim.RunWithResizesAfterUpgrade, *sim.FirstSeed, (*seedCount+1)/2, "-resize-seed-count")
}
