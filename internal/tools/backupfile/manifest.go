package backupfile

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
)

// formatVersion is the one that AddPoint writes. legacy.go reads the earlier ones.
const formatVersion = 3

// Manifest describes one point: a complete, consistent backup.
type Manifest struct {
	// ID is set when the manifest is read or added.
	ID        string `json:"-"`
	ClusterID string `json:"cluster_id"`
	// CreatedAt is a time before which every acknowledged write is in the point.
	CreatedAt time.Time `json:"created_at"`
	// Sequence exceeds that of the directory's earlier points. It orders those of one second.
	Sequence uint64 `json:"sequence,omitempty"`
	// MaxTerm is at least the term of every attempt.
	MaxTerm uint64 `json:"max_term"`
	// Epoch is that of the point's barrier, or 0 if it is unknown.
	Epoch uint64 `json:"epoch,omitempty"`
	// IncludedIDs are the directory's earlier points whose writes this one is known to have.
	IncludedIDs []string `json:"included_points,omitempty"`
	// AcceptedLosses is empty, or the encoded schema.AcceptedLoss values with which an earlier release's trust-disk had left
	// the cluster's groups.
	AcceptedLosses []byte `json:"accepted_losses,omitempty"`
	// LegacyID is the BackupID of a cluster that an earlier release restored from the point.
	LegacyID uint64 `json:"id,string,omitempty"`
	// Groups is indexed by layout.GroupID. It is empty unless the point was copied from a running cluster.
	Groups []GroupPosition `json:"groups,omitempty"`
	Parts  []*Part         `json:"parts"`
	// APIAddresses are those of the cluster's nodes, and StorefrontHashes the salted hashes of its storefront tokens.
	// Both need version.Second.
	APIAddresses     []string `json:"api_addresses,omitempty"`
	StorefrontHashes []string `json:"storefront_hashes,omitempty"`
	// Dump is set if the point has one node's groups for salvage, and so is neither complete nor consistent.
	Dump json.RawMessage `json:"dump,omitempty"`
	// Version is the format version of the file.
	Version int `json:"-"`
}

// GroupPosition relates a point to one group's log.
type GroupPosition struct {
	// Name and Step are set once the cluster has been resized.
	Name string `json:"name,omitempty"`
	Step uint32 `json:"step,omitempty"`
	// HistoryPoint is an encoded replication.HistoryPoint that follows all of the group's writes in the point.
	HistoryPoint []byte `json:"history_point,omitempty"`
	// BeforeBarrier precedes an inventory group's barrier, and AfterBarrier follows it. The rows have every patch before the
	// first, and none after the second.
	BeforeBarrier []byte `json:"before_barrier,omitempty"`
	AfterBarrier  []byte `json:"after_barrier,omitempty"`
	// Boundary follows an order group's attempts in the point. No log entry before FeedIndex has a later attempt.
	Boundary  schema.AttemptID `json:"boundary,omitzero"`
	FeedIndex uint64           `json:"feed_index,omitempty"`
	// StoppedVersion is the ModeVersion of a group that was idle with stopped writes before the barrier, or 0.
	StoppedVersion uint64 `json:"stopped_version,omitempty"`
	// LastRecord is an order group's only position in version 2.
	LastRecord []byte `json:"-"`
}

// Part has one table's items of one group. A participant's table in state.AttemptScope has one part for each coordinator.
type Part struct {
	PartKey
	Chunks []Chunk `json:"chunks"`
	Checksums
	// visitDerived replaces Chunks in a part that an earlier version does not store.
	visitDerived func(d *Directory, visit func(item []byte) error) error
}

// PartKey identifies a part within its point.
type PartKey struct {
	Group       layout.GroupID `json:"group"`
	Kind        layout.Kind    `json:"kind"`
	FirstSlot   layout.Slot    `json:"first_slot"`
	EndSlot     layout.Slot    `json:"end_slot"`
	Section     schema.Section `json:"section"`
	Coordinator layout.GroupID `json:"coordinator"`
}

// Chunk is a compressed file of length-prefixed items, named by its checksum.
type Chunk struct {
	SHA256    string `json:"sha256"`
	Size      int64  `json:"size"`
	ItemCount int64  `json:"item_count"`
	// isLegacy means that the file is at the directory's top level.
	isLegacy bool
}

// ListPartKeys returns the parts of a point of a cluster with the layout l.
func ListPartKeys(l *layout.Layout) (keys []PartKey) {
	for _, group := range l.ListActiveGroups() {
		for _, table := range state.ListExportedTables(group.Kind) {
			for _, coordinator := range table.ListCoordinators(l, group) {
				keys = append(keys, PartKey{group.ID, group.Kind, group.FirstSlot, group.EndSlot, table.GetSpec().Section, coordinator})
			}
		}
	}
	return keys
}

// GetTable requires a Section that groups of the Kind have, as in every manifest that was read.
func (k PartKey) GetTable() state.Table {
	table, err := state.FindTable(k.Kind, k.Section)
	if err != nil {
		panic(err)
	}
	return table
}

// locateItem returns an error unless item belongs to the part. A restore would skip any other item.
func (k PartKey) locateItem(spec *state.TableSpec, item []byte) (state.Location, error) {
	location, err := spec.Locate(item)
	if err != nil {
		return location, fmt.Errorf("the %s have the invalid item %x: %w", spec.Name, item, err)
	}
	// Only a dump has the values that a backup leaves out, which have no slot.
	if (location.Slot < k.FirstSlot || location.Slot >= k.EndSlot) && (spec.IsExported == nil || spec.IsExported(item)) {
		return location, fmt.Errorf("the %s group of the slots %d to %d has an item of slot %d, so the backup's configuration was not the cluster's",
			k.Kind, k.FirstSlot, k.EndSlot-1, location.Slot)
	}
	return location, nil
}

// CountItems returns the number of items in the part's chunks.
func (p *Part) CountItems() (itemCount int64) {
	for _, c := range p.Chunks {
		itemCount += c.ItemCount
	}
	return itemCount
}

// FindPart returns nil if m has no part with key.
func (m *Manifest) FindPart(key PartKey) *Part {
	if i := slices.IndexFunc(m.Parts, func(p *Part) bool { return p.PartKey == key }); i >= 0 {
		return m.Parts[i]
	}
	return nil
}

// ComputeContentID returns a nonzero hash that is equal for a cluster's points with the same chunks, so that an interrupted
// restore of one can continue with another.
func (m *Manifest) ComputeContentID() uint64 {
	hash := xxh3.New()
	_, _ = hash.WriteString(m.ClusterID) // A hash never fails.
	for _, p := range m.Parts {
		_, _ = fmt.Fprintln(hash, p.Kind, p.FirstSlot, p.EndSlot, p.Section)
		for _, c := range p.Chunks {
			_, _ = hash.WriteString(c.SHA256)
		}
	}
	return hash.Sum64() | 1
}

// manifestFile has the checksum of the compact form of Manifest.
type manifestFile struct {
	Version  int             `json:"version"`
	SHA256   string          `json:"sha256"`
	Manifest json.RawMessage `json:"manifest"`
}

func (f *manifestFile) formatID(createdAt time.Time) string {
	return createdAt.UTC().Format("20060102T150405Z-") + f.SHA256[:8]
}

// encodeManifest sets m.ID and m.Version.
func encodeManifest(m *Manifest) ([]byte, error) {
	compact, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	file := manifestFile{formatVersion, computeChecksum(compact), compact}
	m.ID, m.Version = file.formatID(m.CreatedAt), formatVersion
	return json.MarshalIndent(file, "", " ")
}

func readManifest(path string) (*Manifest, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var file manifestFile
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w", path, err)
	}
	if file.Version < 1 || file.Version > formatVersion {
		return nil, fmt.Errorf("%s has the format version %d, expected 1 to %d", path, file.Version, formatVersion)
	}
	var compact bytes.Buffer
	if json.Compact(&compact, file.Manifest) != nil || computeChecksum(compact.Bytes()) != file.SHA256 {
		return nil, fmt.Errorf("%s is damaged: it does not match its checksum", path)
	}
	m := &Manifest{Version: file.Version}
	if err := json.Unmarshal(file.Manifest, m); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	m.ID = file.formatID(m.CreatedAt)
	for _, p := range m.Parts {
		if p == nil {
			return nil, fmt.Errorf("%s has a null part", path)
		}
		if _, err := state.FindTable(p.Kind, p.Section); err != nil {
			return nil, fmt.Errorf("%s may be from a later release: %w", path, err)
		}
	}
	if file.Version < formatVersion {
		return m, convertLegacyManifest(m, file.Manifest)
	}
	return m, nil
}
