package layout

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/version"
)

// Topology is the live description of a cluster. It is immutable once it is shared: a change edits a Clone.
// Its JSON encoding is a disk and wire format, so a new field needs a cluster version.
type Topology struct {
	// Epoch is 0 for the content of a cluster file. Each change by the metadata group adds 1.
	Epoch uint64 `json:"epoch"`
	// ChangedAt increases with Epoch from version.Second on. Unlike epochs, it does not repeat after a return to older disks.
	ChangedAt      time.Time       `json:"changed_at,omitzero"`
	ClusterVersion version.Version `json:"cluster_version"`
	// Machines is indexed by MachineID, and never shrinks.
	Machines   []Machine     `json:"machines"`
	Groups     []PlacedGroup `json:"groups"`
	Settings   Settings      `json:"settings"`
	Operations []Operation   `json:"operations,omitempty"`
	// RevokedTokens has sorted hashes of API tokens, and never shrinks. It is empty before version.Second. Clones share it.
	RevokedTokens []string `json:"revoked_tokens,omitempty"`
}

// PlacedGroup is a Group that owns slots.
type PlacedGroup struct {
	Group
	// RetiredAt is when the metadata group first saw it as a RetiredGroup, or when a retired group's feed was last read.
	RetiredAt time.Time `json:"retired_at,omitzero"`
}

// groupFields is a PlacedGroup without its JSON methods.
type groupFields PlacedGroup

// encodedGroup names the kind. Kind itself must stay a number in JSON, because the manifests of backups have it.
type encodedGroup struct {
	ID   *GroupID `json:"id"`
	Name *string  `json:"name"`
	Kind string   `json:"kind"`
	*groupFields
}

// MarshalJSON implements json.Marshaler.
func (g PlacedGroup) MarshalJSON() ([]byte, error) {
	return json.Marshal(encodedGroup{&g.ID, &g.Name, g.Kind.String(), (*groupFields)(&g)})
}

// UnmarshalJSON implements json.Unmarshaler.
func (g *PlacedGroup) UnmarshalJSON(data []byte) error {
	encoded := encodedGroup{&g.ID, &g.Name, "", (*groupFields)(g)}
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	index := slices.Index(kindNames[:], encoded.Kind)
	if index < 0 {
		return fmt.Errorf("kind is %q; expected one of %q", encoded.Kind, kindNames)
	}
	g.Kind = Kind(index)
	return nil
}

// OperationKind says what an Operation does.
type OperationKind string

// ReplaceOperation lasts from a spare's binding until its replicas are verified.
const ReplaceOperation OperationKind = "replace"

// Operation is a change of the cluster that has started and not finished.
type Operation struct {
	Kind OperationKind `json:"kind"`
	// Member is the node that a ReplaceOperation gives a new machine.
	Member NodeID `json:"member"`
}

// NewTopology returns epoch 0 of a cluster.
func NewTopology(l *Layout, machines []Machine) *Topology {
	t := &Topology{ClusterVersion: version.Initial, Machines: machines, Settings: defaultSettings}
	for _, g := range l.Groups {
		t.Groups = append(t.Groups, PlacedGroup{Group: g})
	}
	return t
}

func (t *Topology) listGroups() []Group {
	groups := make([]Group, len(t.Groups))
	for i := range groups {
		groups[i] = t.Groups[i].Group
	}
	return groups
}

// GetLayout returns the layout with the groups of t. That is previous, another layout of the cluster, if it has the same ones.
func (t *Topology) GetLayout(previous *Layout) *Layout {
	if groups := t.listGroups(); !slices.Equal(groups, previous.Groups) {
		return previous.ReplaceGroups(groups)
	}
	return previous
}

// HasSameGroups ignores RetiredAt.
func (t *Topology) HasSameGroups(other *Topology) bool {
	return slices.EqualFunc(t.Groups, other.Groups, func(a, b PlacedGroup) bool { return a.Group == b.Group })
}

// StartEpoch makes t, an edited clone of previous, its successor.
func (t *Topology) StartEpoch(previous *Topology, now time.Time) {
	if t.Epoch = previous.Epoch + 1; t.ClusterVersion < version.Second {
		return
	}
	if t.ChangedAt = now.UTC().Truncate(time.Millisecond); !t.ChangedAt.After(previous.ChangedAt) {
		t.ChangedAt = previous.ChangedAt.Add(time.Millisecond)
	}
}

// RevokeTokens adds hashes to RevokedTokens, unless the cluster version lacks that field.
func (t *Topology) RevokeTokens(hashes []string) {
	if t.ClusterVersion >= version.Second && len(hashes) > 0 {
		t.RevokedTokens = slices.Compact(slices.Sorted(slices.Values(slices.Concat(t.RevokedTokens, hashes))))
	}
}

// Clone returns a deep copy.
func (t *Topology) Clone() *Topology {
	clone := *t
	clone.Machines, clone.Groups, clone.Operations = slices.Clone(t.Machines), slices.Clone(t.Groups), slices.Clone(t.Operations)
	return &clone
}

// Encode is deterministic.
func (t *Topology) Encode() []byte { return encodeJSON(t) }

func encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return encoded
}

// DecodeTopology ignores unknown fields, so that the caller can see a ClusterVersion that it does not support.
func DecodeTopology(encoded []byte) (*Topology, error) {
	t := new(Topology)
	if err := json.Unmarshal(encoded, t); err != nil {
		return nil, fmt.Errorf("decode the topology: %w", err)
	}
	if err := t.Validate(); err != nil {
		return nil, fmt.Errorf("topology of epoch %d: %w", t.Epoch, err)
	}
	return t, nil
}

// Validate checks the references within t.
func (t *Topology) Validate() error {
	if t.ClusterVersion < version.Initial || len(t.Groups) == 0 || len(t.Machines) > MaxMachineCount {
		return fmt.Errorf("cluster_version is %d, with %d groups and %d machines; expected a version, a group and at most %d machines",
			t.ClusterVersion, len(t.Groups), len(t.Machines), MaxMachineCount)
	}
	for _, g := range t.Groups {
		if highest := slices.Max(g.Members[:]); int(highest) >= len(t.Machines) {
			return fmt.Errorf("group %s has member %d, but there are %d machines", g.Name, highest, len(t.Machines))
		}
	}
	if err := validateGroups(t.listGroups()); err != nil {
		return err
	}
	names, isMember := map[string]bool{}, t.findMembers()
	wasMember := func(node NodeID) bool {
		return slices.ContainsFunc(t.Groups, func(g PlacedGroup) bool { return g.FindMember(node) >= 0 })
	}
	for id, m := range t.Machines {
		if names[m.Name] {
			return fmt.Errorf("two machines have the name %q", m.Name)
		}
		names[m.Name] = true
		if m.Binding.Number > 0 && (isMember[NodeID(id)] || !wasMember(m.Binding.Member)) {
			return fmt.Errorf("machine %s is bound to node %d; expected a spare and a member of a group", m.Name, m.Binding.Member)
		}
	}
	for _, operation := range t.Operations {
		if !wasMember(operation.Member) {
			return fmt.Errorf("operation %s names node %d, which is in no group", operation.Kind, operation.Member)
		}
	}
	return nil
}

// ListReplicaSets returns the members of each set in ascending order. It omits the sets whose groups are all deleted.
func (t *Topology) ListReplicaSets() (sets [][ReplicaCount]NodeID) {
	isListed := map[[ReplicaCount]NodeID]bool{}
	for _, g := range t.Groups {
		if set := g.GetReplicaSet(); !isListed[set] && g.State != DeletedGroup {
			isListed[set], sets = true, append(sets, set)
		}
	}
	return sets
}

func (t *Topology) findMembers() map[NodeID]bool {
	isMember := map[NodeID]bool{}
	for _, g := range t.Groups {
		for _, member := range g.Members {
			isMember[member] = isMember[member] || g.State != DeletedGroup
		}
	}
	return isMember
}

// Stamp identifies a Topology. The epoch alone would not, because a metadata group that returns to older disks repeats epochs.
type Stamp struct{ Epoch, Checksum uint64 }

// ComputeStamp returns the zero value for nil and for epoch 0, in which nodes can differ by their cluster files.
func (t *Topology) ComputeStamp() Stamp {
	if t == nil || t.Epoch == 0 {
		return Stamp{}
	}
	return NewStamp(t.Epoch, t.Encode())
}

// NewStamp takes the encoding of the topology with epoch.
func NewStamp(epoch uint64, encoded []byte) Stamp { return Stamp{epoch, xxh3.Hash(encoded)} }
