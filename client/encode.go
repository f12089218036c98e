package client

import (
	"cmp"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

func isPrintableASCII(text string) bool {
	for i := range len(text) {
		if text[i] < ' ' || text[i] > '~' {
			return false
		}
	}
	return true
}

// The client checks only what it could not send unchanged; the server checks the rest.
func validateKey(key string) error {
	if len(key) == 0 || len(key) > 255 || !isPrintableASCII(key) {
		return newInvalidRequestError("idempotency key %.300q must be 1 to 255 printable ASCII characters", key)
	}
	return nil
}

func validateName(field, name string) error {
	if len(name) == 0 || len(name) > 128 || !utf8.ValidString(name) {
		return newInvalidRequestError("%s %.200q must be 1 to 128 bytes of UTF-8", field, name)
	}
	return nil
}

// formatKeyHeader quotes a key that a header parser would otherwise trim or unquote.
func formatKeyHeader(key string) string {
	if key[0] == '"' || key[0] == ' ' || key[len(key)-1] == ' ' {
		return strconv.Quote(key)
	}
	return key
}

func appendPathSegment(buffer []byte, segment string) []byte {
	if segment == "." || segment == ".." {
		return append(buffer, strings.Repeat("%2E", len(segment))...)
	}
	return append(buffer, url.PathEscape(segment)...)
}

// buildPath returns /v1/collection/name, followed by the suffixes.
func buildPath(collection, name string, suffixes ...string) []byte {
	path := appendPathSegment(append(append(append(make([]byte, 0, 96), "/v1/"...), collection...), '/'), name)
	for _, suffix := range suffixes {
		path = appendPathSegment(append(path, '/'), suffix)
	}
	return path
}

// appendCheckout appends r as a request body or, with its customer and key, as an item of a batch.
func appendCheckout(buffer []byte, r *CheckoutRequest, isBatchItem bool) ([]byte, error) {
	if err := cmp.Or(validateName("customer_id", r.CustomerID), validateKey(r.IdempotencyKey)); err != nil {
		return buffer, err
	}
	start := len(buffer)
	var textErr error
	appendText := func(prefix, text string) {
		var err error
		if buffer, err = jsontext.AppendQuote(append(buffer, prefix...), text); err != nil {
			textErr = newInvalidRequestError("sku, hold_id, authorization or metadata text %.200q is not valid UTF-8", text)
		}
	}
	appendInteger := func(prefix string, value int64) { buffer = strconv.AppendInt(append(buffer, prefix...), value, 10) }

	buffer = append(buffer, `{"lines":[`...)
	for i, line := range r.Lines {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		appendText(`{"sku":`, line.SKU)
		appendInteger(`,"quantity":`, line.Quantity)
		appendInteger(`,"unit_price":`, line.UnitPrice)
		buffer = append(buffer, '}')
	}
	buffer = append(buffer, ']')
	if r.Tax != 0 {
		appendInteger(`,"tax":`, r.Tax)
	}
	if r.Shipping != 0 {
		appendInteger(`,"shipping":`, r.Shipping)
	}
	if r.Discount != 0 {
		appendInteger(`,"discount":`, r.Discount)
	}
	if r.Payment != (Payment{}) {
		appendText(`,"payment":{"authorization":`, r.Payment.Authorization)
		appendInteger(`,"amount":`, r.Payment.Amount)
		buffer = append(buffer, '}')
	}
	if r.HoldID != "" {
		appendText(`,"hold_id":`, r.HoldID)
	}
	if len(r.Metadata) > 0 {
		prefix := `,"metadata":{`
		for name, value := range r.Metadata {
			appendText(prefix, name)
			appendText(":", value)
			prefix = ","
		}
		buffer = append(buffer, '}')
	}
	if size := len(buffer) + 1 - start; size > maxBodyBytes {
		detail := fmt.Sprintf("the checkout body is %d bytes; the limit is %d", size, maxBodyBytes)
		return buffer[:start], &APIError{StatusCode: http.StatusRequestEntityTooLarge, Code: RequestTooLarge, Detail: detail}
	}
	if isBatchItem {
		appendText(`,"customer_id":`, r.CustomerID)
		appendText(`,"idempotency_key":`, r.IdempotencyKey)
	}
	return append(buffer, '}'), textErr
}
