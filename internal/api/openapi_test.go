package api

import (
	"os"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"heathmoor.example/checkoutdb/internal/api/render"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// TestOpenAPIHasEveryEndpointAndCode complements e2e/openapi_test.go, which can only check what the file lists.
func TestOpenAPIHasEveryEndpointAndCode(t *testing.T) {
	content, err := os.ReadFile("../../docs/openapi.yaml")
	requireNoError(t, err)
	var document struct {
		Paths      map[string]map[string]yaml.Node
		Components struct {
			Schemas map[string]struct{ Enum []string }
		}
	}
	requireNoError(t, yaml.Unmarshal(content, &document))
	for _, endpoint := range listEndpoints(true) {
		route := new(Server).newRoute(endpoint)
		method, path := route.method, route.path
		if route.isStatusPage() || strings.HasPrefix(path, "/debug/") {
			continue
		}
		var operation struct{ Tags []string }
		node := document.Paths[path][strings.ToLower(method)]
		requireNoError(t, node.Decode(&operation))
		expectEqual(t, "tag of "+endpoint.pattern, []string{"open", "storefront", "admin", "metrics", "events", "admin"}[endpoint.role], strings.Join(operation.Tags, ","))
	}
	var codes []string
	for outcome := range render.OutcomeCount {
		if outcome != render.Outcome(schema.OK) && outcome != render.Outcome(schema.NotLeader) {
			codes = append(codes, outcome.String())
		}
	}
	expectEqual(t, "codes", strings.Join(codes, ","), strings.Join(document.Components.Schemas["Code"].Enum, ","))
}
