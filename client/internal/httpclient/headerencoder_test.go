package httpclient

import (
	"net/http"
	"slices"
	"testing"

	"golang.org/x/net/http2/hpack"
)

func TestHeaderBlockHasOnlyItsOwnCluster(t *testing.T) {
	for _, tableSize := range []uint32{0, 100, 250, initialTableBytes} {
		var encoder headerEncoder
		encoder.initialize(&Host{scheme: "http", address: "node:1", pool: &Pool{Authorization: "Bearer token"}})
		encoder.setTableLimit(tableSize)
		decoder := hpack.NewDecoder(tableSize, nil)
		for _, cluster := range []string{"a", "a", "a", "", "", "b", "a", "b", "b", "b", "", "a"} {
			expected := []hpack.HeaderField{
				{Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "node:1"}, {Name: ":method", Value: http.MethodGet}, {Name: ":path", Value: "/"},
				{Name: "authorization", Value: "Bearer token"}, {Name: "content-type", Value: "application/json"},
			}
			if cluster != "" {
				expected = append(expected, hpack.HeaderField{Name: "checkoutdb-cluster", Value: cluster})
			}
			actual, err := decoder.DecodeFull(encoder.encode(&Request{Method: http.MethodGet, Path: []byte("/"), Cluster: cluster}))
			if err != nil || !slices.Equal(actual, expected) {
				t.Fatalf("a table of %d bytes gave %v and error %v, expected %v", tableSize, actual, err, expected)
			}
		}
	}
}
