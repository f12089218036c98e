package decode

import (
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

func TestHoldErrorsNameFieldAndValue(t *testing.T) {
	const lines = `"lines":[{"sku":"a","quantity":2,"unit_price":9007199254740991}]`
	for body, expected := range map[string]string{
		`{"ttl_seconds":1}`:                   `lacks the required field "lines"`,
		`{` + lines + `,"ttl_seconds":86401}`: "ttl_seconds must be an integer from 1 to 86400, got 86401",
		`{` + lines + `,"ttl_seconds":1}`:     "whose product exceeds",
		`{"tax":1}`:                           `unknown field "tax"`,
	} {
		if err := new(Decoder).DecodeHold([]byte(body), &schema.Request{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("body %s: expected an error with %q, got %v", body, expected, err)
		}
	}
}

func decodeSale(startsAt, endsAt string) (*schema.Sale, error) {
	var request schema.Request
	err := new(Decoder).DecodePatch([]byte(`{"sale":{"price":5,"starts_at":`+startsAt+`,"ends_at":`+endsAt+`}}`), &request)
	return request.Patch.Sale, err
}

func TestSaleTimesAreRoundedUpAndChecked(t *testing.T) {
	const start = `"1970-01-01T00:00:01.0001Z"`
	expected := &schema.Sale{Interval: schema.Interval{StartsAt: 1001, EndsAt: 2000}, Price: 5, PurchaseLimit: schema.NoPurchaseLimit}
	if sale, err := decodeSale(start, `"1970-01-01t01:00:02+01:00"`); err != nil || !sale.Equal(expected) {
		t.Errorf("expected %+v, got %+v and error %v", expected, sale, err)
	}
	for endsAt, expected := range map[string]string{
		start:                         "sale must have starts_at before ends_at",
		`"2027-02-01T10:00:00"`:       `sale.ends_at must be an RFC 3339 time from 1970 to 9999, such as 2027-02-01T09:00:00Z, got "2027-02-01T10:00:00"`,
		`"9999-12-31T23:59:59-01:00"`: "sale.ends_at must be an RFC 3339 time",
		`1800000000`:                  "sale.ends_at must be a string, got 1800000000",
	} {
		if _, err := decodeSale(start, endsAt); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("ends_at %s: expected an error with %q, got %v", endsAt, expected, err)
		}
	}
}
