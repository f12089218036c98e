package salvage

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/dump"
)

// checkClusters sets r.reference, and requires that all sources but its ancestor are from its cluster.
func (r *salvageRun) checkClusters() error {
	for _, s := range r.sources {
		for _, c := range s.copies {
			if c.replica != nil && c.replica.BackupID != 0 {
				r.markAncestor(c.replica.BackupID)
				r.restoredTerm = max(r.restoredTerm, c.replica.RestoredTerm)
			}
		}
	}
	r.reference = r.sources[0]
	if dumps := r.listDumps(); len(dumps) > 0 {
		r.reference = dumps[0]
	}
	for _, s := range r.sources {
		if !s.isAncestor && s.manifest.ClusterID != r.reference.manifest.ClusterID {
			return fmt.Errorf("%s is from cluster %s, but %s is from cluster %s; give only one cluster's dumps and backups, and the backup that it was restored from",
				r.reference.name, r.reference.manifest.ClusterID, s.name, s.manifest.ClusterID)
		}
	}
	return nil
}

// listDumps returns the preferred ones first.
func (r *salvageRun) listDumps() []*source {
	dumps := slices.DeleteFunc(slices.Clone(r.sources), func(s *source) bool { return s.description == nil })
	slices.SortStableFunc(dumps, func(a, b *source) int { return sortTrueFirst(a.isPreferred, b.isPreferred) })
	return dumps
}

func (r *salvageRun) markAncestor(backupID uint64) {
	for _, s := range r.sources {
		if s.description == nil && (backupID == s.manifest.LegacyID || backupID == s.manifest.ComputeContentID()) {
			s.isAncestor = true
			for _, c := range s.copies {
				c.step = 0 // Its resizes are those of another cluster.
			}
		}
	}
}

// checkMembers requires that the operator has named each member without a dump, since its disk may have the only copy of a write.
func (r *salvageRun) checkMembers() error {
	if r.reference.description == nil {
		return nil
	}
	isAbsent, wasMember, latest := map[string]bool{}, map[string]bool{}, map[string]dump.Replacement{}
	for _, s := range r.sources {
		if s.description == nil {
			continue
		}
		for member, replacement := range s.description.Replacements {
			if wasMember[replacement.Node] = true; replacement.BindingNumber > latest[member].BindingNumber {
				latest[member] = replacement
			}
		}
	}
	for _, placement := range r.reference.description.Layout {
		for _, member := range placement.Members {
			if wasMember[member] = true; placement.State != layout.DeletedGroup {
				isAbsent[cmp.Or(latest[member].Node, member)] = true
			}
		}
	}
	for _, name := range r.MissingNodes {
		if !wasMember[name] {
			return fmt.Errorf("--missing has %q, which is not a member of any group of cluster %s", name, r.reference.manifest.ClusterID)
		}
	}
	for _, s := range r.sources {
		if s.description != nil {
			delete(isAbsent, s.description.Node)
		}
	}
	absent := slices.Sorted(maps.Keys(isAbsent))
	if unnamed := slices.DeleteFunc(slices.Clone(absent), func(name string) bool { return slices.Contains(r.MissingNodes, name) }); len(unnamed) > 0 {
		return fmt.Errorf("there is no dump of %s, which may have the only copy of a write; dump each disk that remains, and give up the others with --missing %s",
			strings.Join(unnamed, ", "), strings.Join(absent, ","))
	}
	r.missingNodes = absent
	return nil
}

func (r *salvageRun) markPreferredSources() error {
	for _, argument := range r.PreferredSources {
		path, pointID := splitPointID(argument)
		isFound := false
		for _, s := range r.sources {
			if s.path != path || pointID != "" && pointID != s.manifest.ID {
				continue
			}
			for _, c := range s.copies {
				c.isPreferred = true
			}
			s.isPreferred, isFound = true, true
		}
		if !isFound {
			return fmt.Errorf("--prefer has %q, which is not one of the values of --from", argument)
		}
	}
	return nil
}
