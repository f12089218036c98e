package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"heathmoor.example/checkoutdb/internal/testing/slowdns"
)

func TestClientConnectsAfterSlowNameResolution(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, `{"sku":"tent"}`) }))
	defer server.Close()
	c, err := New(Config{Endpoints: []string{strings.Replace(server.URL, "127.0.0.1", slowdns.FormatHost(3*time.Second), 1)}, Token: "token", DisableRouting: true})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if sku, err := c.GetSKU(t.Context(), "tent"); err != nil || sku.SKU != "tent" {
		t.Fatalf("GetSKU returned %+v and the error %v", sku, err)
	}
}
