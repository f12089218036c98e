package bench

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"heathmoor.example/checkoutdb/client"
)

func TestAuditStartsAgainAfterCutover(t *testing.T) {
	var isReplaced atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Path == "/v1/routing":
			_, _ = io.WriteString(w, `{"groups": [{"group": "inventory-0", "kind": "inventory"}]}`)
		case !isReplaced.Swap(true):
			w.WriteHeader(http.StatusGone)
			_, _ = io.WriteString(w, `{"status": 410, "code": "cursor_invalidated"}`)
		default:
			_, _ = io.WriteString(w, `{"data": [], "next_cursor": null}`)
		}
	}))
	defer server.Close()
	var result Result
	err := result.RunAudit(t.Context(), client.Config{Endpoints: []string{server.URL}, Token: "token", DisableRouting: true, DisableHTTP2: true})
	if err != nil || !isReplaced.Load() || result.Audit == nil {
		t.Errorf("got the report %+v and the error %v, expected a report after the 410", result.Audit, err)
	}
}
