package schema

import "testing"

// An earlier release's restore could take a group for empty, and its backup would replace its only point by misread items.
func TestFirstRequestOfEarlierReleasesIsRefused(t *testing.T) {
	if _, err := DecodeMaintenance([]byte{1, 0, 0, 0, 0, 0, 0, 0, 0}); err == nil {
		t.Error("action 1 was decoded, expected an error")
	}
	if _, err := DecodeMaintenance([]byte{byte(GetState), 0, 0, 0, 0, 0, 0, 0, 0}); err != nil {
		t.Error(err)
	}
}
