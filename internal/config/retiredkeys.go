package config

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"

	"github.com/BurntSushi/toml"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const (
	// RetiredKeysFile has the retirements that commands have learned from the cluster. No node reads it.
	RetiredKeysFile   = "retired-keys.toml"
	retiredKeysHeader = "# Written by commands, which send no token to a key below these generations. 4294967295 retires the machine.\n"
)

// RetiredKeys maps the name of a machine to the lowest generation whose key is valid.
type RetiredKeys map[string]uint32

type retiredKeysContent struct {
	Generations RetiredKeys `toml:"generations"`
}

// HasRetiredMachine reports whether no key of the machine name is valid.
func (r RetiredKeys) HasRetiredMachine(name string) bool {
	return r[name] == uint32(layout.RetiredGeneration)
}

// Merge returns a new map with the higher generation of each machine.
func (r RetiredKeys) Merge(other RetiredKeys) RetiredKeys {
	merged := RetiredKeys{}
	maps.Copy(merged, r)
	for name, generation := range other {
		merged[name] = max(merged[name], generation)
	}
	return merged
}

// Covers reports whether r has every retirement of other.
func (r RetiredKeys) Covers(other RetiredKeys) bool { return maps.Equal(r.Merge(other), r) }

// ListRetiredKeys returns the retirements of topology.
func ListRetiredKeys(topology *layout.Topology) RetiredKeys {
	retired := RetiredKeys{}
	for id, generation := range topology.ListGenerations().ListValidCertificates() {
		if generation > 0 {
			retired[topology.Machines[id].Name] = generation
		}
	}
	return retired
}

// LoadRetiredKeys returns nil if no command has received a committed topology in this directory.
func (c *Config) LoadRetiredKeys() (RetiredKeys, error) {
	content := retiredKeysContent{RetiredKeys{}}
	err := decodeFile(filepath.Join(c.Directory, RetiredKeysFile), &content)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content.Generations, err
}

// SaveRetiredKeys replaces the result of LoadRetiredKeys.
func (c *Config) SaveRetiredKeys(retired RetiredKeys) error {
	content := bytes.NewBufferString(retiredKeysHeader)
	encoder := toml.NewEncoder(content)
	encoder.Indent = ""
	if err := encoder.Encode(retiredKeysContent{retired}); err != nil {
		return err
	}
	return writeFile(filepath.Join(c.Directory, RetiredKeysFile), content.Bytes(), publicFileMode)
}
