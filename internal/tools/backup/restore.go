package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/bootstrap"
)

// RestoreOptions configures Restore.
type RestoreOptions struct {
	// Path is the backup's directory, and PointID the argument of its SelectPoint.
	Path, PointID string
	// Predecessor, unless it is nil, is the cluster that the point is of. It is retired before the new one serves.
	Predecessor *Cluster
	// IsIndependent lets the new cluster serve although the point's cluster runs and is no Predecessor.
	IsIndependent bool
	// ConfirmedDisks is that of bootstrap.Options.
	ConfirmedDisks string
	// OnWait, unless it is nil, receives the cause of a long wait for the new cluster's nodes.
	OnWait func(cause error)
}

// restoreRun is one call of Restore.
type restoreRun struct {
	*Cluster
	RestoreOptions
	directory *backupfile.Directory
	progress  *Progress
	manifest  *backupfile.Manifest
	// sourceAddresses are where the point's cluster must not run with one of this cluster's storefront tokens.
	sourceAddresses []string
	// sharesTokenWithPoint means that a point of that cluster has the hash of such a token.
	sharesTokenWithPoint bool
	// backupID identifies the manifest's content to the groups.
	backupID uint64
	// states has, by group ID, the state on which the next change of a mode is conditional.
	states []schema.GroupState
	// batchCounts has, by group ID, the number of batches that the backup has for the group.
	batchCounts []uint64
	throttle    batchThrottle
}

// Restore loads a point into a new or empty cluster, or continues to. The cluster serves nothing until all of it is loaded.
func (c *Cluster) Restore(ctx context.Context, options RestoreOptions, progress *Progress) (*Summary, error) {
	if slices.ContainsFunc(c.layout.Groups, func(group layout.Group) bool { return group.Step > 0 }) {
		return nil, errors.New("this cluster was resized; restore into a new cluster, which can have any size")
	}
	d, err := backupfile.Open(options.Path)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	m, err := d.SelectPoint(options.PointID)
	if err != nil {
		return nil, err
	}
	if err := d.Verify(ctx, m); errors.Is(err, backupfile.ErrNeedsSalvage) {
		return nil, fmt.Errorf("%w; run \"checkoutdb salvage --from %s@%s --out NEW_BACKUP\", and restore its output", err, options.Path, m.ID)
	} else if err != nil {
		return nil, err
	}
	r := &restoreRun{
		Cluster: c, RestoreOptions: options, directory: d, progress: progress,
		manifest: m, backupID: m.ComputeContentID(), batchCounts: make([]uint64, len(c.layout.Groups)),
	}
	if r.Predecessor != nil {
		if err := r.checkPredecessor(ctx); err != nil {
			return nil, err
		}
	} else if !r.IsIndependent && m.ClusterID != c.config.ClusterID {
		if r.sourceAddresses, r.sharesTokenWithPoint, err = r.listSourceAddresses(); err != nil {
			return nil, err
		}
	}
	creation := bootstrap.Options{IsForRestore: true, PredecessorID: r.getPredecessorID(), ConfirmedDisks: options.ConfirmedDisks, OnWait: options.OnWait}
	if err := bootstrap.Run(ctx, c.client, creation); err != nil {
		return nil, err
	}
	if err := r.runSteps(ctx); err != nil {
		return nil, err
	}
	summary := Summarize(m)
	summary.CopiedBytes = summary.TotalBytes
	return summary, nil
}

func (r *restoreRun) runSteps(ctx context.Context) error {
	steps := []func(context.Context) error{r.reserveGroups, r.bindPredecessor, r.startGroups, r.loadGroups, r.checkSourceStopped, r.retirePredecessor, r.finishGroups}
	for _, step := range steps {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

// reserveGroups leaves each group that has not started this restore empty, idle and in the mode Reserved.
func (r *restoreRun) reserveGroups(ctx context.Context) error {
	initial, err := r.getStates(ctx)
	if err != nil {
		return err
	}
	if err := checkNotRetired(initial); err != nil {
		return err
	}
	isStarted := false
	for id, state := range initial {
		if state.Mode == schema.Restoring && state.BackupID != r.backupID {
			return r.newOtherRestoreError(&r.layout.Groups[id], state.BackupID)
		}
		if err := r.checkSamePredecessor(state); err != nil {
			return err
		}
		isStarted = isStarted || state.Mode == schema.Restoring
	}
	if err := r.checkSourceStopped(ctx); err != nil {
		return err
	}
	groups := slices.DeleteFunc(r.listAllGroups(), func(group *layout.Group) bool { return isStarted && initial[group.ID].BackupID == r.backupID })
	// This first check spares a cluster that was named by mistake any interruption.
	r.states = slices.Clone(initial)
	if len(groups) > 0 && r.checkEmpty(groups) == nil {
		reserve := schema.Maintenance{Action: schema.ReserveRestore, Items: []byte(r.getPredecessorID())}
		if err := r.setModes(ctx, groups, r.states, reserve, schema.Reserved); err != nil {
			return err
		}
		if err := r.waitUntilAllIdle(ctx); err != nil {
			return err
		}
		if r.states, err = r.getStates(ctx); err != nil {
			return err
		}
		for _, group := range groups {
			if r.states[group.ID].Mode == schema.Restoring { // That run needs the other groups to stay reserved.
				return newModeConflictError(group)
			}
		}
	}
	if err = r.checkEmpty(groups); err == nil || isStarted {
		return err
	}
	groups = slices.DeleteFunc(groups, func(group *layout.Group) bool { return r.states[group.ID].Mode != schema.Reserved })
	if cancelErr := r.setModes(ctx, groups, r.states, schema.Maintenance{Action: schema.CancelRestore}, schema.ReadOnly); cancelErr != nil {
		return errors.Join(err, cancelErr)
	}
	// A restore leaves no group reserved, so such a group was rolled back. Its new writes would be lost when its latest disks return.
	isRestored := slices.ContainsFunc(initial, func(state schema.GroupState) bool { return state.BackupID != 0 })
	for _, group := range groups {
		if isRestored && initial[group.ID].Mode == schema.Reserved {
			return fmt.Errorf("%w. Its writes are stopped; run resume-writes to continue without those rows", newLostRestoreError(group))
		}
	}
	groups = slices.DeleteFunc(groups, func(group *layout.Group) bool { return initial[group.ID].Mode == schema.ReadOnly })
	return errors.Join(err, r.setModes(ctx, groups, r.states, schema.Maintenance{Action: schema.ResumeWrites}, schema.Serving))
}

// newOtherRestoreError names the point that continues the restore with backupID, if the directory has it.
func (r *restoreRun) newOtherRestoreError(group *layout.Group, backupID uint64) error {
	points, _ := r.directory.ListPoints() // They only add to the message.
	for _, point := range points {
		switch {
		case point.Err != nil:
		case point.Manifest.ComputeContentID() == backupID:
			return fmt.Errorf("%w. That backup is --point %s", newRestoringError(group), point.ID)
		case point.Manifest.LegacyID == backupID:
			return fmt.Errorf("an earlier release began the restore of group %s, which this one cannot continue; "+
				"erase the data directories, start a cluster from a new init, and restore there. The backup has all of the data", group.Name)
		}
	}
	return newRestoringError(group)
}

func newLostRestoreError(group *layout.Group) error {
	return fmt.Errorf("group %s was rolled back and lacks the restored rows; "+
		"to get them back, start its members from their latest disks, or restore into a new cluster", group.Name)
}

func (r *restoreRun) checkEmpty(groups []*layout.Group) error {
	for _, group := range groups {
		switch state := r.states[group.ID]; {
		case state.BackupID == r.backupID: // A run that was interrupted at its very end must not lead to erasing the cluster.
			return errors.New("the restore of this backup has already finished, and the cluster may have later writes")
		case !state.IsEmpty:
			return fmt.Errorf("group %s has data; restore needs a new, empty cluster", group.Name)
		}
	}
	return nil
}

func (r *restoreRun) startGroups(ctx context.Context) error {
	return runConcurrently(ctx, r.listAllGroups(), func(ctx context.Context, group *layout.Group) error {
		action := schema.Maintenance{Action: schema.StartRestore, BackupID: r.backupID, Number: r.manifest.MaxTerm, ModeVersion: r.states[group.ID].ModeVersion}
		state, err := r.maintain(ctx, group, action)
		if err == nil && state.BackupID != r.backupID {
			return fmt.Errorf("group %s did not start the restore: another restore is running, or was interrupted", group.Name)
		}
		r.progress.update(group.ID, 0, 0)
		return err
	})
}

// finishGroups lets the participants serve first, so that no checkout finds one that is still restoring.
func (r *restoreRun) finishGroups(ctx context.Context) error {
	for _, step := range []struct {
		action schema.Action
		groups []*layout.Group
	}{
		{schema.GetState, r.listAllGroups()}, // No group serves unless all still have their batches.
		{schema.FinishRestore, r.listGroups(layout.Inventory, layout.Payment)},
		{schema.FinishRestore, r.listGroups(layout.Order)},
	} {
		err := runConcurrently(ctx, step.groups, func(ctx context.Context, group *layout.Group) error {
			expected := r.batchCounts[group.ID]
			action := schema.Maintenance{Action: step.action, BackupID: r.backupID, Number: expected}
			state, err := r.maintain(ctx, group, action)
			if err == nil && state.PredecessorID != "" {
				return newModeConflictError(group)
			}
			isRefused := step.action == schema.FinishRestore && state.Mode.IsInRestore()
			if err == nil && (state.BackupID != r.backupID || state.ImportCount != expected || isRefused) {
				return newMissingBatchError(group, state, expected)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func newMissingBatchError(group *layout.Group, state schema.GroupState, expected uint64) error {
	return fmt.Errorf("group %s has lost a part of the restore, and has %d of %d batches; run restore again", group.Name, state.ImportCount, expected)
}
