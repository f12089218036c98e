// Package e2e tests the checkoutdb binary and real multi-process clusters of it.
package e2e

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }
