package jsonscan

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
)

const document = ` { "a\"" : "x\\" , "b":[1,{"c":"]\"}"}],"d":12, "e":{}}`

func TestScannerSplitsMembers(t *testing.T) {
	var actual []string
	scanner := New([]byte(document))
	for scanner.Next() {
		actual = append(actual, string(scanner.Name), string(scanner.Value))
	}
	expected := []string{`a\"`, `"x\\"`, "b", `[1,{"c":"]\"}"}]`, "d", "12", "e", "{}"}
	if !slices.Equal(actual, expected) || !scanner.IsComplete() {
		t.Fatalf("got %q, expected %q", actual, expected)
	}
}

func TestTruncatedInputIsIncomplete(t *testing.T) {
	for length := range len(document) {
		scanner := New([]byte(document[:length]))
		for scanner.Next() {
			scanner.GetText()
		}
		if scanner.IsComplete() {
			t.Errorf("%q was reported as complete", document[:length])
		}
	}
}

func FuzzValueEndsWhereEncodingJSONEndsIt(f *testing.F) {
	for shift := range 9 {
		f.Add("[" + strings.Repeat(" ", shift) + document + `,"|{\u00fb[\\\"é",[[]]]`)
	}
	f.Fuzz(func(t *testing.T, value string) {
		value = strings.TrimSpace(value)
		if !json.Valid([]byte(value)) {
			return
		}
		if end := skipValue([]byte(value+`,"]"]`), 0); end != len(value) {
			t.Errorf("the value ends at offset %d, expected %d", end, len(value))
		}
	})
}
