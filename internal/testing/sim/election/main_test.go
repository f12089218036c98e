// Package election has the simulator's scenarios for failovers and the choice of leaders.
package election

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
