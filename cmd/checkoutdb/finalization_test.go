package main

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"heathmoor.example/checkoutdb/internal/core/metadata"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestOutdatedBinaryIsConfirmedAfterNewReports(t *testing.T) {
	outdated, other := errors.New("n5 "+metadata.OutdatedBinaryText), errors.New("another refusal")
	for name, test := range map[string]struct {
		first, later, expected error
	}{
		"just upgraded": {outdated, nil, nil},
		"not upgraded":  {outdated, outdated, outdated},
		"other refusal": {other, nil, other},
	} {
		synctest.Test(t, func(t *testing.T) {
			renewedAt := time.Now().Add(4 * time.Second)
			_, err := confirmOutdatedBinary(t.Context(), func() (*layout.Topology, error) {
				if time.Now().Before(renewedAt) {
					return nil, test.first
				}
				return nil, test.later
			})
			if !errors.Is(err, test.expected) {
				t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
			}
		})
	}
}
