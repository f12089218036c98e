package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"heathmoor.example/checkoutdb/internal/core/commit/holds"
	"heathmoor.example/checkoutdb/internal/core/commit/participant"
	"heathmoor.example/checkoutdb/internal/core/replication"
	"heathmoor.example/checkoutdb/internal/model/control"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/message"
	"heathmoor.example/checkoutdb/internal/model/state"
	"heathmoor.example/checkoutdb/internal/storage/background"
	"heathmoor.example/checkoutdb/internal/storage/store"
)

const (
	damagedStoreProblem    control.ProblemKind = "damaged_store"
	stalledRecoveryProblem control.ProblemKind = "recovery_stalled"

	minRepairDelay = 50 * time.Millisecond
	maxRepairDelay = 5 * time.Second
	// recoveryStallTimeout is the time without progress after which a recovery is a problem.
	recoveryStallTimeout = 10 * time.Second
)

// hostedStore is a group's store, with its exchanges with the other members' stores.
type hostedStore struct {
	*store.Store
	node            *node
	group           *layout.Group
	transferSlot    transferSlot
	failedTransfers chan failedTransfer
	sourceBackoff   sourceBackoff
	byteCount       atomic.Uint64
}

// failedTransfer has the event that a complete transfer would have caused, without its snapshot.
type failedTransfer struct {
	event replication.SnapshotReceived
	err   error
}

func (n *node) newHostedStore(group *layout.Group, groupStore *store.Store) *hostedStore {
	s := &hostedStore{Store: groupStore, node: n, group: group, failedTransfers: make(chan failedTransfer)}
	s.SetHistory(func() store.History { return s.getReplica() })
	s.SetChangeFunc(state.Rows, participant.ApplyDeferredChange)
	s.SetChangeFunc(state.CustomerHolds, holds.ApplyDeferredChange)
	return s
}

// startStoreMonitors needs the engine and the transport.
func (n *node) startStoreMonitors(ctx context.Context) {
	for _, s := range n.stores {
		s.TrackEntries(s.getReplica().GetAppliedIndex)
		s.SetRowSources(func() ([]store.RepairSource, uint64) {
			return s.listSources(ctx, pullRows), s.getReplica().GetStatus(time.Now()).CommitIndex
		})
		n.goroutines.Go(func() { s.monitorDamage(ctx) })
		n.goroutines.Go(func() { s.monitorRecovery(ctx) })
	}
	n.goroutines.Go(func() {
		err := limitRowCaches(ctx, memlimit.ApplyFallback(memlimit.FromCgroup, memlimit.FromSystem), func(freeBytes int64) {
			for _, replica := range n.engine.Replicas { // The metadata group has no rows.
				n.stores[replica.Group.ID].ResizeRowCache(int(freeBytes) / len(n.engine.Replicas))
			}
		})
		if err != nil {
			n.Logger.Warn("the row caches ignore the memory limit", "error", err)
		}
	})
}

func (s *hostedStore) getReplica() *replication.Replica {
	replicas := s.node.engine.ListReplicas()
	return replicas[slices.IndexFunc(replicas, func(r *replication.Replica) bool { return r.Group.ID == s.group.ID })]
}

// listSources returns the other members in a random order.
func (s *hostedStore) listSources(ctx context.Context, kind streamKind) (sources []store.RepairSource) {
	status := s.getReplica().GetStatus(time.Now())
	header := streamHeader{kind, s.group.ID, status.Term, status.AppliedIndex}
	for _, i := range rand.Perm(len(s.group.Members)) {
		if member := s.group.Members[i]; member != s.node.self.ID {
			source := func() (io.ReadWriteCloser, error) {
				if err := s.checkMember(member, kind); err != nil {
					return nil, err
				}
				return s.node.openStream(ctx, member, header)
			}
			sources = append(sources, func() (io.ReadWriteCloser, error) { return s.sourceBackoff.openStream(i, source) })
		}
	}
	return sources
}

func (s *hostedStore) monitorDamage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.GetDamageSignal():
			s.repairAllDamage(ctx)
		}
	}
}

func (s *hostedStore) repairAllDamage(ctx context.Context) {
	damage := s.GetDamage()
	if damage == nil {
		return
	}
	reportProblem := func(isRepaired bool, detail string) {
		s.node.problems.Set(control.Problem{Kind: damagedStoreProblem, Group: s.group.Name, IsRepaired: isRepaired, Detail: fmt.Sprintf("%v; %s", damage, detail)})
	}
	reportProblem(false, "repairing it from the other members")
	for delay := minRepairDelay; ; delay = min(2*delay, maxRepairDelay) {
		if err := s.attemptRepair(ctx); err != nil {
			reportProblem(false, fmt.Sprintf("requests that need it are refused until a repair succeeds (%v). "+
				"Start all members of the group and free disk space; if no member has the data, restore a backup", err))
		}
		if background.Sleep(ctx, delay) != nil {
			return
		}
		remaining := s.GetDamage()
		if remaining == nil {
			reportProblem(true, "it has been repaired. Check the disk, and restart the node to clear this")
			return
		}
		damage = remaining
	}
}

func (s *hostedStore) requestCheckpoint() {
	s.HurryCheckpoints()
	s.node.router.post(message.GetGroupPort(s.group.ID), replication.CheckpointRequested{})
}

func (s *hostedStore) attemptRepair(ctx context.Context) error {
	err := s.Repair(s.listSources(ctx, pullRows), s.getReplica().GetAppliedIndex())
	s.requestCheckpoint() // It makes the result durable.
	if err != nil && s.IsWaitingForRepair() && !s.transferSlot.isBusy() {
		// The others may have only later states, which this replica cannot reach without the damaged rows.
		if pullError := s.pullSnapshot(ctx, replication.SnapshotReceived{}); pullError != nil {
			return fmt.Errorf("%w; %w", err, pullError)
		}
		return nil
	}
	return err
}

// monitorRecovery reports a replica that cannot catch up, and tries the other members after a failed snapshot.
func (s *hostedStore) monitorRecovery(ctx context.Context) {
	var previous control.GroupStatus
	// failedAt is the time of the last failed transfer since the replica advanced. A sender repeats one that is still needed.
	var failedAt time.Time
	progressAt, interval := time.Now(), recoveryStallTimeout
	for {
		select {
		case <-ctx.Done():
			return
		case transfer := <-s.failedTransfers:
			previous = s.getReplica().GetStatus(time.Now())
			s.reportFailedTransfer(transfer.err)
			if transfer.event.LeaderTerm != 0 && !errors.Is(transfer.err, syscall.ENOSPC) { // A replica that asked for it chooses the next source.
				_ = s.pullSnapshot(ctx, transfer.event) // The problem stays until the replica advances.
			}
			failedAt = time.Now()
		case <-time.After(interval):
		}
		status := s.getReplica().GetStatus(time.Now())
		hasAdvanced := status.AppliedIndex != previous.AppliedIndex
		if hasAdvanced {
			failedAt = time.Time{}
		}
		if hasAdvanced || status.State != "recovering" || previous.State != status.State || s.transferSlot.isBusy() {
			progressAt = time.Now()
		}
		previous, interval = status, minRepairDelay
		switch {
		case time.Since(failedAt) < recoveryStallTimeout || !failedAt.IsZero() && s.transferSlot.isBusy():
		case time.Since(progressAt) >= recoveryStallTimeout:
			s.node.problems.Set(control.Problem{Kind: stalledRecoveryProblem, Group: s.group.Name, Detail: "it waits for " + status.WaitingFor})
		default:
			s.node.problems.Clear(stalledRecoveryProblem, s.group.Name)
			interval = recoveryStallTimeout
		}
	}
}

func (s *hostedStore) reportFailedTransfer(err error) {
	advice := "check the sender's log and the network"
	if errors.Is(err, syscall.ENOSPC) {
		advice = "the old data is kept until the snapshot is complete, so free disk space; or, if all other members are healthy, erase this node's data directory"
	}
	s.node.problems.Set(control.Problem{Kind: stalledRecoveryProblem, Group: s.group.Name, Detail: fmt.Sprintf("the replica cannot catch up: %v; %s", err, advice)})
}
