package backup

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"heathmoor.example/checkoutdb/internal/core/commit"
	"heathmoor.example/checkoutdb/internal/core/commit/reconcile"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/schema"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/tools/backupfile"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

// maxBarrierCount bounds the restarts after a barrier was lost to a node's restart or to another backup.
const maxBarrierCount = 10

// backupRun is one call of Backup.
type backupRun struct {
	*Cluster
	directory *backupfile.Directory
	progress  *Progress
	manifest  *backupfile.Manifest
	// points are the directory's earlier ones. base, unless it is nil, is the one whose append-only parts this run continues.
	points      []backupfile.Point
	base        *backupfile.Manifest
	copiedBytes atomic.Int64
	// epoch is that of the current barrier. By group ID, initialStates precede it, and an order group's states follow it.
	epoch                 uint64
	initialStates, states []schema.GroupState
}

// Backup adds a point to the directory at path. It changes no earlier point, and shares their chunks.
func (c *Cluster) Backup(ctx context.Context, path string, progress *Progress) (*Summary, error) {
	d, err := backupfile.Create(path)
	if err != nil {
		return nil, err
	}
	defer d.Close()
	var summary *Summary
	err = c.repeatAfterCutovers(ctx, func(c *Cluster) (err error) {
		progress.reset()
		summary, err = c.addPoint(ctx, d, progress)
		return err
	})
	return summary, err
}

func (c *Cluster) addPoint(ctx context.Context, d *backupfile.Directory, progress *Progress) (*Summary, error) {
	b := &backupRun{Cluster: c, directory: d, progress: progress, manifest: &backupfile.Manifest{ClusterID: fmt.Sprint(c.config.ClusterID)}}
	b.recordSource()
	for _, step := range []func(context.Context) error{
		b.planParts, b.copyMutableParts, b.findIncludedPoints, b.copyAppendOnlyParts, b.recordPositions, b.recheckClusterVersion,
	} {
		if err := step(ctx); err != nil {
			return nil, err
		}
	}
	needsSalvage, err := b.verifyPoint(ctx)
	if err != nil {
		return nil, err
	}
	divergentIDs := b.listDivergentIDs(ctx)
	if err := d.AddPoint(b.manifest); err != nil {
		return nil, err
	}
	summary := Summarize(b.manifest)
	summary.CopiedBytes, summary.DivergentIDs, summary.NeedsSalvage = b.copiedBytes.Load(), divergentIDs, needsSalvage
	return summary, nil
}

// verifyPoint runs the checks of a restore. A point that fails them is only of use if it is the input of a required salvage.
func (b *backupRun) verifyPoint(ctx context.Context) (needsSalvage bool, err error) {
	err = b.directory.Verify(ctx, b.manifest)
	if errors.Is(err, backupfile.ErrNeedsSalvage) && (len(b.manifest.AcceptedLosses) > 0 || b.waitForSalvageProblem(ctx)) {
		return true, nil
	} else if err != nil {
		return false, fmt.Errorf("no point was added, because restore would refuse it: %w", err)
	}
	return false, nil
}

// waitForSalvageProblem allows for the comparison that follows an upgrade.
func (b *backupRun) waitForSalvageProblem(ctx context.Context) (isReported bool) {
	_ = retry(ctx, func() (bool, error) { // The caller has the more useful error.
		isReported = slices.ContainsFunc(b.client.CollectStatus(ctx).Nodes, func(node operator.NodeReport) bool {
			return slices.ContainsFunc(node.Problems, func(problem control.Problem) bool { return problem.Kind == reconcile.SalvageRequiredProblem })
		})
		return isReported, nil
	})
	return isReported
}

// recheckClusterVersion covers an upgrade that was finalized during the run.
func (b *backupRun) recheckClusterVersion(ctx context.Context) error {
	followed, err := b.client.FollowTopology(ctx)
	if err != nil {
		return err
	}
	return checkClusterVersion(followed.Config)
}

func (b *backupRun) planParts(context.Context) (err error) {
	if b.points, err = b.directory.ListPoints(); err != nil {
		return err
	}
	for _, point := range b.points {
		if point.Err == nil && point.Manifest.ClusterID != b.manifest.ClusterID {
			return fmt.Errorf("the directory has a backup of cluster_id %s, not %s; use another directory", point.Manifest.ClusterID, b.manifest.ClusterID)
		}
	}
	for _, key := range backupfile.ListPartKeys(b.layout) {
		b.manifest.Parts = append(b.manifest.Parts, &backupfile.Part{PartKey: key})
	}
	for _, p := range b.listParts(true) {
		b.progress.update(p.PartKey, 0, 0)
	}
	return nil
}

func (b *backupRun) listParts(isAppendOnly bool) []*backupfile.Part {
	return slices.DeleteFunc(slices.Clone(b.manifest.Parts), func(p *backupfile.Part) bool { return p.GetTable().GetSpec().Scope.IsAppendOnly() != isAppendOnly })
}

// copyMutableParts comes first, because the participants keep old rows in memory until it ends.
func (b *backupRun) copyMutableParts(ctx context.Context) (err error) {
	for range maxBarrierCount {
		if err := b.startBarrier(ctx); err != nil {
			return err
		}
		stopRenewals := b.startLeaseRenewals(ctx)
		err = runConcurrently(ctx, b.listParts(false), b.copyMutablePart)
		stopRenewals()
		if !hasStatusCode(err, isGone) {
			return err
		}
	}
	return fmt.Errorf("the backup's point was lost %d times, to restarting nodes, leader changes or another backup", maxBarrierCount)
}

// startLeaseRenewals makes the participants keep their old rows, also those that wait for their turn.
func (b *backupRun) startLeaseRenewals(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var renewals sync.WaitGroup
	for _, group := range b.listGroups(layout.Inventory, layout.Payment) {
		renewals.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-time.After(commit.BackupLeaseDuration / 4):
					_, _ = b.maintain(ctx, group, schema.Maintenance{Action: schema.GetState, Number: b.epoch}) // The export reports a failure.
				}
			}
		})
	}
	return func() {
		cancel()
		renewals.Wait()
	}
}

func (b *backupRun) copyMutablePart(ctx context.Context, p *backupfile.Part) error {
	*p = backupfile.Part{PartKey: p.PartKey} // An attempt at an earlier barrier leaves chunks and checksums.
	err := b.copyItems(ctx, p, nil, schema.Maintenance{}, nil, b.progress.addItems)
	if err == nil && p.GetTable().GetSpec().Scope == state.RowScope {
		_, err = b.maintain(ctx, &b.layout.Groups[p.Group], schema.Maintenance{Action: schema.FinishBackup, Number: b.epoch})
	}
	return err
}

func (b *backupRun) copyAppendOnlyParts(ctx context.Context) error {
	return runConcurrently(ctx, b.listParts(true), b.copyAppendOnlyPart)
}

// copyAppendOnlyPart continues the base's part, or copies all items if there is none or it has a damaged file.
func (b *backupRun) copyAppendOnlyPart(ctx context.Context, p *backupfile.Part) error {
	coordinator := &b.states[p.Coordinator]
	action := schema.Maintenance{To: coordinator.Barrier.Boundary}
	var cursor []byte
	var template []backupfile.Chunk
	// An empty part's boundary may precede a restore, which inserts items with earlier attempts.
	if old := findPart(b.base, p.PartKey); old != nil && len(old.Chunks) > 0 && b.directory.CanReuse(old) {
		position := b.base.Groups[p.Coordinator]
		p.Chunks, p.Checksums, action.From = slices.Clone(old.Chunks), old.Checksums, position.Boundary
		if p.GetTable().GetSpec().Scope == state.FeedScope {
			cursor = binary.BigEndian.AppendUint64(nil, position.FeedIndex)
		}
	} else if len(b.points) > 0 {
		if latest := findPart(b.points[len(b.points)-1].Manifest, p.PartKey); latest != nil {
			template = latest.Chunks
		}
	}
	itemCount := p.CountItems()
	err := b.copyItems(ctx, p, template, action, cursor, func(count int) {
		itemCount += int64(count)
		b.progress.update(p.PartKey, count, float64(itemCount)/float64(max(int64(coordinator.CommitCount), itemCount)+1))
	})
	b.progress.update(p.PartKey, 0, 1)
	return err
}

func findPart(m *backupfile.Manifest, key backupfile.PartKey) *backupfile.Part {
	if m == nil {
		return nil
	}
	return m.FindPart(key)
}

// copyItems appends an export to p, and passes onPage the size of each page. Only From and To of action need to be set.
func (b *backupRun) copyItems(
	ctx context.Context, p *backupfile.Part, template []backupfile.Chunk, action schema.Maintenance, cursor []byte, onPage func(itemCount int),
) error {
	writer := b.directory.NewPartWriter(p)
	writer.Template = template
	action.Section, action.Coordinator, action.Number = p.Section, p.Coordinator, b.epoch
	err := b.exportItems(ctx, &b.layout.Groups[p.Group], action, cursor, func(items [][]byte) error {
		for _, item := range items {
			if err := writer.Add(item); err != nil {
				return err
			}
		}
		onPage(len(items))
		return nil
	})
	if err == nil {
		err = writer.Flush()
	}
	b.copiedBytes.Add(writer.WrittenBytes)
	return err
}

// recordPositions also refuses a run whose parts may be from different histories.
func (b *backupRun) recordPositions(ctx context.Context) error {
	final, err := b.getStatesAt(ctx, func(id layout.GroupID) []byte { return b.states[id].HistoryPoint })
	if err != nil {
		return err
	}
	b.manifest.Epoch = b.epoch
	for id, groupState := range final {
		initial := &b.initialStates[id]
		if b.layout.Groups[id].State != layout.ActiveGroup {
			b.manifest.Groups = append(b.manifest.Groups, backupfile.GroupPosition{})
			continue
		}
		if groupState.BackupID != initial.BackupID { // It inserts items before those that were already copied.
			return errors.New("a restore has started during the backup; run backup again when it has finished")
		}
		if !groupState.HasPoint {
			return fmt.Errorf("group %s was rolled back during the backup; run backup again", b.layout.Groups[id].Name)
		}
		position := backupfile.GroupPosition{HistoryPoint: groupState.HistoryPoint}
		if group := &b.layout.Groups[id]; b.layout.StepCount > 0 {
			position.Name, position.Step = group.Name, group.Step
		}
		switch b.layout.Groups[id].Kind {
		case layout.Order:
			position.Boundary, position.FeedIndex = b.states[id].Barrier.Boundary, initial.AppliedIndex
		case layout.Inventory:
			position.BeforeBarrier, position.AfterBarrier = initial.HistoryPoint, b.states[id].HistoryPoint
		}
		if (initial.Mode == schema.ReadOnly || initial.Mode == schema.Retired) && initial.PendingCount == 0 {
			position.StoppedVersion = initial.ModeVersion
		}
		b.manifest.Groups = append(b.manifest.Groups, position)
	}
	if losses := b.listLosses(final); len(losses) > 0 {
		b.manifest.AcceptedLosses = schema.AppendAcceptedLosses(nil, losses...)
	}
	return nil
}

// listLosses returns each loss that an earlier release has accepted. Its restore gave a loss to all groups with its records,
// of which only one counts here. states is by group ID.
func (c *Cluster) listLosses(states []schema.GroupState) (losses []schema.AcceptedLoss) {
	for id, state := range states {
		for _, loss := range state.Losses {
			if schema.NewGroupSpan(&c.layout.Groups[id]).ContainsSlot(loss.Coordinator.FirstSlot) {
				losses = append(losses, loss)
			}
		}
	}
	return losses
}
