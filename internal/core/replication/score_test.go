package replication

import (
	"testing"

	"heathmoor.example/checkoutdb/internal/core/replication/liveness"
	"heathmoor.example/checkoutdb/internal/core/replication/placement"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

func TestConditionOutweighsPreferenceAndRank(t *testing.T) {
	previous := -1
	for condition := liveness.Healthy; condition <= liveness.Ineligible; condition++ {
		for preference := range placement.PreferenceCount {
			for rank := range layout.ReplicaCount {
				score := computeScore(condition, preference, rank)
				if score <= previous {
					t.Errorf("condition %d, preference %d and rank %d have the score %d, expected more than %d", condition, preference, rank, score, previous)
				}
				previous = score
			}
		}
	}
}
