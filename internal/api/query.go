package api

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/decode"
)

var (
	pageParameters      = []string{"cursor", "limit"}
	groupPageParameters = []string{"cursor", "limit", "group"}
)

// queryParameters has the parameters that each operation accepts. The other operations accept none.
var queryParameters = map[string][]string{
	"list_customer_orders":  pageParameters,
	"list_customer_charges": pageParameters,
	"list_events":           pageParameters,
	"list_orders":           groupPageParameters,
	"list_charges":          groupPageParameters,
	"list_skus":             groupPageParameters,
	"list_accounts":         groupPageParameters,
	"get_routing":           {"hosted"},
	"check_health":          {"leader_of"},
	"get_profile":           {"debug", "gc", "seconds"},
}

// parseQuery refuses a malformed, unknown or repeated parameter: ignoring a filter would give a wrong answer.
func parseQuery(query []byte, allowedNames []string) (url.Values, error) {
	values, err := url.ParseQuery(string(query))
	if err != nil {
		return nil, fmt.Errorf("the query %s is malformed: %w", decode.Quote(query), err)
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		switch quoted := decode.Quote([]byte(name)); {
		case len(allowedNames) == 0:
			return nil, fmt.Errorf("the query has the unknown parameter %s; this endpoint has no parameters", quoted)
		case !slices.Contains(allowedNames, name):
			return nil, fmt.Errorf("the query has the unknown parameter %s; the parameters are %s", quoted, strings.Join(allowedNames, ", "))
		case len(values[name]) > 1:
			return nil, fmt.Errorf("the query has the parameter %s %d times", quoted, len(values[name]))
		}
	}
	return values, nil
}

// bindQuery sets e.query. It returns false after it has set a problem.
func (e *exchange) bindQuery(query []byte) bool {
	// A wrong path is the more useful error, and a link to the status page may carry any parameter.
	if len(query) == 0 || e.route == &e.server.unrouted || e.route.segments[0] == "status" {
		return true
	}
	var err error
	e.query, err = parseQuery(query, queryParameters[e.route.operation])
	if err != nil {
		e.failInvalid(err.Error())
	}
	return err == nil
}
