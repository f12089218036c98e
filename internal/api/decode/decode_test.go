package decode

import (
	"fmt"
	"reflect"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

const validLine = `{"sku":"a","quantity":1,"unit_price":100}`

func formatCart(members string) string { return `{"lines":[` + validLine + `]` + members + `}` }

func formatLine(quantity, unitPrice string) string {
	return `{"lines":[{"sku":"a","quantity":` + quantity + `,"unit_price":` + unitPrice + `}]}`
}

func repeatElement(element string, count int) string {
	return strings.Repeat(element+",", count-1) + element
}

// invalidCheckouts maps each body to a part of its error.
var invalidCheckouts = map[string]string{
	``:                                 "the body is not valid JSON: expected an object at byte 0, got EOF",
	`[]`:                               "the body must be an object, got []",
	`{}`:                               `the body lacks the required field "lines"`,
	`{"lines":[]}`:                     "lines must have 1 to 100 elements, got 0",
	`{"lines":[null]}`:                 "lines[0] must be an object, got null",
	`{"lines":[` + validLine + `,]}`:   "lines[1] is not valid JSON",
	`{"lines":[{"sku":"a"}]}`:          `lines[0] lacks the required field "quantity"`,
	`{"lines":[{"sku":".."}]}`:         `lines[0].sku must not be ".."`,
	`{"lines":[{"sku":"\u0085"}]}`:     "lines[0].sku must be UTF-8 without control characters",
	`{"lines":[{"sku":"\ud800"}]}`:     "lines[0].sku must be a JSON string of valid UTF-8",
	`{"lines":[{"sku":"` + "\xff\"}]}": "lines[0].sku must be a JSON string of valid UTF-8",

	formatCart(``) + "x":                             "expected the end of the body",
	formatCart(``) + "\x00":                          "expected the end of the body",
	formatCart(`,`):                                  "expected a member name",
	formatCart(`,"TAX":1`):                           `unknown field "TAX"`,
	formatCart(`,"tax":1,"t\u0061x":1`):              `the field "tax" twice`,
	formatCart(`,"tax":null`):                        "tax must be an integer from 0 to 9007199254740991, got null",
	formatCart(`,"tax":- 1`):                         "tax is not valid JSON",
	formatCart(`,"discount":101`):                    "discount 101 exceeds lines + tax + shipping = 100",
	formatCart(`,"tax":9007199254740991`):            "lines + tax + shipping = 9007199254741091",
	formatCart(`,"metadata":{"a":1}`):                `metadata must be a string at "a", got 1`,
	formatCart(`,"metadata":{"a":"","b":"","a":""}`): `metadata has the name "a" twice`,

	formatLine("-7", "1"):                   "lines[0].quantity must be an integer from 1 to 9007199254740991, got -7",
	formatLine("1.0", "1"):                  "got 1.0",
	formatLine("1E2", "1"):                  "got 1E2",
	formatLine("01", "1"):                   "lines[0].quantity",
	formatLine("18446744073709551617", "1"): "got 18446744073709551617",
	formatLine("4294967296", "4294967296"):  "whose product exceeds",

	formatCart(`,"metadata":{"a":"` + strings.Repeat("x", 2048) + `"}`):                              "at most 2048 bytes",
	`{"lines":[` + repeatElement(validLine, 101) + `]}`:                                              "lines has more than 100 elements",
	`{"lines":[` + repeatElement(`{"sku":"a","quantity":9007199254740991,"unit_price":0}`, 2) + `]}`: `summed quantity above 9007199254740991 for sku "a"`,
}

func TestCheckoutErrorsNameFieldAndValue(t *testing.T) {
	var decoder Decoder
	for body, expected := range invalidCheckouts {
		if err := decoder.DecodeCheckout([]byte(body), &schema.Request{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("body %.100q: expected an error with %q, got %v", body, expected, err)
		}
	}
}

func TestCheckoutIsUnescapedAndMetadataIsSorted(t *testing.T) {
	body := ` { "metadata" : {"b":"\"é\"", "a":"\u0031"}, "shipping":2, "lines":[{"unit_price":7, "sku":"x\/y", "quantity":3}], "tax":1, "discount":24 } `
	expected := schema.Cart{
		Lines: []schema.Line{{SKU: []byte("x/y"), Quantity: 3, UnitPrice: 7}}, Tax: 1, Shipping: 2, Discount: 24,
		Metadata: []schema.MetadataEntry{{Name: []byte("a"), Value: []byte("1")}, {Name: []byte("b"), Value: []byte(`"é"`)}},
	}
	var request schema.Request
	if err := new(Decoder).DecodeCheckout([]byte(body), &request); err != nil || !reflect.DeepEqual(request.Cart, expected) {
		t.Fatalf("expected %+v, got %+v and error %v", expected, request.Cart, err)
	}
}

func formatItem(customer, members string) string {
	return formatCart(fmt.Sprintf(`,"customer_id":%q,"idempotency_key":"k"%s`, customer, members))
}

func listBatchResults(body string) (results []string, err error) {
	var request schema.Request
	err = new(Decoder).DecodeBatch([]byte(body), &request, func(itemErr error) {
		if itemErr != nil {
			results = append(results, itemErr.Error())
		} else {
			results = append(results, fmt.Sprintf("%s %d", request.Owner, request.Cart.GetTotal()))
		}
	})
	return results, err
}

func TestInvalidBatchItemDoesNotAffectOthers(t *testing.T) {
	items := []string{
		formatItem("a", `,"tax":5`), formatItem("b", `,"tax":{"x":[1,"]}"],"x":2}`), `7`, formatCart(``),
		`{"lines":[{"sku":"a","quantity":0}]}`, formatItem("c", ``),
	}
	expected := []string{
		"a 105", `checkouts[1].tax must be an integer from 0 to 9007199254740991, got {"x":[1,"]}"],"x":2}`,
		"checkouts[2] must be an object, got 7", `checkouts[3] lacks the required field "customer_id"`,
		"checkouts[4].lines[0].quantity must be an integer from 1 to 9007199254740991, got 0", "c 100",
	}
	if actual, err := listBatchResults(`{"checkouts":[` + strings.Join(items, " , ") + `]}`); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("expected %q, got %q and error %v", expected, actual, err)
	}
}

func TestInvalidBatchIsRefused(t *testing.T) {
	for body, expected := range map[string]string{
		`{"checkouts":[{"lines":[}]}`:                        "checkouts[0] is not valid JSON",
		`{"checkouts":[],"checkouts":[]}`:                    "twice",
		`{"checkouts":[` + repeatElement("1", 1001) + `]}`:   "more than 1000 elements",
		`{"checkouts":[` + strings.Repeat("[", 1<<20) + `]}`: "checkouts[0] is not valid JSON",
	} {
		if _, err := listBatchResults(body); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("body %.50q: expected an error with %q, got %v", body, expected, err)
		}
	}
}

func TestUnquoteKey(t *testing.T) {
	for header, expected := range map[string]string{
		`k`: `k`, `"k"`: `k`, `""`: ``, `"`: `"`, `"a\"b\\"`: `a"b\`, `"a"b"`: `"a"b"`, `"a\"`: `"a\"`, `"a\n"`: `"a\n"`,
	} {
		if actual := UnquoteKey([]byte(header)); string(actual) != expected {
			t.Errorf("header %s: expected %s, got %s", header, expected, actual)
		}
	}
}

func TestUnescapeSegment(t *testing.T) {
	if actual, err := UnescapeSegment([]byte("a%2Fb+%252f%c3%a9")); err != nil || string(actual) != "a/b+%2fé" {
		t.Errorf("expected a/b+%%2fé, got %q and error %v", actual, err)
	}
	for _, segment := range []string{"%", "a%2", "%zz"} {
		if actual, err := UnescapeSegment([]byte(segment)); err == nil {
			t.Errorf("segment %q: expected an error, got %q", segment, actual)
		}
	}
}
