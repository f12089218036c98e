package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/tools/devcluster"
	"heathmoor.example/checkoutdb/internal/tools/operator"
)

func listRollbackCases() []testCase {
	return append(listDamageCases(runRollback), testCase{"recover-quorum", runRecoverQuorum})
}

// rollback is a case in which checkouts commit on exactly three order nodes, and one of them then restarts.
type rollback struct {
	*runner
	group   *layout.Group
	probes  *probeSet
	traffic *load
	// holders and restarted store the probes' decisions. laggards do not.
	holders, laggards []string
	restarted         string
}

func newRollback(r *runner) *rollback {
	group := r.getFirstGroup(layout.Order)
	members := r.listMembers(group)
	return &rollback{runner: r, group: group, holders: members[:2], restarted: members[2], laggards: members[3:]}
}

// runRollback gives the damaged replica the chance to form a quorum with the laggards, which would lose the probes.
func runRollback(r *runner, options devcluster.RestartOptions) error {
	b := newRollback(r)
	return runSteps(
		func() error { return b.SaveDisk(b.restarted) },
		b.commitOnBareQuorum,
		func() error { return b.restartWithoutHolders(options) },
		b.checkGroupWaits,
		func() error {
			b.narrate("reconnecting %s", strings.Join(b.holders, ", "))
			return b.Heal(b.ctx)
		},
		b.measureRecovery, b.finishCase)
}

// runRecoverQuorum reboots a replica with an intact disk. It has the only reachable copy, but cannot prove that.
func runRecoverQuorum(r *runner) error {
	b := newRollback(r)
	return runSteps(
		b.commitOnBareQuorum,
		func() error {
			return b.restartWithoutHolders(devcluster.RestartOptions{Disk: devcluster.SameDisk, Reboot: true})
		},
		b.checkGroupWaits, b.giveUpHolders, b.measureRecovery, b.replaceHolders,
		b.finishCase)
}

func (b *rollback) commitOnBareQuorum() (err error) {
	if b.probes, err = b.createProbes(probeSetSize, true); err != nil {
		return err
	}
	b.traffic = b.startLoad(b.newLoadOptions())
	b.narrate("isolating %s, and committing checkouts on the other three order nodes", strings.Join(b.laggards, ", "))
	if err := b.Isolate(b.ctx, b.laggards...); err != nil {
		return err
	}
	return b.probes.commit(b.newClient(b.ListOtherNodes(b.laggards...)...))
}

// restartWithoutHolders pauses the holders while the partitions change, so that the laggards never hear from them.
func (b *rollback) restartWithoutHolders(options devcluster.RestartOptions) error {
	b.narrate("isolating %s instead; restarting %s with disk=%s, reboot=%t", strings.Join(b.holders, ", "), b.restarted, options.Disk, options.Reboot)
	return runSteps(
		func() error { return b.Kill(b.restarted) },
		func() error { return b.Pause(b.holders...) },
		func() error { return b.HealNetwork(b.ctx) },
		func() error { return b.Isolate(b.ctx, b.holders...) },
		func() error { return b.Resume(b.holders...) },
		func() error { return b.Restart(options, b.restarted) },
		// A restart clears the node's own side of the partition.
		func() error { return b.Isolate(b.ctx, b.holders...) })
}

// getReplica returns the restarted node's view of the group, and the group's leader.
func (b *rollback) getReplica() (replica operator.ReplicaReport, leader string) {
	group := b.CollectStatus(b.ctx).Groups[b.group.ID]
	return group.Replicas[slices.Index(b.listMembers(b.group), b.restarted)], group.Leader
}

func (b *rollback) checkGroupWaits() error {
	if err := b.waitUntil("the restarted node reports its state", func() error {
		if replica, _ := b.getReplica(); replica.State == operator.StateUnreachable {
			return errors.New("it is unreachable")
		}
		return nil
	}); err != nil {
		return err
	}
	if err := operator.RunInParallel(append([]string{b.restarted}, b.laggards...), func(name string) error {
		if b.probes.readRow(b.newSingleAttemptClient(silenceTimeout, name), outcomeRow, 0) {
			return fmt.Errorf("node %s answered a read of %s while the holders were unreachable", name, b.group.Name)
		}
		return nil
	}); err != nil {
		return err
	}
	replica, leader := b.getReplica()
	if leader != "" || replica.State != operator.StateRecovering || replica.WaitReason != string(recovery.MissingReports) {
		return fmt.Errorf("%s has leader %q, and %s is %s, waiting for %q; expected no leader, and a wait for the holders",
			b.group.Name, leader, b.restarted, replica.State, replica.WaitingFor)
	}
	b.narrate("%s neither votes nor answers; it waits for %s", b.restarted, replica.WaitingFor)
	return nil
}

func (b *rollback) giveUpHolders() error {
	b.narrate("killing %s, and running recover-quorum for them", strings.Join(b.holders, ", "))
	if err := b.Kill(b.holders...); err != nil {
		return err
	}
	quorumRecovery, err := b.GetOperator().NewQuorumRecovery(b.holders)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(b.ctx, time.Minute)
	defer cancel()
	return quorumRecovery.Run(ctx, func(error) {})
}

func (b *rollback) replaceHolders() error {
	b.narrate("starting %s on empty disks", strings.Join(b.holders, ", "))
	if err := b.Heal(b.ctx); err != nil {
		return err
	}
	return b.Restart(devcluster.RestartOptions{Disk: devcluster.EmptyDisk, Reboot: true}, b.holders...)
}

// measureRecovery reads the probes' effects without retrying them, because a retry could recreate a lost checkout.
func (b *rollback) measureRecovery() error {
	startedAt := time.Now()
	if err := b.probes.checkEffects(b.newClient(b.laggards...)); err != nil {
		return err
	}
	b.addFigure("lost checkouts", 0, "")
	b.addFigure("answering again after", convertToMilliseconds(time.Since(startedAt)), "ms")
	return nil
}

func (b *rollback) finishCase() error {
	return runSteps(b.waitUntilReady, b.probes.checkEverywhere, b.traffic.stop, b.waitUntilSettled)
}
