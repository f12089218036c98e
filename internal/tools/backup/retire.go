package backup

import (
	"context"
	"fmt"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
)

// A move loses no write, and no two clusters answer differently, because it goes in this order: the old cluster stops its
// writes, the backup records each group's ModeVersion, the new cluster loads it, each old group retires on the condition of
// that version, and only then does the new cluster serve. The new groups store that they wait for it, so no other run skips it.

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
	for _, group := range old.layout.ListActiveGroups() {
		state := states[group.ID]
		if err := r.checkRetirable(group, state); err != nil {
			return err
		}
		if !state.HasPoint {
			return fmt.Errorf("group %s of the old cluster was rolled back since point %s", group.Name, m.ID)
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

// getPredecessorID returns "" without a Predecessor.
func (r *restoreRun) getPredecessorID() string {
	if r.Predecessor == nil {
		return ""
	}
	return r.Predecessor.config.ClusterID
}

// checkSamePredecessor takes the state of a new group.
func (r *restoreRun) checkSamePredecessor(state schema.GroupState) error {
	if state.PredecessorID == "" || state.PredecessorID == r.getPredecessorID() {
		return nil
	}
	return fmt.Errorf("this restore was begun with --retire for the cluster_id %s, and needs that flag to continue. "+
		"If that cluster is gone, erase this one's data directories and restore into a cluster from a new init", state.PredecessorID)
}

// bindPredecessor is for a restore that was begun without one.
func (r *restoreRun) bindPredecessor(ctx context.Context) error {
	if r.Predecessor == nil {
		return nil
	}
	return r.setPredecessorID(ctx, r.getPredecessorID())
}

// setPredecessorID skips the groups that an interrupted run has finished.
func (r *restoreRun) setPredecessorID(ctx context.Context, id string) error {
	return runConcurrently(ctx, r.listAllGroups(), func(ctx context.Context, group *layout.Group) (err error) {
		state := &r.states[group.ID]
		if !state.Mode.IsInRestore() {
			return nil
		}
		*state, err = r.maintain(ctx, group, schema.Maintenance{Action: schema.SetPredecessor, Number: state.ModeVersion, Items: []byte(id)})
		if err == nil && (state.PredecessorID != id || id != "" && !state.Mode.IsInRestore()) {
			return newModeConflictError(group)
		}
		return err
	})
}

func (r *restoreRun) retirePredecessor(ctx context.Context) (err error) {
	if r.Predecessor == nil {
		return nil
	}
	if err := r.retireOldGroups(ctx); err != nil {
		return err
	}
	if r.states, err = r.getStates(ctx); err != nil {
		return err
	}
	return r.setPredecessorID(ctx, "")
}

// retireOldGroups cannot be undone once the first group has retired.
func (r *restoreRun) retireOldGroups(ctx context.Context) error {
	old := r.Predecessor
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
