package backup

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
)

// A new point includes an earlier one if every group proves that its log, or that of a group that it has replaced, has that
// point's position. Without the proof, as after a rollback, the run copies everything, and a restore prefers neither point.

var errPositionMissing = errors.New("a group lacks the point's position")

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
		}
		if isIncluded && point.Manifest.HasEqualChecksums() { // Otherwise every later point would inherit its defect.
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
	var earlierGroups []*layout.Group
	for _, p := range m.Parts {
		if int(p.Group) >= min(len(m.Groups), len(c.layout.Groups)) { // It was salvaged, or is from an abandoned history.
			return false, nil
		}
		if group := &c.layout.Groups[p.Group]; !slices.Contains(earlierGroups, group) {
			earlierGroups = append(earlierGroups, group)
		}
	}
	err := runConcurrently(ctx, earlierGroups, func(ctx context.Context, earlier *layout.Group) error {
		for _, group := range c.layout.ListGroups(earlier.Kind) {
			if !group.SharesSlots(earlier) {
				continue
			}
			if hasPosition, err := c.hasPosition(ctx, group, earlier, m); err != nil || !hasPosition {
				return cmp.Or(err, errPositionMissing)
			}
		}
		return nil
	})
	if errors.Is(err, errPositionMissing) {
		return false, nil
	}
	return err == nil, err
}

// hasPosition takes the group earlier of m, and either the same group or one that has replaced it.
func (c *Cluster) hasPosition(ctx context.Context, group, earlier *layout.Group, m *backupfile.Manifest) (bool, error) {
	position := m.Groups[earlier.ID]
	action := schema.Maintenance{Action: schema.GetState, Items: position.HistoryPoint}
	if group != earlier && len(action.Items) > 0 {
		action.Items = codec.AppendUint(slices.Clone(action.Items), uint64(earlier.ID))
	}
	state, err := c.maintain(ctx, group, action)
	if err != nil || m.Version != 2 || group.Kind != layout.Order {
		return state.HasPoint && len(position.HistoryPoint) > 0, err
	}
	// All successors are copies of one state, so the one with the record's slot answers for the others.
	if record, err := schema.DecodeRecord(position.LastRecord); err == nil && !group.ContainsSlot(record.GetOrderID().Slot) {
		return true, nil
	}
	return c.hasRecord(ctx, group, state.Barrier.Boundary, position.LastRecord)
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
