// Package contention has the simulator's scenarios for contended rows and sell-outs.
package contention

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
