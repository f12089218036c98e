// Package topology has the simulator's scenarios for the metadata group, the topology's distribution and replacements.
package topology

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
