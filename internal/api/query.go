package api

import (
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/api/decode"
)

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
	// A link to the status page may carry any parameter.
	if len(query) == 0 || e.route.isStatusPage() {
		return true
	}
	var err error
	e.query, err = parseQuery(query, e.route.queryNames)
	if err != nil {
		e.failInvalid(err.Error())
	}
	return err == nil
}

// parseBoolParameter returns false for an absent parameter. If isValid is false, it has set a problem.
func (e *exchange) parseBoolParameter(name string) (value, isValid bool) {
	text := e.query.Get(name)
	if e.query.Has(name) && text != "true" && text != "false" {
		e.failInvalid(name + " must be true or false, got " + decode.Quote([]byte(text)))
		return false, false
	}
	return text == "true", true
}
