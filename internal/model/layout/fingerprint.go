package layout

import (
	"maps"
	"slices"
)

// Fingerprint maps each setting that decides placement or encoding to a digest of its value.
type Fingerprint map[string]string

// ListDifferences returns, in order, the settings that have different values or that only one side has.
func (f Fingerprint) ListDifferences(other Fingerprint) []string {
	settings := slices.AppendSeq(slices.Collect(maps.Keys(f)), maps.Keys(other))
	settings = slices.DeleteFunc(settings, func(setting string) bool { return f[setting] == other[setting] })
	slices.Sort(settings)
	return slices.Compact(settings)
}
