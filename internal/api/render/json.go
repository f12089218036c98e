// Package render appends the JSON bodies of the HTTP API to a buffer, without allocating.
package render

import (
	"strconv"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"heathmoor.example/checkoutdb/internal/base/ascii"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// In each function of this file, prefix is the literal JSON text before the value, such as `,"total":`.

func appendString(buffer []byte, prefix string, text []byte) []byte {
	if ascii.CountUnescaped(text) == len(text) {
		return append(append(append(append(buffer, prefix...), '"'), text...), '"')
	}
	return appendText(buffer, prefix, text)
}

func appendText[Text string | []byte](buffer []byte, prefix string, text Text) []byte {
	// The only error is invalid UTF-8 in an error message's excerpt, which AppendQuote replaces with U+FFFD.
	buffer, _ = jsontext.AppendQuote(append(buffer, prefix...), text)
	return buffer
}

// AppendInteger appends prefix and value.
func AppendInteger(buffer []byte, prefix string, value int64) []byte {
	if buffer = append(buffer, prefix...); uint64(value) < 10 {
		return append(buffer, byte('0'+value))
	}
	return strconv.AppendInt(buffer, value, 10)
}

// AppendBool appends prefix and value.
func AppendBool(buffer []byte, prefix string, value bool) []byte {
	return strconv.AppendBool(append(buffer, prefix...), value)
}

func appendOrderID(buffer []byte, prefix string, id schema.OrderID) []byte {
	buffer, _ = id.AppendText(append(append(buffer, prefix...), '"')) // AppendText never fails.
	return append(buffer, '"')
}

// appendTimestamp appends RFC 3339 UTC with three fractional digits. It starts from time.RFC3339, because the time
// package has a fast path for that layout and none for fixed fractions.
func appendTimestamp(buffer []byte, prefix string, unixMilliseconds int64) []byte {
	timestamp := time.UnixMilli(unixMilliseconds).UTC()
	buffer = timestamp.AppendFormat(append(append(buffer, prefix...), '"'), time.RFC3339)
	fraction := timestamp.Nanosecond() / int(time.Millisecond)
	return append(buffer[:len(buffer)-len("Z")], '.', byte('0'+fraction/100), byte('0'+fraction/10%10), byte('0'+fraction%10), 'Z', '"')
}

// timestampCache has the last result of appendTimestamp. The checkouts of one batch have few different times.
type timestampCache struct {
	unixMilliseconds int64
	text             []byte
}

func (c *timestampCache) appendTimestamp(buffer []byte, prefix string, unixMilliseconds int64) []byte {
	if c.text == nil || c.unixMilliseconds != unixMilliseconds {
		c.unixMilliseconds, c.text = unixMilliseconds, appendTimestamp(c.text[:0], "", unixMilliseconds)
	}
	return append(append(buffer, prefix...), c.text...)
}

// appendStatus takes a nil status for the response to a checkout, whose replay must equal an earlier release's response.
func appendStatus(buffer []byte, status *schema.RefundStatus, total int64) []byte {
	if status == nil {
		return append(buffer, `,"status":"committed"`...)
	}
	buffer = AppendInteger(buffer, `,"refunded_amount":`, status.GetRefundedAmount(total))
	if !status.IsRefunded {
		return append(buffer, `,"status":"committed"`...)
	}
	buffer = append(buffer, `,"status":"refunded"`...)
	if status.RefundedAt != 0 {
		buffer = appendTimestamp(buffer, `,"refunded_at":`, status.RefundedAt)
	}
	return buffer
}
