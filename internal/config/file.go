package config

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/BurntSushi/toml"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/version"
)

const (
	// FileName is the name of the cluster file in a configuration directory.
	FileName      = "cluster.toml"
	formatVersion = 1
	fileHeader    = "# Edit only api_tls and the node addresses. Data directories depend on all other values and on the order of tables.\n"

	publicFileMode = 0o644
	secretFileMode = 0o600
)

var kinds = []layout.Kind{layout.Order, layout.Inventory, layout.Payment}

type clusterFile struct {
	FormatVersion int    `toml:"format_version"`
	ClusterID     string `toml:"cluster_id"`
	// FirstClusterVersion lets a new cluster use all features of its binary without finalize-upgrade.
	FirstClusterVersion version.Version `toml:"first_cluster_version,omitzero"`
	// HashSeed is hexadecimal, because TOML integers are signed.
	HashSeed string       `toml:"hash_seed"`
	APITLS   *bool        `toml:"api_tls"`
	Nodes    []Node       `toml:"nodes"`
	Groups   []groupTable `toml:"groups"`
}

type groupTable struct {
	Name      string   `toml:"name"`
	Kind      string   `toml:"kind"`
	Members   []string `toml:"members"`
	FirstSlot int      `toml:"first_slot"`
	EndSlot   int      `toml:"end_slot"`
}

// Load reads and validates the cluster file in directory.
func Load(directory string) (*Config, error) {
	path := filepath.Join(directory, FileName)
	var file clusterFile
	err := decodeFile(path, &file)
	// The version comes first, because a newer format is likely to have unknown keys too.
	if file.FormatVersion != formatVersion && (err == nil || file.FormatVersion != 0) {
		return nil, fmt.Errorf("%s: format_version is %d; this binary supports %d", path, file.FormatVersion, formatVersion)
	}
	if err != nil {
		return nil, err
	}
	config, err := file.buildConfig(directory)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return config, nil
}

func (f *clusterFile) buildConfig(directory string) (*Config, error) {
	if !namePattern.MatchString(f.ClusterID) {
		return nil, fmt.Errorf("cluster_id %q must match %s", f.ClusterID, namePattern)
	}
	hashSeed, err := strconv.ParseUint(f.HashSeed, 16, 64)
	if err != nil {
		return nil, fmt.Errorf("hash_seed %q must be a 64-bit hexadecimal number", f.HashSeed)
	}
	config := &Config{Directory: directory, ClusterID: f.ClusterID, Nodes: f.Nodes, isAPITLSDisabled: f.APITLS != nil && !*f.APITLS, firstClusterVersion: f.FirstClusterVersion}
	nodesByName, err := indexNodes(config.Nodes)
	if err != nil {
		return nil, err
	}
	groups := make([]layout.Group, len(f.Groups))
	groupNames := map[string]bool{}
	endSlots := map[layout.Kind]int{}
	for i, table := range f.Groups {
		if !namePattern.MatchString(table.Name) || groupNames[table.Name] {
			return nil, fmt.Errorf("[[groups]] table %d: name %q must be unique and match %s", i+1, table.Name, namePattern)
		}
		groupNames[table.Name] = true
		group, err := table.buildGroup(nodesByName)
		if err != nil {
			return nil, fmt.Errorf("group %s: %w", table.Name, err)
		}
		if table.FirstSlot != endSlots[group.Kind] || table.EndSlot <= table.FirstSlot || table.EndSlot > layout.SlotCount {
			return nil, fmt.Errorf("group %s: first_slot is %d and end_slot is %d; expected a non-empty range from %d to at most %d",
				table.Name, table.FirstSlot, table.EndSlot, endSlots[group.Kind], layout.SlotCount)
		}
		endSlots[group.Kind] = table.EndSlot
		group.ID = layout.GroupID(i)
		groups[i] = group
	}
	for _, kind := range kinds {
		if endSlots[kind] != layout.SlotCount {
			return nil, fmt.Errorf("the %s groups end at slot %d; expected %d", kind, endSlots[kind], layout.SlotCount)
		}
	}
	rankLeaders(config.Nodes, groups)
	config.Layout = layout.New(groups, hashSeed)
	return config, nil
}

func (t groupTable) buildGroup(nodesByName map[string]Node) (layout.Group, error) {
	group := layout.Group{Name: t.Name, FirstSlot: layout.Slot(t.FirstSlot), EndSlot: layout.Slot(t.EndSlot)}
	kindIndex := slices.IndexFunc(kinds, func(kind layout.Kind) bool { return kind.String() == t.Kind })
	if kindIndex < 0 {
		return group, fmt.Errorf("kind %q must be order, inventory or payment", t.Kind)
	}
	group.Kind = kinds[kindIndex]
	if len(t.Members) != layout.ReplicaCount {
		return group, fmt.Errorf("members has %d names; expected %d", len(t.Members), layout.ReplicaCount)
	}
	role := RoleOrder
	if group.Kind == layout.Payment {
		role = RolePayment
	}
	replicaCountsByZone := map[string]int{}
	for i, name := range t.Members {
		node := nodesByName[name]
		if node.Role != role {
			return group, fmt.Errorf("member %q is not a node with role %s", name, role)
		}
		if slices.Contains(t.Members[:i], name) {
			return group, fmt.Errorf("duplicate member %q", name)
		}
		replicaCountsByZone[node.Zone]++
		if replicaCountsByZone[node.Zone] > maxReplicasPerZone {
			return group, fmt.Errorf("more than %d members are in zone %q", maxReplicasPerZone, node.Zone)
		}
		group.Members[i] = node.ID
	}
	return group, nil
}

// writeClusterFile writes the cluster file into directory.
func (c *Config) writeClusterFile(directory string) error {
	file := clusterFile{
		FormatVersion:       formatVersion,
		ClusterID:           c.ClusterID,
		FirstClusterVersion: c.firstClusterVersion,
		HashSeed:            fmt.Sprintf("%016x", c.Layout.HashSeed),
		APITLS:              new(!c.isAPITLSDisabled),
		Nodes:               c.Nodes,
	}
	for _, group := range c.getFileLayout().Groups {
		table := groupTable{Name: group.Name, Kind: group.Kind.String(), FirstSlot: int(group.FirstSlot), EndSlot: int(group.EndSlot)}
		for _, member := range group.Members {
			table.Members = append(table.Members, c.Nodes[member].Name)
		}
		file.Groups = append(file.Groups, table)
	}
	content := bytes.NewBufferString(fileHeader)
	encoder := toml.NewEncoder(content)
	encoder.Indent = ""
	if err := encoder.Encode(file); err != nil {
		return err
	}
	return writeFile(filepath.Join(directory, FileName), content.Bytes(), publicFileMode)
}
