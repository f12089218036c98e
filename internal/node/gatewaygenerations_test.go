package node

import (
	"errors"
	"log/slog"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

func TestGatewayStartsWithSharedDirectoryOnlyIfItsClusterFileIsUpToDate(t *testing.T) {
	directory := t.TempDir()
	createGateway := func(name string, generation layout.Generation) *node {
		n := &node{config: &config.Config{ClusterID: "cluster"}, generations: layout.Generations{0, generation}}
		n.Name, n.DataDirectory, n.Logger = name, directory, slog.New(slog.DiscardHandler)
		return n
	}
	owner := createGateway("gateway-1", 1)
	if err := owner.saveGatewayGenerations(owner.generations); err != nil {
		t.Fatal(err)
	}
	for _, openError := range []error{store.ErrInUse, store.ErrWrongIdentity} {
		if err := createGateway("gateway-2", 1).loadGatewayGenerations(); err != nil {
			t.Errorf("with the stored generation: %v", err)
		}
		if err := createGateway("gateway-2", 0).loadGatewayGenerations(); !errors.Is(err, openError) {
			t.Errorf("with an older generation: %v, expected %v", err, openError)
		}
		if err := owner.closeDisk(); err != nil {
			t.Fatal(err)
		}
	}
}
