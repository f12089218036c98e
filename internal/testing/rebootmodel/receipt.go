package rebootmodel

import "heathmoor.example/checkoutdb/internal/model/layout"

func (m *model) visitReceipts(s *state, subject int, visit visitor) {
	if !m.HasReceipts || s.members[subject].stage != verified && m.Defect != UnverifiedIssuer {
		return
	}
	peers := layout.AllMembers &^ (1 << subject)
	if m.Defect == SeveralHolders {
		visit(step{receiptStep, uint8(subject), peers}, m.stopWithReceipt(*s, subject, peers))
		return
	}
	for holder := range memberCount {
		if peers.Contains(holder) {
			visit(step{receiptStep, uint8(subject), 1 << holder}, m.stopWithReceipt(*s, subject, 1<<holder))
		}
	}
}

// stopWithReceipt includes the next start. A stopped member is one that no step chooses.
func (m *model) stopWithReceipt(s state, subject int, holders layout.MemberSet) state {
	self, token := &s.members[subject], s.findUnusedToken(subject)
	self.disk.token, self.disk.holders = token, holders
	s.storeToken(subject, holders, token)
	if m.Defect == ReplayedRequest {
		self.replayableToken = token
	}
	return m.restartProcess(s, subject, m.Defect == KeptMark)
}

func (s *state) storeToken(owner int, holders layout.MemberSet, token uint8) {
	for index := range s.members {
		if holders.Contains(index) {
			s.members[index].disk.heldTokens[owner] = token
		}
	}
}

// deleteUnmatchedTokens merges the states that differ only in tokens which no disk or copy can redeem.
func (s *state) deleteUnmatchedTokens() {
	for holder := range s.members {
		for owner, token := range s.members[holder].disk.heldTokens {
			if token != s.members[owner].disk.token && token != s.members[owner].diskCopy.token {
				s.members[holder].disk.heldTokens[owner] = 0
			}
		}
	}
}

func (m *model) visitRedemptions(s *state, subject int, reachable layout.MemberSet, visit visitor) {
	self := &s.members[subject]
	if self.disk.token == 0 {
		return
	}
	if m.Defect == LocalReceipt {
		visit(step{redeemStep, uint8(subject), 0}, m.acceptGrant(*s, subject))
	}
	switch isReplayable := self.replayableToken == self.disk.token; {
	case isReplayable && m.Defect == ReplayedGrant:
		visit(step{replayStep, uint8(subject), 0}, m.acceptGrant(*s, subject))
	case isReplayable && m.Defect == ReplayedRequest:
		next := *s
		next.storeToken(subject, self.disk.holders, self.disk.token)
		visit(step{replayStep, uint8(subject), self.disk.holders}, next)
	}
	for holder := range memberCount {
		heldToken := s.members[holder].disk.heldTokens[subject]
		isMatch := heldToken == self.disk.token || heldToken != 0 && m.Defect == UncheckedToken
		if !isMatch || !(self.disk.holders & reachable).Contains(holder) {
			continue
		}
		next := *s
		if m.Defect != ReusableReceipt {
			next.storeToken(subject, 1<<holder, 0)
		}
		if m.Defect == ReplayedGrant {
			next.members[subject].replayableToken = heldToken
		}
		visit(step{redeemStep, uint8(subject), 1 << holder}, m.acceptGrant(next, subject))
	}
}

// acceptGrant verifies subject in the epoch of its receipt. A disk of a superseded epoch still counts as old.
func (m *model) acceptGrant(s state, subject int) state {
	self := &s.members[subject]
	self.stage, self.disk.token, self.disk.holders = verified, 0, 0
	self.isOld = self.isOld && self.disk.epochs[subject] < s.findLatestEpoch(subject)
	if m.Defect == NewEpochAtRedemption {
		self.disk.epochs[subject] = s.findUnusedEpoch(subject)
	}
	return s
}
