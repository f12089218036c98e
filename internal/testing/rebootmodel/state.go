package rebootmodel

import (
	"slices"

	"heathmoor.example/checkoutdb/internal/model/layout"
)

const memberCount = layout.ReplicaCount

type stage uint8

const (
	verified stage = iota
	awaitingTarget
	catchingUp
)

// disk is what survives a reboot, and what a copy restores.
type disk struct {
	hasLastWrite bool
	// epochs has the latest known disk epoch of each member. An odd one is given up.
	epochs [memberCount]uint8
	// token is that of the receipt which ends the log, or 0. holders has the members that the receipt names.
	token   uint8
	holders layout.MemberSet
	// heldTokens are the other members' tokens. Every stop clears them, unless the defect is DurableToken.
	heldTokens [memberCount]uint8
}

type member struct {
	disk, diskCopy disk
	hasCopy        bool
	stage          stage
	// isTargetLastWrite is valid in the stage catchingUp.
	isTargetLastWrite bool
	// isOld counts toward the limit of old disks. The protocol cannot read it.
	isOld bool
	// replayableToken is that of a message which the network can still duplicate, or 0.
	replayableToken uint8
}

// state has no pointers, so an assignment copies it.
type state struct {
	members      [memberCount]member
	faultCount   uint8
	hasLostWrite bool
}

func newState() (s state) {
	for index := range s.members {
		s.members[index].disk.hasLastWrite = true
	}
	return s
}

func (s *state) selectMembers(isMatch func(m *member) bool) (members layout.MemberSet) {
	for index := range s.members {
		if isMatch(&s.members[index]) {
			members |= 1 << index
		}
	}
	return members
}

// findLatestEpoch includes the copies, because the clock makes a new epoch exceed those of all earlier disks.
func (s *state) findLatestEpoch(subject int) (epoch uint8) {
	for index := range s.members {
		epoch = max(epoch, s.members[index].disk.epochs[subject], s.members[index].diskCopy.epochs[subject])
	}
	return epoch
}

func (s *state) findUnusedEpoch(subject int) uint8 { return s.findLatestEpoch(subject)&^1 + 2 }

// findGivenUpMembers returns the members that are given up according to observers.
func (s *state) findGivenUpMembers(observers layout.MemberSet) (members layout.MemberSet) {
	for subject, epoch := range s.mergeEpochs(observers) {
		members |= layout.MemberSet(epoch&1) << subject
	}
	return members
}

// findUnusedToken stands for a random number.
func (s *state) findUnusedToken(owner int) uint8 {
	m := &s.members[owner]
	token := max(m.disk.token, m.diskCopy.token, m.replayableToken)
	for index := range s.members {
		token = max(token, s.members[index].disk.heldTokens[owner], s.members[index].diskCopy.heldTokens[owner])
	}
	return token + 1
}

// mergeEpochs returns the highest epochs that members know.
func (s *state) mergeEpochs(members layout.MemberSet) (epochs [memberCount]uint8) {
	for index := range s.members {
		if members.Contains(index) {
			for subject, epoch := range s.members[index].disk.epochs {
				epochs[subject] = max(epochs[subject], epoch)
			}
		}
	}
	return epochs
}

// sortMembers renames the members, so that most symmetric states become equal. A tie only leaves a duplicate.
func (s *state) sortMembers() state {
	var signatures [memberCount]uint64
	var order [memberCount]int
	for index := range order {
		order[index], signatures[index] = index, s.computeSignature(index)
	}
	slices.SortStableFunc(order[:], func(a, b int) int { return slices.Compare(signatures[a:a+1], signatures[b:b+1]) })
	sorted := *s
	for index, source := range order {
		m := &sorted.members[index]
		*m = s.members[source]
		m.disk, m.diskCopy = m.disk.renameMembers(&order), m.diskCopy.renameMembers(&order)
	}
	return sorted
}

func (d *disk) renameMembers(order *[memberCount]int) disk {
	renamed := disk{hasLastWrite: d.hasLastWrite, token: d.token}
	for index, source := range order {
		renamed.epochs[index], renamed.heldTokens[index] = d.epochs[source], d.heldTokens[source]
		if d.holders.Contains(source) {
			renamed.holders |= 1 << index
		}
	}
	return renamed
}

// computeSignature hashes the properties of a member that do not depend on the members' indexes.
func (s *state) computeSignature(index int) (signature uint64) {
	add := func(values ...uint8) {
		for _, value := range values {
			signature = signature*31 + uint64(value)
		}
	}
	m := &s.members[index]
	add(uint8(m.stage), convertBool(m.hasCopy), convertBool(m.isTargetLastWrite), convertBool(m.isOld))
	for _, d := range [...]*disk{&m.disk, &m.diskCopy} {
		var epochSum, tokenSum uint8
		for subject := range memberCount {
			epochSum, tokenSum = epochSum+d.epochs[subject], tokenSum+d.heldTokens[subject]
		}
		add(convertBool(d.hasLastWrite), d.token, d.epochs[index], epochSum, tokenSum)
	}
	return signature
}

func convertBool(value bool) uint8 {
	if value {
		return 1
	}
	return 0
}
