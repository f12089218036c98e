package client

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestLoopbackAliasDoesNotExposeTheToken(t *testing.T) {
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	defer server.Close()
	endpoint := newIdleClient(t, server.URL).endpoints[0]
	if _, err := endpoint.poll(fullRoutingPath); err != nil {
		t.Fatal(err)
	}
	source := &node{scheme: "http", address: "alias.example:7000", host: endpoint.host, bulkHost: endpoint.bulkHost}
	for address, expected := range map[string]string{"192.0.2.1:7200": "https", "alias.example:7200": "http"} {
		if actual := getScheme(address, source); actual != expected {
			t.Errorf("the scheme for %s is %s, expected %s", address, actual, expected)
		}
	}
}
