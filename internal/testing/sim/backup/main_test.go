// Package backup has the simulator's scenarios for backups, restores and stopped writes.
package backup

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
