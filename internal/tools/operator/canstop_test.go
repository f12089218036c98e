package operator

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestCanStopIgnoresRetiredGroupsOfPreviousRelease(t *testing.T) {
	const retired, active = "the replica of order-0 receives no new commits", "the replica of order-1 receives no new commits"
	for detail, isAllowed := range map[string]bool{retired: true, active: false, retired + "\n" + active: false, "": false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(w).Encode(ResponseError{Detail: detail})
		}))
		t.Cleanup(server.Close)
		groups := []layout.Group{{Name: "order-0", State: layout.RetiredGroup}, {ID: 1, Name: "order-1"}}
		access := AdminAccess{Config: &config.Config{Layout: &layout.Layout{Groups: groups}, Nodes: []config.Node{{Name: "a", APIAddress: server.Listener.Addr().String()}}}}
		client := access.NewClient(&http.Transport{DisableKeepAlives: true}, time.Minute)
		if err := client.CheckCanStop(t.Context(), &Report{Nodes: make([]NodeReport, 1)}, []string{"b"}); (err == nil) != isAllowed {
			t.Errorf("with the detail %q, CheckCanStop returned %v", detail, err)
		}
	}
}
