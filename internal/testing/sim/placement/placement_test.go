// Package placement has the simulator's runs on busy machines.
package placement

import (
	"flag"
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

var seedCount = flag.Uint64("placement-seed-count", 200, "the number of seeds of TestSpreadLeadersKeepGuarantees")

func TestMain(m *testing.M) { sim.Main(m) }

func TestSpreadLeadersKeepGuarantees(t *testing.T) {
	counters := sim.RunSeedsWith(t, sim.RunWithLoad, *sim.FirstSeed, *seedCount, "-placement-seed-count")
	if name := "readings with three leaders in a set"; *seedCount >= 200 && counters[name] < 10*int(*seedCount) {
		t.Errorf("%d seeds had %d %s, expected ten per seed", *seedCount, counters[name], name)
	}
}
