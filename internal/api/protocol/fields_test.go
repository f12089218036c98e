package protocol

import (
	"testing"

	"golang.org/x/net/http/httpguts"
)

func TestValidatorsAgreeWithNetHTTPForEveryByteAndPosition(t *testing.T) {
	for position := range 20 {
		for c := range 256 {
			text := []byte("abcdefghijklmnopqrs~")
			text[position] = byte(c)
			if IsFieldValue(text) != httpguts.ValidHeaderFieldValue(string(text)) || IsToken(text) != httpguts.ValidHeaderFieldName(string(text)) {
				t.Errorf("%q: IsFieldValue is %v and IsToken is %v", text, IsFieldValue(text), IsToken(text))
			}
		}
	}
}
