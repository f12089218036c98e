package layout

import (
	"fmt"
	"slices"
)

// GroupState is the stage in the life of a group. It only increases, so any two copies of a topology can be merged.
type GroupState int8

const (
	// PlannedGroup has no replicas yet. Its ID is reserved once a quorum of every replica set knows it.
	PlannedGroup GroupState = iota - 2
	// ImportingGroup copies the rows of the groups that it will replace.
	ImportingGroup
	// ActiveGroup serves its slots.
	ActiveGroup
	// RetiredGroup keeps its files, and serves only its feed.
	RetiredGroup
	// DeletedGroup has no replicas any more. Its ID is never used again.
	DeletedGroup
)

var groupStateNames = []string{"planned", "importing", "active", "retired", "deleted"}

func (s GroupState) String() string { return groupStateNames[s-PlannedGroup] }

// MarshalText implements encoding.TextMarshaler.
func (s GroupState) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *GroupState) UnmarshalText(text []byte) error {
	index := slices.Index(groupStateNames, string(text))
	if index < 0 {
		return fmt.Errorf("state is %q; expected one of %q", text, groupStateNames)
	}
	*s = PlannedGroup + GroupState(index)
	return nil
}

// HasReplicas reports whether the members of a group in state s run it.
func (s GroupState) HasReplicas() bool { return s != PlannedGroup && s != DeletedGroup }
