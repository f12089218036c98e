package backup

import (
	"context"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A move loses no write, and no two clusters answer differently, because it goes in this order: the old cluster stops its
// writes, the backup records each group's ModeVersion, the new cluster loads it, each old group retires on the condition of
// that version, and only then does the new cluster serve.

// checkPredecessor returns an error unless the predecessor has had no write since the point, and has no other successor.
func (r *restoreRun) checkPredecessor(ctx context.Context) error {
	old, m := r.Predecessor, r.manifest
	switch {
	case old.config.ClusterID == r.config.ClusterID:
		return fmt.Errorf("--retire and --config both have the cluster_id %s; the new cluster needs its own init", r.config.ClusterID)
	case old.config.ClusterID != m.ClusterID:
		return fmt.Errorf("--retire has the cluster_id %s, but the backup is of %s", old.config.ClusterID, m.ClusterID)
	case len(m.Groups) != len(old.layout.Groups):
		return fmt.Errorf("point %s was not copied from the running groups of --retire; %s", m.ID, finalBackupAdvice)
	}
	states, err := old.getStatesAt(ctx, func(id layout.GroupID) []byte { return m.Groups[id].HistoryPoint })
	if err != nil {
		return fmt.Errorf("the old cluster: %w", err)
	}
	for id, state := range states {
		if err := r.checkRetirable(&old.layout.Groups[id], state); err != nil {
			return err
		}
		if !state.HasPoint {
			return fmt.Errorf("group %s of the old cluster was rolled back since point %s", old.layout.Groups[id].Name, m.ID)
		}
	}
	return nil
}

const finalBackupAdvice = "run stop-writes and then backup on the old cluster, and restore that point"

func (r *restoreRun) checkRetirable(group *layout.Group, state schema.GroupState) error {
	switch version := r.manifest.Groups[group.ID].StoppedVersion; {
	case state.Mode == schema.Retired && state.SuccessorID != r.config.ClusterID:
		return fmt.Errorf("the old cluster has already been replaced by the cluster_id %s, which may have later writes", state.SuccessorID)
	case version == 0 || state.ModeVersion != version:
		return fmt.Errorf("group %s of the old cluster may have taken writes since point %s; %s", group.Name, r.manifest.ID, finalBackupAdvice)
	}
	return nil
}

// retirePredecessor cannot be undone once the first group has retired.
func (r *restoreRun) retirePredecessor(ctx context.Context) error {
	old := r.Predecessor
	if old == nil {
		return nil
	}
	return old.runFirstGroupFirst(func(groups []*layout.Group) error {
		return runConcurrently(ctx, groups, func(ctx context.Context, group *layout.Group) error {
			action := schema.Maintenance{Action: schema.Retire, Number: r.manifest.Groups[group.ID].StoppedVersion, Items: []byte(r.config.ClusterID)}
			state, err := old.maintain(ctx, group, action)
			if err != nil {
				return fmt.Errorf("retire the old cluster: %w; run restore again", err)
			}
			if err := r.checkRetirable(group, state); err != nil || state.Mode == schema.Retired {
				return err
			}
			return fmt.Errorf("group %s of the old cluster did not retire, and has the mode %d", group.Name, state.Mode)
		})
	})
}
