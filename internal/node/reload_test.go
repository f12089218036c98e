package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/signal"
	"slices"
	"syscall"
	"testing"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/testing/clustertest"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func TestStartingNodeReloadsTokens(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	_, stop := signal.NotifyContext(context.Background(), syscall.SIGHUP) // Run has a handler too.
	defer stop()
	n := newUnstartedNode(t, 0)
	s := &startup{node: n}
	requireSuccess(s.startServer())
	defer s.stopServing()
	revoked, err := operator.NewClient(n.ConfigDirectory)
	requireSuccess(err)
	requireSuccess(n.config.StartTokenRotation(config.AdminToken))
	requireSuccess(n.config.FinishTokenRotation(config.AdminToken))
	requireSuccess(syscall.Kill(os.Getpid(), syscall.SIGHUP))
	clustertest.WaitUntil(t, "the revoked token is refused", func() error {
		_, err := revoked.GetStatus(t.Context(), n.self)
		if refusal, isRefusal := errors.AsType[*operator.ResponseError](err); !isRefusal || refusal.StatusCode != http.StatusUnauthorized {
			return errors.Join(errors.New("expected the status 401"), err)
		}
		return nil
	})
}

// newUnstartedNode returns the last node of a new cluster.
func newUnstartedNode(t *testing.T, gatewayCount int) *node {
	n := &node{Options: Options{ConfigDirectory: t.TempDir(), DataDirectory: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	roles := slices.Concat(slices.Repeat([]string{"order"}, 5), slices.Repeat([]string{"payment"}, 5), slices.Repeat([]string{"gateway"}, gatewayCount))
	port := clustertest.ReservePorts(t, 2*len(roles))
	var topology config.Topology
	for i, role := range roles {
		topology.Nodes = append(topology.Nodes, config.Node{
			Name: fmt.Sprint("node-", i), Role: role, Zone: fmt.Sprint("zone-", i%3),
			PeerAddress: devcluster.FormatLoopbackAddress(port + 2*i), APIAddress: devcluster.FormatLoopbackAddress(port + 2*i + 1),
		})
	}
	var err error
	if n.config, err = config.Create(n.ConfigDirectory, topology); err != nil {
		t.Fatal(err)
	}
	n.layout, n.self = n.config.Layout, n.config.Nodes[len(roles)-1]
	n.Name, n.generations = n.self.Name, listGenerations(n.config)
	return n
}
