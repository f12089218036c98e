// Package commit has the simulator's scenarios for two-phase commit, retries and reads.
package commit

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
