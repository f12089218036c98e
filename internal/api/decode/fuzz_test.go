package decode

import (
	"bytes"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"heathmoor.example/checkoutdb/internal/model/schema"
)

// referenceCheckout keeps scalars raw, because the library would read null as a zero value.
type referenceCheckout struct {
	Lines []struct {
		SKU       string         `json:"sku"`
		Quantity  jsontext.Value `json:"quantity"`
		UnitPrice jsontext.Value `json:"unit_price"`
	} `json:"lines"`
	Tax      jsontext.Value     `json:"tax"`
	Shipping jsontext.Value     `json:"shipping"`
	Discount jsontext.Value     `json:"discount"`
	Metadata map[string]*string `json:"metadata"`
}

// decodeReference implements DecodeCheckout with the library's parser and arbitrary-precision arithmetic.
func decodeReference(body []byte) (cart schema.Cart, isValid bool) {
	parsed := referenceCheckout{Tax: jsontext.Value("0"), Shipping: jsontext.Value("0"), Discount: jsontext.Value("0")}
	isValid = json.Unmarshal(body, &parsed, json.RejectUnknownMembers(true)) == nil && len(parsed.Lines) >= 1 && len(parsed.Lines) <= maxLineCount
	parseInteger := func(raw jsontext.Value, minimum int64) int64 {
		value, err := strconv.ParseInt(string(raw), 10, 64)
		isValid = isValid && err == nil && value >= minimum && value <= schema.MaxAmount
		return value
	}
	cart = schema.Cart{Tax: parseInteger(parsed.Tax, 0), Shipping: parseInteger(parsed.Shipping, 0), Discount: parseInteger(parsed.Discount, 0)}
	sum, quantities := big.NewInt(cart.Tax+cart.Shipping), map[string]int64{}
	for _, raw := range parsed.Lines {
		line := schema.Line{SKU: []byte(raw.SKU), Quantity: parseInteger(raw.Quantity, 1), UnitPrice: parseInteger(raw.UnitPrice, 0)}
		cart.Lines = append(cart.Lines, line)
		sum.Add(sum, new(big.Int).Mul(big.NewInt(line.Quantity), big.NewInt(line.UnitPrice)))
		quantities[raw.SKU] += line.Quantity
		isValid = isValid && CheckName(line.SKU) == nil && quantities[raw.SKU] <= schema.MaxAmount
	}
	metadataSize := 0
	for _, name := range slices.Sorted(maps.Keys(parsed.Metadata)) {
		value := parsed.Metadata[name]
		if value == nil {
			return cart, false
		}
		cart.Metadata = append(cart.Metadata, schema.MetadataEntry{Name: []byte(name), Value: []byte(*value)})
		metadataSize += max(len(name)+len(*value), 1)
	}
	return cart, isValid && metadataSize <= maxMetadataSize && sum.Cmp(big.NewInt(schema.MaxAmount)) <= 0 && sum.Int64() >= cart.Discount
}

const typicalCheckout = `{"lines":[{"sku":"TENT-2P","quantity":1,"unit_price":12900}],"tax":1032,"shipping":0,"discount":0,"metadata":{"cart":"c-81"}}`

func FuzzCheckoutMatchesLibrary(f *testing.F) {
	f.Add([]byte(typicalCheckout))
	f.Add([]byte(formatCart(` , "tax" : -0, "metadata":{"":"\ud83d\ude00é\n","\u0061":""}`)))
	f.Add([]byte(formatCart(`,"metadata":null`)))
	for body := range invalidCheckouts {
		f.Add([]byte(body))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		actual := schema.Request{Operation: schema.Checkout}
		err := new(Decoder).DecodeCheckout(body, &actual)
		cart, isValid := decodeReference(body)
		expected := schema.Request{Operation: schema.Checkout, Cart: cart}
		if isValid != (err == nil) || isValid && !bytes.Equal(actual.Append(nil), expected.Append(nil)) {
			t.Fatalf("expected valid=%v and %+v, got error %v and %+v", isValid, cart, err, actual.Cart)
		}
	})
}

func FuzzBatchFramingMatchesLibrary(f *testing.F) {
	f.Add([]byte(`{"checkouts":[` + formatItem("a", ``) + `, 1,{"lines":[{"x":[]}]},"]",` + formatItem("b", `,"metadata":{"a":1}`) + `]}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		results, err := listBatchResults(string(body))
		var parsed struct {
			Checkouts []jsontext.Value `json:"checkouts"`
		}
		expectedErr := json.Unmarshal(body, &parsed, json.RejectUnknownMembers(true), jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true))
		if err == nil && (expectedErr != nil || len(results) != len(parsed.Checkouts)) {
			t.Fatalf("expected %d items and error %v, got %d items", len(parsed.Checkouts), expectedErr, len(results))
		}
		isStrictlyValid := json.Unmarshal(body, &parsed, json.RejectUnknownMembers(true)) == nil && parsed.Checkouts != nil && len(parsed.Checkouts) <= schema.MaxBatchSize
		if err != nil && isStrictlyValid {
			t.Fatalf("expected %d items, got error %v", len(parsed.Checkouts), err)
		}
	})
}

func BenchmarkDecodeCheckout(b *testing.B) {
	var decoder Decoder
	var request schema.Request
	for body := []byte(typicalCheckout); b.Loop(); {
		if err := decoder.DecodeCheckout(body, &request); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkTokenizeCheckout is a lower bound for any decoder built on jsontext: it neither converts nor validates.
func BenchmarkTokenizeCheckout(b *testing.B) {
	var decoder jsontext.Decoder
	var input bytes.Buffer
	for body := []byte(typicalCheckout); b.Loop(); {
		input = *bytes.NewBuffer(body)
		decoder.Reset(&input)
		for isFirst := true; isFirst || decoder.StackDepth() > 0; isFirst = false {
			if _, err := decoder.ReadToken(); err != nil {
				b.Fatal(err)
			}
		}
	}
}
