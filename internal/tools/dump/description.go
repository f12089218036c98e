package dump

import (
	"fmt"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/core/reshard"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// Description is the backupfile.Manifest.Dump of a dump: what salvage needs besides the items.
type Description struct {
	Node string `json:"node"`
	// Layout has all groups of the cluster, by layout.GroupID.
	Layout []Placement `json:"layout"`
	// Replacements has the members of Layout that the node knows spares to have replaced.
	Replacements map[string]Replacement `json:"replacements,omitempty"`
	Groups       []*Group               `json:"groups"`
}

// Replacement is a spare that runs a member. A later one has a higher BindingNumber.
type Replacement struct {
	Node          string `json:"node"`
	BindingNumber uint16 `json:"binding_number"`
}

// Placement is a group's slots and the names of its first members.
type Placement struct {
	Span    schema.GroupSpan `json:"span"`
	Members []string         `json:"members"`
	// State, Step and Cutover are those of layout.Group, and zero unless the cluster was resized.
	State   layout.GroupState `json:"state,omitzero"`
	Step    uint32            `json:"step,omitzero"`
	Cutover layout.Cutover    `json:"cutover,omitzero"`
}

// Group describes one replica, after all entries of its log.
type Group struct {
	ID      layout.GroupID              `json:"id"`
	History replication.ReplayedHistory `json:"history"`
	// No entry after LastWrite has changed a table.
	LastWrite replication.HistoryPoint `json:"last_write"`
	// UncommittedRecords are those of an order group's entries after History.Committed.
	UncommittedRecords []LoggedRecord `json:"uncommitted_records,omitempty"`
	// BackupID and RestoredTerm are those of schema.MaintenanceState.
	BackupID     uint64 `json:"backup_id,omitempty,string"`
	RestoredTerm uint64 `json:"restored_term,omitempty"`
	IsRestoring  bool   `json:"is_restoring,omitempty"`
	// Lineage has the groups that it has replaced. CutoverID is set if it is frozen for its own replacement, or retired.
	Lineage   reshard.Lineage `json:"lineage,omitempty"`
	CutoverID uint64          `json:"cutover_id,omitempty,string"`
	// Losses and CommitCounts are set in an order group, and Streams in a participant.
	Losses       []schema.AcceptedLoss       `json:"losses,omitempty"`
	CommitCounts map[layout.GroupID]uint64   `json:"commit_counts,omitempty"`
	Streams      []participant.StreamSummary `json:"streams,omitempty"`
	// Damage says what is not in the dump. DamagedSections lack some of their items.
	Damage          []string         `json:"damage,omitempty"`
	DamagedSections []schema.Section `json:"damaged_sections,omitempty"`
}

// LoggedRecord has the index of the log entry that has stored the record of Attempt.
type LoggedRecord struct {
	Attempt schema.AttemptID `json:"attempt"`
	Index   uint64           `json:"index"`
}

// maxDamageCount bounds the description of a disk on which most blocks are bad.
const maxDamageCount = 100

func (g *Group) addDamage(format string, arguments ...any) {
	if len(g.Damage) < maxDamageCount {
		g.Damage = append(g.Damage, fmt.Sprintf(format, arguments...))
	}
}

func (g *Group) addTableDamage(table state.Table, cause error) {
	spec := table.GetSpec()
	g.addDamage("some %s are unreadable: %v", spec.Name, cause)
	if !slices.Contains(g.DamagedSections, spec.Section) {
		g.DamagedSections = append(g.DamagedSections, spec.Section)
	}
}

// Report is the result of Run.
type Report struct {
	ClusterID string        `json:"cluster_id"`
	Node      string        `json:"node"`
	IsIntact  bool          `json:"intact"`
	Groups    []GroupReport `json:"groups"`
}

// GroupReport is a Report's line for one replica.
type GroupReport struct {
	Name      string `json:"name"`
	LastIndex uint64 `json:"last_index"`
	LastTerm  uint64 `json:"last_term"`
	ItemCount int64  `json:"item_count"`
	// IsImporting marks the unfinished copy of a resize, of which the dump has no item.
	IsImporting bool     `json:"importing,omitzero"`
	Damage      []string `json:"damage,omitempty"`
}

// FormatText returns the output without --json.
func (r *Report) FormatText() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Dumped node %s of cluster %s.\n", r.Node, r.ClusterID)
	for _, group := range r.Groups {
		fmt.Fprintf(&text, "  %s: %d items, up to log entry %d of term %d\n", group.Name, group.ItemCount, group.LastIndex, group.LastTerm)
		if group.IsImporting {
			text.WriteString("    a resize had not activated it, so its rows are in the groups that it was copying\n")
		}
		for _, damage := range group.Damage {
			fmt.Fprintf(&text, "    damage: %s\n", damage)
		}
	}
	if len(r.Groups) == 0 {
		text.WriteString("The disk has no group.\n")
	}
	if !r.IsIntact {
		text.WriteString("The disk is damaged. The dump has what is intact; salvage takes the rest from other dumps or a backup.\n")
	}
	return text.String()
}
