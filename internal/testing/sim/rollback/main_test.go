// Package rollback has the simulator's scenarios for old disks, copies and the comparison of groups.
package rollback

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
