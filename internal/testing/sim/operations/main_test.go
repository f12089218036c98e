// Package operations shows that a new kind of write needs only an operation.Spec. It has its own test binary, because a
// registration lasts for the process.
package operations

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/sim"
)

func TestMain(m *testing.M) { sim.Main(m) }
