package replication

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

// A mark proves only that a disk has all that was written to it. The member may have run on another disk since, which
// only its peers can know. So each recovery takes a higher epoch, and ends only when three other members have stored it:
// with the fence, or before their reports. Every quorum with an earlier disk of the member includes one of the three.

const (
	// epochRandomBits separate the epochs of two disks that know the same earlier one.
	epochRandomBits = 16
	// An epoch counts the milliseconds since epochOriginUnixMilli, unless that would not raise it. Safety needs no clock.
	epochOriginUnixMilli, maxEpochMilliseconds = 1_767_225_600_000, 1 << 44
	// epochStallTicks is the stall of the log after which a DiskEpochSaver stores the epochs.
	epochStallTicks = 40
)

// DiskEpochSaver stores a group's epochs without the log, for as long as the replica stays verified; see wal.Log.SaveDiskEpochs.
type DiskEpochSaver func(group layout.GroupID, epochs [layout.ReplicaCount]raftlog.DiskEpoch) error

// startDiskEpoch uses the clock to exceed the epoch of an earlier disk's unfinished recovery, which only a minority may
// know. That epoch would end this disk's verification when it spreads.
func (g *raftGroup) startDiskEpoch() {
	epoch := &g.log.state.DiskEpochs[g.self]
	milliseconds := uint64(min(max(g.host.tickAt.UnixMilli()-epochOriginUnixMilli, 0), maxEpochMilliseconds))
	*epoch = raftlog.DiskEpoch(max(epoch.GetNumber()>>epochRandomBits+1, milliseconds)<<epochRandomBits | g.verification.round.nonce%(1<<epochRandomBits))
	g.writeReplicaState()
}

func (g *raftGroup) raiseDiskEpoch(member int, epoch raftlog.DiskEpoch) {
	known, p := &g.log.state.DiskEpochs[member], &g.peers[member]
	if !known.IsBefore(epoch) {
		return
	}
	if known.IsGivenUp() {
		g.log.state.SupersededEpochs[member] = *known
	}
	*known, p.epochSequence, p.isEpochSaved, p.disk = epoch, g.host.sentSequence+1, false, peerDisk{}
	if epoch.IsGivenUp() {
		g.verification.round.reports[member] = nil
	}
	g.writeReplicaState()
}

// storePendingEpoch lets a replica with a full or stalled disk count as one of the three that have stored member's epoch.
func (g *raftGroup) storePendingEpoch(member int) {
	h, p := g.host, &g.peers[member]
	if h.SaveDiskEpochs == nil || p.isEpochSaved || h.syncedSequence >= p.epochSequence || h.countStalledTicks() < epochStallTicks {
		return
	}
	epochs := g.log.state.DiskEpochs
	epochs[g.self] = 0 // It may be that of a recovery whose start the log lacks.
	for other, givenUpEpoch := range g.log.state.SupersededEpochs {
		// The next process would treat a saved return as one that the log has.
		if givenUpEpoch != 0 && !epochs[other].IsGivenUp() {
			epochs[other] = givenUpEpoch
		}
	}
	p.isEpochSaved = h.SaveDiskEpochs(g.ID, epochs) == nil
}

func (g *raftGroup) isStale(member int, t *trailer) bool {
	return t.diskEpochs[member].IsBefore(g.log.state.DiskEpochs[member])
}

func (g *raftGroup) mergeDiskEpochs(t *trailer) {
	for member, epoch := range t.diskEpochs {
		if member != g.self {
			g.raiseDiskEpoch(member, epoch)
			if layout.MemberSet(t.membersWithTarget).Contains(member) && epoch == g.log.state.DiskEpochs[member] {
				g.observeTarget(member)
			}
		}
	}
	g.observeOwnEpoch(t, true)
}

// observeTarget ends the return of a member that was given up.
func (g *raftGroup) observeTarget(member int) {
	g.peers[member].disk.hasTarget = true
	if superseded := &g.log.state.SupersededEpochs[member]; *superseded != 0 {
		*superseded = 0
		g.writeReplicaState()
	}
}

func (g *raftGroup) findMembersWithTarget() (members layout.MemberSet) {
	for member := range g.peers {
		if g.peers[member].disk.hasTarget || member == g.self && g.node != nil {
			members |= 1 << member
		}
	}
	return members
}

// observeOwnEpoch restarts the recovery if the sender of t knows a later disk of this member.
func (g *raftGroup) observeOwnEpoch(t *trailer, isSameHistory bool) {
	state := &g.log.state
	if !state.DiskEpochs[g.self].IsBefore(t.diskEpochs[g.self]) || state.IsVerified && !isSameHistory || g.replica.isDiverged.Load() {
		return
	}
	if state.IsVerified {
		g.logger.Warn("this disk was given up, or its node has run on another one since it last used it")
	}
	state.DiskEpochs[g.self], state.IsVerified = t.diskEpochs[g.self], false
	if g.state != recovery.Detached {
		g.startRecovery()
	}
}

// admitVote refuses the votes of a campaign that has counted one from a disk which a later voter has shown to be stale.
func (g *raftGroup) admitVote(vote *pb.Message) bool {
	epochs := &g.log.state.DiskEpochs
	for member := range g.peers {
		if p := &g.peers[member]; p.voteTerm == vote.GetTerm() && p.voteEpoch.IsBefore(epochs[member]) {
			return false
		}
	}
	p := &g.peers[vote.GetFrom()-1]
	p.voteTerm, p.voteEpoch = max(p.voteTerm, vote.GetTerm()), epochs[vote.GetFrom()-1]
	return true
}
