// Package recovery has the simulator's scenarios for damaged disks and the recovery of a group.
package recovery

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
