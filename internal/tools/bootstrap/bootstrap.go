// Package bootstrap creates the groups of a new cluster, at most once per configuration directory and its copies.
//
// It records the IDs of the empty disks before it creates anything, and nodes refuse a request for another disk. So it
// can be interrupted and repeated at any step, and never takes the replacements of lost disks for a new cluster.
// An image of a disk has its ID, so the payment groups come first: they serve nothing alone, and tell the disks from such images.
package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"heathmoor.example/checkoutdb/internal/config"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

const progressInterval = 5 * time.Second

// Options configures Run.
type Options struct {
	// IsForRestore creates groups that serve nothing until a restore has finished.
	IsForRestore bool
	// PredecessorID is the cluster_id that the restore must retire first, if any.
	PredecessorID string
	// ConfirmedDisks stands in for a missing permit, if it is the code of the nodes' present disks.
	ConfirmedDisks string
	// OnWait, unless it is nil, receives the cause of a long wait every few seconds.
	OnWait func(cause error)
	// OnCreation, unless it is nil, is called once if Run has groups to create, or an interrupted bootstrap to finish.
	OnCreation func()
}

// refusal is an error that waiting does not end.
type refusal struct{ error }

type runner struct {
	Options
	client *operator.Client
	record config.BootstrapRecord
}

// Run returns nil once the cluster's groups exist, which changes nothing if they did before. It waits for nodes until ctx ends.
func Run(ctx context.Context, client *operator.Client, options Options) error {
	r := &runner{Options: options, client: client}
	directory, err := os.Open(client.Config.Directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := r.waitUntil(ctx, func(context.Context) error { return lockDirectory(directory) }); err != nil {
		return err
	}
	if r.record, err = client.Config.LoadBootstrapRecord(); err != nil {
		return err
	}
	if r.record.State == config.BootstrapNew {
		if err := r.waitUntil(ctx, r.recordDisks); err != nil {
			return err
		}
	}
	if r.record.State != config.BootstrapStarted {
		return r.waitUntil(ctx, r.checkGroupsExist)
	}
	if r.OnCreation != nil {
		r.OnCreation()
	}
	if err := r.waitUntil(ctx, r.createGroups); err != nil {
		return err
	}
	return r.waitUntil(ctx, r.checkServing)
}

// lockDirectory serializes concurrent calls of Run, until directory is closed.
func lockDirectory(directory *os.File) error {
	switch err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); {
	case errors.Is(err, syscall.EWOULDBLOCK):
		return fmt.Errorf("another bootstrap or restore uses %s", directory.Name())
	case err != nil:
		return refusal{fmt.Errorf("lock %s: %w", directory.Name(), err)}
	}
	return nil
}

// waitUntil repeats step until it returns nil or a refusal.
func (r *runner) waitUntil(ctx context.Context, step func(context.Context) error) error {
	var refused refusal
	reportedAt := time.Now()
	err := operator.WaitUntil(ctx, func() error {
		err := step(ctx)
		if err == nil || errors.As(err, &refused) {
			return nil
		}
		if r.OnWait != nil && ctx.Err() == nil && time.Since(reportedAt) >= progressInterval {
			reportedAt = time.Now()
			r.OnWait(err)
		}
		return err
	})
	return errors.Join(err, refused.error)
}

func (r *runner) saveState(state config.BootstrapState) error {
	r.record.State = state
	if err := r.client.Config.SaveBootstrapRecord(r.record); err != nil {
		return refusal{fmt.Errorf("record the bootstrap: %w", err)}
	}
	return nil
}

// recordDisks needs every node with replicas, because any one may hold the only evidence that the cluster is not new.
func (r *runner) recordDisks(ctx context.Context) error {
	disks := collectDisks(ctx, r.client)
	if disks.hasCreatedGroup() { // Another copy of the directory has bootstrapped the cluster.
		return r.saveState(config.BootstrapFinished)
	}
	if disks.unreachableErr != nil {
		return disks.unreachableErr
	}
	r.record.IsForRestore, r.record.PredecessorID, r.record.DiskIDs = r.IsForRestore, r.PredecessorID, map[string]string{}
	for _, node := range disks.listEmptyNodes() {
		r.record.DiskIDs[node.Name] = disks.statuses[node.ID].DiskID
	}
	if err := r.checkAuthorization(disks); err != nil {
		return refusal{err}
	}
	r.record.IsBeforeOrderGroups = true
	return r.saveState(config.BootstrapStarted)
}

// checkAuthorization takes the operator's word in a copy of the directory, which cannot know whether another one has been used.
// The code is of these disks and processes alone, so automation that repeats the command cannot confirm replacements or images.
func (r *runner) checkAuthorization(disks *clusterDisks) error {
	if err := unix.Access(r.client.Config.Directory, unix.W_OK); err != nil {
		return fmt.Errorf("cannot record the bootstrap in %s: %w", r.client.Config.Directory, err)
	}
	code := fmt.Sprintf("%012x", xxh3.HashString(fmt.Sprint(r.record.DiskIDs, disks.listStartIDs()))>>16) // fmt sorts the keys.
	if r.ConfirmedDisks == code || r.ConfirmedDisks == "" && r.client.Config.HasPermit(r.record) {
		return nil
	}
	cause := r.client.Config.GetPermitPath() + " is missing, changed, a copy or from before a reboot"
	if r.ConfirmedDisks != "" {
		cause = fmt.Sprintf("the code %q is not that of the nodes' disks, or is from before a node's restart", r.ConfirmedDisks)
	}
	return fmt.Errorf("refusing to create groups: %s, so the cluster may have been bootstrapped on other disks. If this cluster has never "+
		"served, delete any permit in the directory that init wrote, and run bootstrap or restore with --confirm-disks %s", cause, code)
}

// createGroups finishes once no replica is empty. A disk that has replaced a recorded one joins its groups by itself.
func (r *runner) createGroups(ctx context.Context) error {
	disks := collectDisks(ctx, r.client)
	if err := disks.checkLostGroups(r.record); err != nil {
		return refusal{err}
	}
	emptyNodes := disks.listEmptyNodes()
	if len(emptyNodes) == 0 && disks.unreachableErr == nil {
		return r.saveState(config.BootstrapFinished)
	}
	if r.record.IsBeforeOrderGroups && disks.hasCreatedMajorities(disks.config.Layout.ListGroups(layout.Payment)) {
		r.record.IsBeforeOrderGroups = false
		if err := r.saveState(config.BootstrapStarted); err != nil {
			return err
		}
	}
	switch {
	case r.record.IsBeforeOrderGroups:
		emptyNodes = slices.DeleteFunc(emptyNodes, func(node config.Node) bool { return !disks.hostsPaymentGroup(node.ID) })
	case disks.hasCreatedReplica():
	case disks.unreachableErr != nil:
		return disks.unreachableErr
	default:
		return refusal{fmt.Errorf("refusing to create groups: the cluster may have served according to %s, but its nodes have images of their disks from "+
			"before the bootstrap. %s", r.client.Config.GetBootstrapPath(), lostDisksRemedy)}
	}
	return errors.Join(disks.unreachableErr, operator.RunInParallel(emptyNodes, func(node config.Node) error {
		if disks.isRecorded(node.ID, r.record) {
			request := control.Bootstrap{DiskID: r.record.DiskIDs[node.Name], IsForRestore: r.record.IsForRestore, PredecessorID: r.record.PredecessorID}
			if err := r.client.Call(ctx, node, http.MethodPost, "/v1/bootstrap", request, nil); err != nil {
				return err
			}
		}
		return fmt.Errorf("node %s has not stored its groups yet", node.Name)
	}))
}

// checkGroupsExist needs only a majority of each group, so that a repeat does not wait for a dead machine.
func (r *runner) checkGroupsExist(ctx context.Context) error {
	disks := collectDisks(ctx, r.client)
	if err := disks.checkLostGroups(r.record); err != nil {
		return refusal{err}
	}
	if disks.hasCreatedMajorities(disks.config.Layout.ListActiveGroups()) {
		return nil
	}
	return disks.unreachableErr
}

func (r *runner) checkServing(ctx context.Context) error {
	report := r.client.CollectStatus(ctx)
	if err := report.CheckLeaders(); err != nil || r.record.IsForRestore {
		return err
	}
	return r.client.CheckPaths(ctx, report)
}
