package e2e

import (
	"errors"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"go.yaml.in/yaml/v3"

	"heathmoor.example/checkoutdb/internal/testing/clustertest"
)

// sendAPIRequest returns the response, whose body is closed, and its content. An empty key sends no Idempotency-Key.
func sendAPIRequest(t *testing.T, method, requestURL, token, key, body string, headers ...string) (http.Response, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, requestURL, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+token)
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	for header := range slices.Chunk(headers, 2) {
		request.Header.Set(header[0], header[1])
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	content, err := io.ReadAll(response.Body)
	if err = errors.Join(err, response.Body.Close()); err != nil {
		t.Fatal(err)
	}
	return *response, string(content)
}

// openAPIChecker sends requests, and validates them and their responses against docs/openapi.yaml.
type openAPIChecker struct {
	t          *testing.T
	cluster    *clustertest.Cluster
	document   map[string]any
	compiler   *jsonschema.Compiler
	parameters map[string]string
	isTested   map[string]bool
}

// closeObjectSchemas makes an undocumented response field an error. The file allows them for clients' sake.
func closeObjectSchemas(value any) {
	switch node := value.(type) {
	case map[string]any:
		if node["type"] == "object" && node["properties"] != nil {
			node["additionalProperties"] = false
		}
		for _, child := range node {
			closeObjectSchemas(child)
		}
	case []any:
		for _, child := range node {
			closeObjectSchemas(child)
		}
	}
}

// findNode returns the object at a JSON pointer, or nil.
func (c *openAPIChecker) findNode(pointer string) map[string]any {
	node := c.document
	for _, name := range strings.Split(pointer, "/")[1:] {
		node, _ = node[strings.ReplaceAll(name, "~1", "/")].(map[string]any)
	}
	return node
}

func (c *openAPIChecker) validateContent(pointer, mediaType, body string) any {
	c.t.Helper()
	schema, err := c.compiler.Compile("urn:openapi#" + (&url.URL{Fragment: pointer + "/content/" + strings.ReplaceAll(mediaType, "/", "~1") + "/schema"}).EscapedFragment())
	c.cluster.RequireNoError(err)
	var value any = body
	if strings.HasSuffix(mediaType, "json") {
		value, err = jsonschema.UnmarshalJSON(strings.NewReader(body))
		c.cluster.RequireNoError(err)
	}
	if err := schema.Validate(value); err != nil {
		c.t.Errorf("%s does not describe %s: %v", pointer, body, err)
	}
	return value
}

// check sends "METHOD TEMPLATE" with the least privileged token that the file allows, and returns the JSON response.
func (c *openAPIChecker) check(expectedStatus int, target, key, body string, headers ...string) map[string]any {
	c.t.Helper()
	method, path, _ := strings.Cut(target, " ")
	template, _, _ := strings.Cut(path, "?")
	pointer := "/paths/" + strings.ReplaceAll(template, "/", "~1") + "/" + strings.ToLower(method)
	operation := c.findNode(pointer)
	if operation == nil {
		c.t.Fatalf("%s is not documented", target)
	}
	c.isTested[method+" "+template] = true
	if isKeyed := strings.Contains(fmt.Sprint(operation["parameters"]), "idempotency_key"); isKeyed != (key != "") {
		c.t.Errorf("%s: the file requires a key: %v; the request has %q", target, isKeyed, key)
	}
	if body != "" && expectedStatus != http.StatusBadRequest {
		c.validateContent(pointer+"/requestBody", "application/json", body)
	}
	path = regexp.MustCompile(`{\w+}`).ReplaceAllStringFunc(path, func(name string) string { return url.PathEscape(c.parameters[name]) })
	token := map[string]string{"[admin]": c.cluster.Tokens.Admin[0], "[storefront]": c.cluster.Tokens.Storefront[0],
		"[metrics]": c.cluster.Tokens.Metrics[0], "[events]": c.cluster.Tokens.Events[0]}[fmt.Sprint(operation["tags"])]
	var response http.Response
	var content string
	clustertest.WaitUntil(c.t, target+" has an outcome", func() error {
		response, content = sendAPIRequest(c.t, method, c.cluster.ListAPIURLs()[0]+path, token, key, body, headers...)
		if response.Header.Get("Retry-After") != "" {
			return errors.New(content)
		}
		return nil
	})
	if response.StatusCode != expectedStatus {
		c.t.Fatalf("%s: expected status %d, got %d with %s", target, expectedStatus, response.StatusCode, content)
	}
	if expectedStatus == http.StatusBadRequest {
		pointer += "/responses/default"
	} else {
		pointer += "/responses/" + strconv.Itoa(expectedStatus)
	}
	if reference, isReference := c.findNode(pointer)["$ref"].(string); isReference {
		pointer = strings.TrimPrefix(reference, "#")
	}
	mediaType, _, err := mime.ParseMediaType(response.Header.Get("Content-Type"))
	c.cluster.RequireNoError(err)
	document, _ := c.validateContent(pointer, mediaType, content).(map[string]any)
	return document
}

func TestServerMatchesOpenAPI(t *testing.T) {
	t.Parallel()
	c := &openAPIChecker{
		t: t, cluster: clustertest.Start(t, clustertest.Options{}), compiler: jsonschema.NewCompiler(), isTested: map[string]bool{},
		parameters: map[string]string{"{customer_id}": "ann/1", "{sku}": "TENT 2P", "{key}": "k1", "{order_id}": "unknown", "{group}": "unknown"},
	}
	content, err := os.ReadFile("../docs/openapi.yaml")
	c.cluster.RequireNoError(errors.Join(err, yaml.Unmarshal(content, &c.document)))
	closeObjectSchemas(c.document)
	c.compiler.AssertFormat()
	c.cluster.RequireNoError(c.compiler.AddResource("urn:openapi", c.document))

	const customer = "/v1/customers/{customer_id}"
	const lines = `"lines":[{"sku":"TENT 2P","quantity":1,"unit_price":100}]`
	for _, path := range []string{"/v1/skus/{sku}", "/v1/skus/{sku}/availability", "/v1/orders/{order_id}", "/v1/charges/{order_id}", customer + "/account", customer + "/checkouts/{key}", customer + "/keys/{key}"} {
		c.check(404, "GET "+path, "", "")
	}
	c.check(200, "POST /v1/skus", "", `{"skus":[{"sku":"TENT 2P","price":100,"stock":2,"purchase_limit":5},{"sku":"PEG","price":1,"stock":0}]}`)
	c.check(200, "POST /v1/accounts", "", `{"accounts":[{"customer_id":"ann/1","balance":1000}]}`)
	c.check(200, "POST /v1/lookups/skus", "", `{"names":["TENT 2P","absent"]}`)
	c.check(200, "POST /v1/lookups/availability", "", `{"names":["TENT 2P","absent"]}`)
	c.check(200, "POST /v1/lookups/accounts", "", `{"names":["ann/1","absent"]}`)
	order := c.check(201, "POST "+customer+"/checkouts", "k1", `{`+lines+`,"tax":8,"shipping":5,"discount":1,"metadata":{"cart":"c"}}`)
	c.parameters["{order_id}"] = order["order_id"].(string)
	c.check(422, "POST "+customer+"/checkouts", "k1", `{`+lines+`}`)
	c.check(402, "POST "+customer+"/checkouts", "k2", `{`+lines+`,"tax":5000}`)
	c.check(409, "POST "+customer+"/checkouts", "k3", `{"lines":[{"sku":"PEG","quantity":1,"unit_price":1}]}`)
	c.check(400, "POST "+customer+"/checkouts", "k4", `{}`)
	c.check(200, "POST /v1/checkouts/batch", "", `{"checkouts":[{"customer_id":"ann/1","idempotency_key":"k5",`+lines+`},{"customer_id":"bob","idempotency_key":"k",`+lines+`}]}`)
	c.check(201, "POST "+customer+"/deposits", "deposit", `{"amount":5}`)
	c.check(409, "POST "+customer+"/deposits", "large deposit", `{"amount":9007199254740991}`)
	c.check(201, "POST "+customer+"/withdrawals", "withdrawal", `{"amount":5}`)
	c.check(402, "POST "+customer+"/withdrawals", "large withdrawal", `{"amount":5000}`)
	c.check(201, "POST /v1/skus/{sku}/adjustments", "a1", `{"delta":3}`)
	c.check(409, "POST /v1/skus/{sku}/adjustments", "a2", `{"delta":-30}`)
	c.check(201, "POST /v1/orders/{order_id}/refunds", "part", `{"amount":1,"lines":[{"sku":"TENT 2P","quantity":1}],"restock":true}`)
	c.check(409, "POST /v1/orders/{order_id}/refunds", "excess", `{"amount":1000000,"restock":true}`)
	c.check(200, "GET /v1/events?partition=0/1&wait=1", "", "")
	c.check(200, "GET /v1/orders?created_from=2020-01-01T00:00:00Z&created_before=2200-01-01T00:00:00Z", "", "")
	c.check(201, "POST /v1/orders/{order_id}/refunds", "refund", `{"restock":true}`)
	c.check(409, "POST /v1/orders/{order_id}/refunds", "second refund", `{"restock":false}`)
	c.parameters["{hold_id}"] = "unknown"
	c.check(404, "GET /v1/holds/{hold_id}", "", "")
	c.check(404, "POST /v1/holds/{hold_id}/release", "", "")
	holdID := c.check(201, "POST "+customer+"/holds", "hold", `{`+lines+`,"ttl_seconds":600}`)["hold_id"].(string)
	c.check(422, "POST "+customer+"/holds", "hold", `{`+lines+`,"ttl_seconds":1}`)
	c.check(409, "POST "+customer+"/holds", "declined hold", `{"lines":[{"sku":"PEG","quantity":1,"unit_price":1}],"ttl_seconds":1}`)
	c.parameters["{hold_id}"], c.parameters["{key}"] = holdID, "hold"
	c.check(200, "GET /v1/holds/{hold_id}", "", "")
	c.check(200, "GET "+customer+"/keys/{key}", "", "")
	c.check(200, "POST "+customer+"/checkouts/{key}/cancel", "", "")
	c.check(201, "POST "+customer+"/checkouts", "held checkout", `{`+lines+`,"hold_id":"`+holdID+`"}`)
	c.check(200, "POST /v1/holds/{hold_id}/release", "", "")
	c.check(200, "GET /v1/holds", "", "")
	c.check(428, "PATCH /v1/skus/{sku}", "", `{"price":120}`)
	c.check(412, "PATCH /v1/skus/{sku}", "", `{"price":120}`, "If-Match", `"stale"`)
	for _, preference := range []string{"return=minimal", "return=representation"} {
		etag := sendSKURequest(t.Context(), c.cluster, 0, "GET /v1/skus/TENT%202P", "", "").etag
		c.check(200, "PATCH /v1/skus/{sku}", "", `{"price":120,"purchase_limit":null,"on_sale":false}`, "If-Match", etag, "Prefer", preference)
	}
	for _, c.parameters["{key}"] = range []string{"deposit", "withdrawal", "refund"} {
		c.check(422, "POST "+customer+"/checkouts/{key}/cancel", "", "")
		c.check(200, "GET "+customer+"/keys/{key}", "", "")
	}
	c.check(201, "POST /v1/skus/{sku}/adjustments", "k1", `{"delta":1}`)
	for _, c.parameters["{key}"] = range []string{"a1", "a2"} {
		c.check(200, "GET /v1/skus/{sku}/keys/{key}", "", "")
	}
	c.parameters["{key}"] = "deposit"
	c.check(404, "GET /v1/skus/{sku}/keys/{key}", "", "")
	for _, c.parameters["{key}"] = range []string{"unused", "k3", "k1"} {
		c.check(200, "POST "+customer+"/checkouts/{key}/cancel", "", "")
		c.check(200, "GET "+customer+"/keys/{key}", "", "")
	}
	c.check(404, "POST /v1/groups/{group}/maintenance", "", "")
	c.check(400, "POST /v1/topology/changes", "", `{"settings": {"dead_node_timeout": "1s"}}`)
	c.check(409, "POST /v1/bootstrap", "", `{"disk_id": "other"}`)
	c.check(200, "POST /v1/recover-quorum", "", `{"lost": ["order-1"]}`)
	c.check(200, "PUT /v1/faults", "", `{"drop_to":[]}`)
	if c.check(200, "GET /v1/orders?limit=1", "", "")["next_cursor"] == nil {
		t.Error("expected a next_cursor after 1 of 2 orders")
	}

	for template, item := range c.findNode("/paths") {
		for method := range item.(map[string]any) {
			if method == "get" {
				c.check(200, "GET "+template, "", "")
			} else if target := strings.ToUpper(method) + " " + template; method != "parameters" && !c.isTested[target] {
				t.Errorf("%s is documented but not tested", target)
			}
		}
	}
}
