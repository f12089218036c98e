package schema

import (
	"bytes"
	"strings"
	"testing"
)

func TestAttemptKeysSortLikeAttempts(t *testing.T) {
	ascending := []AttemptID{{0, 0}, {1, 255}, {1, 256}, {1, 1<<32 - 1}, {1, 1 << 32}, {1, 1<<48 - 1}, {2, 1}, {1<<32 - 1, 0}}
	for i, id := range ascending {
		key := id.AppendKey(nil)
		if actual := ParseAttemptKey(append([]byte("prefix"), key...)); actual != id || len(key) != AttemptKeySize {
			t.Errorf("attempt %v: the key %x decodes to %v", id, key, actual)
		}
		if i > 0 && (ascending[i-1].Compare(id) >= 0 || bytes.Compare(ascending[i-1].AppendKey(nil), key) >= 0) {
			t.Errorf("expected attempt %v and its key to sort before %v", ascending[i-1], id)
		}
	}
}

func TestOrderIDHasOneText(t *testing.T) {
	const text = "3fff0000000a0001000000ff"
	id := OrderID{Slot: 16383, Attempt: AttemptID{Term: 10, Sequence: 1<<32 + 255}}
	if actual, isValid := ParseOrderID([]byte(text)); !isValid || actual != id || id.String() != text {
		t.Errorf("expected %s in both directions, got %s, %#v and valid=%t", text, id, actual, isValid)
	}
	for _, invalid := range []string{"", text[2:], text + "00", strings.ToUpper(text), "g" + text[1:], "4000" + text[4:]} {
		if actual, isValid := ParseOrderID([]byte(invalid)); isValid {
			t.Errorf("order_id %q: expected a refusal, got %v", invalid, actual)
		}
	}
}
