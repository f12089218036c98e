package operator

import (
	"maps"
	"sync"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/layout"
)

// retirementStore has the retired keys that one command knows of, and keeps them in its configuration directory for later
// ones. It is safe for concurrent use.
type retirementStore struct {
	// config is nil if nothing is stored.
	config *config.Config
	mutex  sync.Mutex
	// keys is immutable, and nil until a command has received a committed topology.
	keys config.RetiredKeys
}

func (s *retirementStore) getKeys() config.RetiredKeys {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.keys
}

// recordTopology adds the retirements of topology. If isCurrent, it also drops those that topology lacks, which the cluster
// has given up by a return to earlier disks.
func (s *retirementStore) recordTopology(topology *layout.Topology, isCurrent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	keys := config.ListRetiredKeys(topology)
	if !isCurrent {
		keys = keys.Merge(s.keys)
	}
	if s.keys != nil && maps.Equal(keys, s.keys) {
		return
	}
	if s.keys = keys; s.config == nil {
		return
	}
	if !isCurrent {
		stored, _ := s.config.LoadRetiredKeys() // Another command may have added some.
		keys = keys.Merge(stored)
	}
	_ = s.config.SaveRetiredKeys(keys) // Commands also work in a read-only directory, where each learns them again.
}
