package operator

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestBinariesAreCheckedAtEachNode(t *testing.T) {
	const upgraded, previous, unreachable = `,"max_cluster_version":2}`, `}`, `invalid`
	for suffixes, expected := range map[[2]string]string{
		{upgraded, upgraded}: "<nil>", {previous, previous}: "<nil>", {upgraded, unreachable}: "<nil>", {upgraded, previous}: "n1 must be upgraded",
	} {
		cluster := &config.Config{Layout: &layout.Layout{Groups: []layout.Group{{Members: [layout.ReplicaCount]layout.NodeID{0, 1}}}}}
		for i, suffix := range suffixes {
			server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprintf(w, `{"node":"n%d"%s`, i, suffix) }))
			t.Cleanup(server.Close)
			cluster.Nodes = append(cluster.Nodes, config.Node{ID: layout.NodeID(i), Name: fmt.Sprint("n", i), APIAddress: server.Listener.Addr().String()})
		}
		access := AdminAccess{Config: cluster}
		if err := access.NewClient(&http.Transport{DisableKeepAlives: true}, time.Minute).CheckBinaries(t.Context()); !strings.HasPrefix(fmt.Sprint(err), expected) {
			t.Errorf("with the statuses %q, the error is %v, expected %s", suffixes, err, expected)
		}
	}
}
