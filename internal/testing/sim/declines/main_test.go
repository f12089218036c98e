// Package declines has the simulator's scenarios for declines, deadlines and departed clients.
package declines

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
