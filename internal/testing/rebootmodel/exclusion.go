package rebootmodel

import "heathmoor.example/checkoutdb/internal/model/layout"

func (m *model) visitExclusions(s *state, subject int, visit visitor) {
	if !m.HasExclusions {
		return
	}
	for quorum := range layout.AllMembers + 1 {
		if !quorum.IsQuorum() || (quorum | s.findGivenUpMembers(quorum)).Contains(subject) {
			continue
		}
		if next, isCommitted := m.commitWrite(*s, quorum); isCommitted {
			next.storeExclusion(subject, quorum)
			visit(step{exclusionStep, uint8(subject), quorum}, next)
		}
	}
}

func (s *state) storeExclusion(subject int, quorum layout.MemberSet) {
	for index := range s.members {
		if quorum.Contains(index) {
			s.members[index].disk.epochs[subject] |= 1
		}
	}
}
