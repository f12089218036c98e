package backup

import (
	"bytes"
	"context"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// A new point includes an earlier one if every group proves that its log has that point's position. Without the proof,
// as after a rollback, the run copies everything, and a restore does not prefer either point.

// findIncludedPoints sets the manifest's IncludedIDs, and the base.
func (b *backupRun) findIncludedPoints(ctx context.Context) error {
	for _, point := range b.points {
		if !point.IsHead || point.Err != nil {
			continue
		}
		isIncluded, err := b.hasWritesOf(ctx, point.Manifest)
		if err != nil {
			return err
		}
		if isIncluded {
			b.includePoint(point.Manifest)
			b.base = point.Manifest
		}
	}
	return nil
}

// includePoint lists all earlier points directly, so that any of them can be pruned.
func (b *backupRun) includePoint(m *backupfile.Manifest) {
	for _, point := range b.points {
		if (point.ID == m.ID || slices.Contains(m.IncludedIDs, point.ID)) && !slices.Contains(b.manifest.IncludedIDs, point.ID) {
			b.manifest.IncludedIDs = append(b.manifest.IncludedIDs, point.ID)
		}
	}
}

// listDivergentIDs includes the points whose content the finished manifest has, and returns the remaining heads.
func (b *backupRun) listDivergentIDs(ctx context.Context) (ids []string) {
	for _, point := range b.points {
		switch {
		case !point.IsHead || slices.Contains(b.manifest.IncludedIDs, point.ID):
		case point.Err == nil && b.directory.HasContentOf(ctx, b.manifest, point.Manifest):
			b.includePoint(point.Manifest)
		default:
			ids = append(ids, point.ID)
		}
	}
	return ids
}

// hasWritesOf reports whether the cluster is known to have every write in m.
func (c *Cluster) hasWritesOf(ctx context.Context, m *backupfile.Manifest) (bool, error) {
	if len(m.Groups) != len(c.layout.Groups) {
		return false, nil
	}
	states, err := c.getStatesAt(ctx, func(id layout.GroupID) []byte { return m.Groups[id].HistoryPoint })
	if err != nil {
		return false, err
	}
	for _, group := range c.layout.ListActiveGroups() {
		position := m.Groups[group.ID]
		hasPosition := states[group.ID].HasPoint && len(position.HistoryPoint) > 0
		if m.Version == 2 && group.Kind == layout.Order {
			hasPosition, err = c.hasRecord(ctx, group, states[group.ID].Barrier.Boundary, position.LastRecord)
		}
		if err != nil || !hasPosition {
			return false, err
		}
	}
	return true, nil
}

// hasRecord reports whether encoded is empty, or one of group's records before boundary.
func (c *Cluster) hasRecord(ctx context.Context, group *layout.Group, boundary schema.AttemptID, encoded []byte) (isFound bool, err error) {
	record, err := schema.DecodeRecord(encoded)
	if err != nil || record.Attempt.Compare(boundary) >= 0 {
		return len(encoded) == 0, nil
	}
	action := schema.Maintenance{Section: schema.RecordSection, From: record.Attempt, To: record.Attempt}
	action.To.Sequence++
	err = c.exportItems(ctx, group, action, nil, func(items [][]byte) error {
		isFound = isFound || slices.ContainsFunc(items, func(item []byte) bool { return bytes.Equal(item, encoded) })
		return nil
	})
	return isFound, err
}
