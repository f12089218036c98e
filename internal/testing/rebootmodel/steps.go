package rebootmodel

import (
	"fmt"

	"heathmoor.example/checkoutdb/internal/core/replication/recovery"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const maxOldDiskCount = 2

type stepKind uint8

const (
	commitStep stepKind = iota
	fenceStep
	reportsStep
	noticeStep
	crashStep
	rebootStep
	copyStep
	restoreStep
	receiptStep
	redeemStep
	replayStep
	exclusionStep
)

var stepNames = [...]string{
	"commit", "recover by fence", "recover from reports", "learn of later epoch", "crash", "reboot", "copy disk",
	"reboot onto copy", "stop with receipt", "redeem", "replay message", "excluded",
}

// step labels a transition. subject is unused in a commitStep.
type step struct {
	kind    stepKind
	subject uint8
	peers   layout.MemberSet
}

func (s step) String() string {
	var peers []byte
	for index := range memberCount {
		if s.peers.Contains(index) {
			peers = append(peers, 'A'+byte(index))
		}
	}
	switch {
	case s.kind == commitStep:
		return fmt.Sprintf("%s %s", stepNames[s.kind], peers)
	case s.peers == 0:
		return fmt.Sprintf("%c: %s", 'A'+s.subject, stepNames[s.kind])
	}
	return fmt.Sprintf("%c: %s (%s)", 'A'+s.subject, stepNames[s.kind], peers)
}

type visitor func(label step, next state)

// model generates the successors of states.
type model struct {
	Rules
	decisions map[roundKey]roundResult
}

func newModel(rules Rules) *model { return &model{rules, map[roundKey]roundResult{}} }

// visitProtocolSteps visits the steps that the members of reachable can take by themselves.
func (m *model) visitProtocolSteps(s *state, reachable layout.MemberSet, visit visitor) {
	for quorum := range layout.AllMembers + 1 {
		if quorum&^reachable != 0 || !quorum.IsQuorum() {
			continue
		}
		next, isCommitted := m.commitWrite(*s, quorum)
		if !isCommitted {
			continue
		}
		visit(step{commitStep, 0, quorum}, next)
		for subject := range memberCount {
			if (reachable &^ quorum).Contains(subject) && s.members[subject].stage == awaitingTarget {
				visit(step{fenceStep, uint8(subject), quorum}, m.adoptTarget(next, subject, quorum, quorum, true))
			}
		}
	}
	epochs := s.mergeEpochs(reachable)
	for subject := range memberCount {
		switch self := &s.members[subject]; {
		case !reachable.Contains(subject):
		case self.stage == awaitingTarget:
			m.visitReportRounds(s, subject, reachable&^(1<<subject), visit)
			m.visitRedemptions(s, subject, reachable, visit)
		case self.disk.epochs[subject] < epochs[subject]:
			next := *s
			next.members[subject].startRecovery()
			visit(step{noticeStep, uint8(subject), 0}, next)
		}
	}
}

// commitWrite elects a leader in quorum, and commits a new write on all of quorum.
func (m *model) commitWrite(s state, quorum layout.MemberSet) (next state, isCommitted bool) {
	epochs := s.mergeEpochs(quorum)
	var hasCandidate, hasCompleteCandidate, isLastWriteRequired bool
	for index := range s.members {
		voter := &s.members[index]
		if !quorum.Contains(index) {
			continue
		}
		if voter.stage == awaitingTarget || voter.disk.epochs[index] < epochs[index] && m.Defect != UncheckedEpochs {
			return s, false
		}
		hasCandidate = hasCandidate || voter.stage == verified
		hasCompleteCandidate = hasCompleteCandidate || voter.stage == verified && voter.disk.hasLastWrite
		isLastWriteRequired = isLastWriteRequired || voter.disk.hasLastWrite || voter.isTargetLastWrite && m.Defect != VoteBelowTarget
	}
	if !hasCandidate || isLastWriteRequired && !hasCompleteCandidate {
		return s, false
	}
	s.hasLostWrite = !hasCompleteCandidate
	for index := range s.members {
		self := &s.members[index]
		self.disk.hasLastWrite, self.diskCopy.hasLastWrite, self.isTargetLastWrite = quorum.Contains(index), false, false
		if quorum.Contains(index) {
			self.disk.epochs, self.disk.token, self.disk.holders = epochs, 0, 0
			if self.stage == catchingUp {
				self.stage, self.isOld = verified, false
			}
		}
	}
	return s, true
}

// adoptTarget gives subject a new disk epoch, which informed have heard and stored have written to their disks.
func (m *model) adoptTarget(s state, subject int, informed, stored layout.MemberSet, isTargetLastWrite bool) state {
	self, epoch := &s.members[subject], s.findUnusedEpoch(subject)
	self.disk.epochs, self.disk.token, self.disk.holders = s.mergeEpochs(informed|1<<subject), 0, 0
	for index := range s.members {
		if index == subject || stored.Contains(index) {
			s.members[index].disk.epochs[subject] = epoch
		}
		if informed.Contains(index) && m.Defect != TokenOutlivesRecovery {
			s.members[index].disk.heldTokens[subject] = 0
		}
	}
	if isTargetLastWrite && !self.disk.hasLastWrite {
		self.stage, self.isTargetLastWrite = catchingUp, true
	} else {
		self.stage, self.isOld = verified, false
	}
	return s
}

// roundKey has the inputs of recovery.Evaluate. stored is the subset of replied that has stored the new epoch.
type roundKey struct {
	subject                                           uint8
	replied, stored, givenUp, verified, withLastWrite layout.MemberSet
}

type roundResult struct{ hasTarget, isTargetLastWrite bool }

// visitReportRounds offers recovery.Evaluate every subset of peers, so the product's code decides which ones suffice.
func (m *model) visitReportRounds(s *state, subject int, peers layout.MemberSet, visit visitor) {
	key := roundKey{
		subject:       uint8(subject),
		verified:      s.selectMembers(func(other *member) bool { return other.stage == verified }),
		withLastWrite: s.selectMembers(func(other *member) bool { return other.disk.hasLastWrite }),
	}
	for key.replied = peers; key.replied != 0; key.replied = (key.replied - 1) & peers {
		givenUp := s.findGivenUpMembers(key.replied|1<<subject) &^ (1 << subject)
		if givenUp&key.replied != 0 && m.Defect != ExcludedMemberStoresEpoch {
			continue
		}
		key.givenUp = givenUp &^ key.replied
		for key.stored = key.replied; key.stored != 0; key.stored = (key.stored - 1) & key.replied {
			result, isCached := m.decisions[key]
			if !isCached {
				result = m.evaluateRound(key)
				m.decisions[key] = result
			}
			if result.hasTarget {
				visit(step{reportsStep, key.subject, key.stored}, m.adoptTarget(*s, subject, key.replied, key.stored, result.isTargetLastWrite))
			}
		}
	}
}

func (m *model) evaluateRound(key roundKey) roundResult {
	earlierWrite, lastWrite := raftlog.Position{Term: 2, Index: 1}, raftlog.Position{Term: 2, Index: 2}
	round, replied := recovery.Round{Self: int(key.subject), GivenUp: key.givenUp}, key.replied|1<<key.subject
	for index := range memberCount {
		if !replied.Contains(index) {
			continue
		}
		round.Reports[index] = &recovery.Report{
			Term: lastWrite.Term, Last: earlierWrite, IsVerified: key.verified.Contains(index),
			IsEpochPending: (key.replied &^ key.stored).Contains(index),
		}
		if key.withLastWrite.Contains(index) {
			round.Reports[index].Last = lastWrite
		}
	}
	if silent := layout.AllMembers &^ replied; m.Defect == SilentMemberGivenUp && silent.Count() == 1 {
		round.GivenUp = silent
	}
	decision := recovery.Evaluate(&round)
	return roundResult{decision.Wait.Reason == recovery.NoWait, decision.Target == lastWrite}
}

func (m *member) startRecovery() { m.stage, m.isTargetLastWrite = awaitingTarget, false }

// restartProcess keeps a member verified only if it has its high-water mark.
func (m *model) restartProcess(s state, subject int, hasMark bool) state {
	self := &s.members[subject]
	if !hasMark || self.stage != verified {
		self.startRecovery()
	}
	if m.Defect != DurableToken {
		self.disk.heldTokens = [memberCount]uint8{}
	}
	return s
}

func (m *model) visitFaults(s *state, visit visitor) {
	oldDisks := s.selectMembers(func(other *member) bool { return other.isOld })
	charged := *s
	charged.faultCount++
	for subject := range memberCount {
		self := &s.members[subject]
		if self.hasCopy && self.diskCopy != self.disk && ((oldDisks|1<<subject).Count() <= maxOldDiskCount || m.Defect == ThirdOldDisk) {
			next := *s
			next.members[subject] = member{disk: self.diskCopy, isOld: true, replayableToken: self.replayableToken}
			visit(step{restoreStep, uint8(subject), 0}, m.restartProcess(next, subject, false))
		}
		if charged.faultCount > m.MaxFaultCount {
			continue
		}
		visitFault := func(label step, next state) {
			if next != charged { // A fault without an effect would only lower the bound.
				visit(label, next)
			}
		}
		visitFault(step{crashStep, uint8(subject), 0}, m.restartProcess(charged, subject, true))
		visitFault(step{rebootStep, uint8(subject), 0}, m.restartProcess(charged, subject, false))
		if !self.hasCopy {
			next := charged
			next.members[subject].hasCopy, next.members[subject].diskCopy = true, m.restartProcess(*s, subject, false).members[subject].disk
			visit(step{copyStep, uint8(subject), 0}, next)
		}
		m.visitReceipts(&charged, subject, visit)
		m.visitExclusions(&charged, subject, visit)
	}
}
