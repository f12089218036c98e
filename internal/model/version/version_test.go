package version

import "testing"

func TestCheckPeerNeedsSupportForHighestActiveVersion(t *testing.T) {
	for name, test := range map[string]struct {
		first, second Offer
		isCompatible  bool
	}{
		"same release":            {Offer{Range{1, 1}, 1}, Offer{Range{1, 1}, 1}, true},
		"during an upgrade":       {Offer{Range{1, 1}, 1}, Offer{Range{1, 2}, 1}, true},
		"during a finalization":   {Offer{Range{1, 2}, 1}, Offer{Range{1, 2}, 2}, true},
		"old binary after it":     {Offer{Range{1, 1}, 1}, Offer{Range{1, 2}, 2}, false},
		"next release after it":   {Offer{Range{2, 3}, 2}, Offer{Range{1, 2}, 2}, true},
		"skipped release":         {Offer{Range{2, 3}, 2}, Offer{Range{1, 1}, 1}, false},
		"hello without a version": {Offer{}, Offer{Range{1, 1}, 1}, false},
	} {
		for _, err := range []error{test.first.CheckPeer(test.second), test.second.CheckPeer(test.first)} {
			if (err == nil) != test.isCompatible {
				t.Errorf("%s: error = %v, expected compatibility %t", name, err, test.isCompatible)
			}
		}
	}
}

func TestGateNeverFalls(t *testing.T) {
	var gate Gate
	if !gate.Allows(Initial) || gate.Allows(2) {
		t.Fatalf("a new gate has version %d, expected %d", gate.GetActive(), Initial)
	}
	gate.Activate(3)
	gate.Activate(2)
	if !gate.Allows(3) || gate.Allows(4) {
		t.Fatalf("the gate has version %d, expected 3", gate.GetActive())
	}
}
