package recovery

import (
	"reflect"
	"strings"
	"testing"

	"heathmoor.example/checkoutdb/internal/base/codec"
	"heathmoor.example/checkoutdb/internal/model/layout"
	"heathmoor.example/checkoutdb/internal/model/raftlog"
)

const testTerm = 5

var testEnd = raftlog.Position{Term: testTerm, Index: 100}

// A change modifies the round of member 0 after a reboot of five equal, intact disks.
type change func(round *Round)

func newRound(changes ...change) *Round {
	round := new(Round)
	for member := range round.Reports {
		round.Reports[member] = &Report{Incarnation: uint64(member + 1), Term: testTerm, Last: testEnd, Commit: testEnd.Index - 10}
	}
	for _, apply := range changes {
		apply(round)
	}
	return round
}

func editReports(members layout.MemberSet, edit func(report *Report)) change {
	return func(round *Round) {
		for member, report := range round.Reports {
			if members.Contains(member) {
				edit(report)
			}
		}
	}
}

func removeReports(members layout.MemberSet) change {
	return func(round *Round) {
		for member := range round.Reports {
			if members.Contains(member) {
				round.Reports[member] = nil
			}
		}
	}
}

func giveUpSilent(members layout.MemberSet) change {
	return func(round *Round) {
		removeReports(members)(round)
		round.GivenUp |= members
	}
}

func giveUpRunning(members layout.MemberSet) change {
	return editReports(members, func(report *Report) { report.IsGivenUp = true })
}

func setDamage(members layout.MemberSet, damage raftlog.Damage) change {
	return editReports(members, func(report *Report) {
		if report.Damage = damage; damage == raftlog.Empty {
			report.Term, report.Last, report.Commit = 0, raftlog.Position{}, 0
		}
	})
}

func setLast(members layout.MemberSet, term, index uint64) change {
	return editReports(members, func(report *Report) {
		report.Term, report.Last = max(report.Term, term), raftlog.Position{Term: term, Index: index}
	})
}

func setVerified(members layout.MemberSet) change {
	return editReports(members, func(report *Report) { report.IsVerified = true })
}

func setConflicts(members, others layout.MemberSet) change {
	return editReports(members, func(report *Report) { report.Conflicts = others })
}

func setEpochPending(members layout.MemberSet) change {
	return editReports(members, func(report *Report) { report.IsEpochPending = true })
}

// setReturning puts members into the report of member 3 only.
func setReturning(members layout.MemberSet) change {
	return editReports(0b01000, func(report *Report) { report.Returning = members })
}

// detachLogs gives members an empty store, and a log that continues from minCheckpointIndex to beyond all others.
func detachLogs(members layout.MemberSet, minCheckpointIndex uint64, isIntact bool) change {
	return editReports(members, func(report *Report) {
		report.Damage, report.Last = raftlog.Corrupt, raftlog.Position{}
		report.Detached = DetachedTail{raftlog.Position{Term: testTerm, Index: 120}, minCheckpointIndex, isIntact}
	})
}

var (
	electMember1 = editReports(0b00010, func(report *Report) { report.IsLeader = true })
	createGroup  = editReports(0b00011, func(report *Report) { report.Term = CreatedTerm })
)

func createTarget(hasPermit bool) change {
	return func(round *Round) {
		setDamage(layout.AllMembers, raftlog.Empty)(round)
		editReports(layout.AllMembers, func(report *Report) { report.Term = CreatedTerm })(round)
		round.NeedsPermit, round.HasPermit = true, hasPermit
	}
}

func TestEvaluateWaits(t *testing.T) {
	for name, c := range map[string]struct {
		changes  []change
		expected Wait
	}{
		"leader":                  {[]change{electMember1, removeReports(0b11100)}, Wait{Reason: Fence}},
		"silent member":           {[]change{removeReports(0b10000)}, Wait{Reason: MissingReports, Members: 0b10000}},
		"unnamed silent member":   {[]change{giveUpSilent(0b10000), removeReports(0b01000)}, Wait{Reason: MissingReports, Members: 0b01000}},
		"only an empty disk left": {[]change{setDamage(1, raftlog.Corrupt), removeReports(0b11110)}, Wait{Reason: MissingReports, Members: 0b11110, HasNoIntactDisk: true}},
		"no data":                 {[]change{setDamage(layout.AllMembers, raftlog.Empty)}, Wait{Reason: EmptyGroup, HasNoIntactDisk: true}},
		"two founding members":    {[]change{setDamage(layout.AllMembers, raftlog.Empty), createGroup}, Wait{Reason: UnfinishedCreation}},
		"target without permit":   {[]change{createTarget(false)}, Wait{Reason: CreationPermit}},
		"four without permit":     {[]change{createTarget(false), removeReports(0b10000)}, Wait{Reason: CreationPermit}},
		"three with permit":       {[]change{createTarget(true), removeReports(0b11000)}, Wait{Reason: MissingReports, Members: 0b11000}},
		"permit after a leader": {
			[]change{createTarget(true), setLast(0b00010, testTerm, 1), removeReports(0b10000)},
			Wait{Reason: MissingReports, Members: 0b10000, HasNoIntactDisk: true},
		},
		"permit beside unstored epoch": {
			[]change{createTarget(true), setEpochPending(0b00010), removeReports(0b10000)}, Wait{Reason: UnstoredEpoch, Members: 0b00010},
		},
		"three empty disks": {[]change{setDamage(0b00111, raftlog.Empty)}, Wait{Reason: EmptyDisks, Members: 0b00111, DamagedCount: 3}},
		"three old disks":   {[]change{setDamage(0b11100, raftlog.RolledBack)}, Wait{Reason: OldDisks, Members: 0b11100, DamagedCount: 3}},
		"mixed damage": {
			[]change{setDamage(0b00011, raftlog.Empty), setDamage(0b00100, raftlog.Corrupt)}, Wait{Reason: DamagedDisks, Members: 0b00111, DamagedCount: 3},
		},
		"five old disks": {
			[]change{setDamage(layout.AllMembers, raftlog.RolledBack)}, Wait{Reason: OldDisks, Members: layout.AllMembers, DamagedCount: 5, HasNoIntactDisk: true},
		},
		"five given-up disks": {
			[]change{setDamage(layout.AllMembers, raftlog.RolledBack), giveUpRunning(layout.AllMembers)}, Wait{Reason: OldDisks, DamagedCount: 5, HasNoIntactDisk: true},
		},
		"unnamed third loss": {
			[]change{giveUpSilent(0b11000), setDamage(0b00001, raftlog.Corrupt)}, Wait{Reason: DamagedDisks, Members: 0b00001, DamagedCount: 3},
		},
		"two running members":                 {[]change{giveUpSilent(0b11100)}, Wait{Reason: TooFewMembers, Members: 0b11100}},
		"two unstored epochs":                 {[]change{setEpochPending(0b00110)}, Wait{Reason: UnstoredEpoch, Members: 0b00110}},
		"unstored epoch beside absent member": {[]change{setEpochPending(0b00010), giveUpSilent(0b10000)}, Wait{Reason: UnstoredEpoch, Members: 0b00010}},
		"unstored epoch beside second returning member": {
			[]change{setEpochPending(0b00010), setReturning(0b10001)}, Wait{Reason: UnstoredEpoch, Members: 0b00010},
		},
		"return outside two logs": {
			[]change{editReports(0b00110, func(report *Report) { report.LogLacksEpoch = true }), setReturning(0b00001)},
			Wait{Reason: UnstoredEpoch, Members: 0b00110},
		},
		"undecided conflict":       {[]change{setConflicts(0b00110, 0b11000)}, Wait{Reason: ConflictingHistories, Members: 0b11110}},
		"conflict with a quorum":   {[]change{setConflicts(0b01110, 0b00001)}, Wait{Reason: DivergedHistory}},
		"conflict with the leader": {[]change{electMember1, setConflicts(0b00010, 0b00001)}, Wait{Reason: DivergedHistory}},
		"commit beyond a verified quorum": {
			[]change{setVerified(0b01110), func(round *Round) { round.Committed = raftlog.Position{Term: testTerm, Index: 101} }}, Wait{Reason: DivergedHistory},
		},
		"longest log lacks own commits": {
			[]change{setLast(0b00010, testTerm+1, 95), editReports(0b00010, func(report *Report) { report.LacksWrites = true })},
			Wait{Reason: OutdatedMembers, Members: 0b00010},
		},
		"known loss beside another log": {
			[]change{setLast(0b11000, testTerm+1, 95), editReports(0b11000, func(report *Report) { report.HasRolledBackDisk = true })},
			Wait{Reason: OutdatedMembers, Members: 0b11000},
		},
		"intact detached log":     {[]change{detachLogs(0b00010, 110, true)}, Wait{Reason: DetachedLogs, Members: 0b00010}},
		"attachable detached log": {[]change{detachLogs(0b00010, 90, false)}, Wait{Reason: DetachedLogs, Members: 0b00010}},
		"three detached logs":     {[]change{detachLogs(0b01110, 90, true)}, Wait{Reason: DetachedLogs, Members: 0b01110}},
		"commit beyond all logs": {
			[]change{detachLogs(0b00010, 110, false), editReports(0b00010, func(report *Report) { report.Commit = 105 })}, Wait{Reason: DetachedLogs, Members: 0b00010},
		},
		"damaged detached log as a third loss": {
			[]change{detachLogs(0b00010, 110, false), giveUpSilent(0b11000)}, Wait{Reason: DamagedDisks, Members: 0b00010, DamagedCount: 3},
		},
	} {
		t.Run(name, func(t *testing.T) {
			wait := Evaluate(newRound(c.changes...)).Wait
			if wait != c.expected {
				t.Errorf("the wait is %+v, expected %+v", wait, c.expected)
			}
			description := wait.Describe(func(layout.MemberSet) string { return "members" })
			if description == "" || wait.HasNoIntactDisk && strings.Contains(description, "recover-quorum") {
				t.Errorf("the description of %+v is %q", wait, description)
			}
		})
	}
}

func TestEvaluateGivesTarget(t *testing.T) {
	const skippedTerm = 2 * termGap
	longer := raftlog.Position{Term: testTerm, Index: 110}
	for name, c := range map[string]struct {
		changes            []change
		term, recoveryTerm uint64
		target             raftlog.Position
	}{
		"equal logs":                 {nil, testTerm, testTerm, testEnd},
		"highest index":              {[]change{setLast(0b01000, testTerm, 110)}, testTerm, testTerm, longer},
		"term before index":          {[]change{setLast(0b01000, 7, 95)}, 7, 7, raftlog.Position{Term: 7, Index: 95}},
		"campaign without entries":   {[]change{editReports(0b00100, func(report *Report) { report.Term = 9 })}, 9, testTerm, testEnd},
		"verified quorum":            {[]change{setVerified(0b01110)}, testTerm, 0, testEnd},
		"two damaged disks":          {[]change{setDamage(0b00001, raftlog.Empty), setDamage(0b00010, raftlog.RolledBack)}, testTerm, testTerm, testEnd},
		"one unstored epoch":         {[]change{setEpochPending(0b00010)}, testTerm, testTerm, testEnd},
		"excluded history":           {[]change{setLast(0b10000, 9, 200), setConflicts(0b00111, 0b10000)}, testTerm, testTerm, testEnd},
		"unattachable damaged log":   {[]change{detachLogs(0b00010, 110, false)}, testTerm, testTerm, testEnd},
		"known loss on all disks":    {[]change{editReports(layout.AllMembers, func(report *Report) { report.HasRolledBackDisk = true })}, testTerm, testTerm, testEnd},
		"one given-up member":        {[]change{giveUpSilent(0b10000)}, skippedTerm, skippedTerm, testEnd},
		"given-up and damaged":       {[]change{giveUpSilent(0b10000), setDamage(0b00001, raftlog.Empty)}, skippedTerm, skippedTerm, testEnd},
		"given up beside a quorum":   {[]change{giveUpSilent(0b10000), setVerified(0b01110)}, testTerm, 0, testEnd},
		"gap that a member has made": {[]change{giveUpSilent(0b10000), editReports(0b00010, func(report *Report) { report.Term = skippedTerm })}, skippedTerm, skippedTerm, testEnd},
		"second gap": {
			[]change{giveUpSilent(0b10000), setLast(0b00010, skippedTerm+1, 110)}, 2 * skippedTerm, 2 * skippedTerm, raftlog.Position{Term: skippedTerm + 1, Index: 110},
		},
		"one intact disk": {
			[]change{giveUpSilent(0b11000), setDamage(0b00011, raftlog.Empty), giveUpRunning(0b00011)}, skippedTerm, skippedTerm, testEnd,
		},
		"longest log on a given-up disk": {
			[]change{setDamage(0b00111, raftlog.Corrupt), giveUpRunning(0b00111), setLast(0b00010, testTerm, 110)}, skippedTerm, skippedTerm, longer,
		},
		"three founding members": {
			[]change{setDamage(layout.AllMembers, raftlog.Empty), editReports(0b00111, func(report *Report) { report.Term = CreatedTerm })},
			firstRecoveredTerm, firstRecoveredTerm, raftlog.Position{},
		},
	} {
		t.Run(name, func(t *testing.T) {
			decision := Evaluate(newRound(c.changes...))
			if decision.Wait.Reason != NoWait || decision.Term != c.term || decision.RecoveryTerm != c.recoveryTerm || decision.Target != c.target {
				t.Errorf("the decision is %+v, expected the term %d, the recovery term %d and the target %+v", decision, c.term, c.recoveryTerm, c.target)
			}
		})
	}
}

func TestGroupIsNewOnlyIfNoDiskCanHaveLostEntries(t *testing.T) {
	emptyAll := setDamage(layout.AllMembers, raftlog.Empty)
	createOnThree := editReports(0b00111, func(report *Report) { report.Term = CreatedTerm })
	for name, c := range map[string]struct {
		changes  []change
		expected bool
	}{
		"three founding members": {[]change{emptyAll, createOnThree}, true},
		"entry of a leader":      {[]change{setDamage(0b00011, raftlog.Empty)}, false},
		"given-up member":        {[]change{emptyAll, createOnThree, giveUpSilent(0b10000)}, false},
		"three given-up disks":   {[]change{emptyAll, createGroup, giveUpRunning(0b11100)}, false},
	} {
		if actual := Evaluate(newRound(c.changes...)).IsGroupNew; actual != c.expected {
			t.Errorf("%s: IsGroupNew is %t, expected %t", name, actual, c.expected)
		}
	}
}

func TestFingerprintShowsWhetherRoundsCoverOneMoment(t *testing.T) {
	first := Evaluate(newRound()).Fingerprint
	for name, c := range map[string]struct {
		change  change
		isEqual bool
	}{
		"longer log":      {setLast(0b00010, testTerm, 110), true},
		"restart":         {editReports(0b00010, func(report *Report) { report.Incarnation = 99 }), false},
		"election":        {setLast(0b00010, testTerm+1, 110), false},
		"given-up member": {giveUpSilent(0b00010), false},
	} {
		if isEqual := Evaluate(newRound(c.change)).Fingerprint == first; isEqual != c.isEqual {
			t.Errorf("%s: the fingerprints are equal: %t, expected %t", name, isEqual, c.isEqual)
		}
	}
}

func TestCampaignCountLeavesOutTermGap(t *testing.T) {
	for _, c := range []struct{ earlierTerm, term, expected uint64 }{
		{5, 5, 0}, {5, 8, 3}, {termGap - 1, termGap + 1, 2}, {5, skipTerms(5), 0}, {termGap - 1, skipTerms(termGap-1) + 2, 2},
	} {
		if actual := CountCampaigns(c.earlierTerm, c.term); actual != c.expected {
			t.Errorf("CountCampaigns(%d, %d) is %d, expected %d", c.earlierTerm, c.term, actual, c.expected)
		}
	}
}

func TestReportSurvivesEncoding(t *testing.T) {
	for index := range new(Report).listFlags() {
		expected := &Report{
			Incarnation: 1, Term: 2, Last: raftlog.Position{Term: 3, Index: 4}, Commit: 5, Damage: raftlog.Corrupt, Conflicts: 6,
			Detached: DetachedTail{Last: raftlog.Position{Term: 7, Index: 8}, MinCheckpointIndex: 9},
		}
		*expected.listFlags()[index] = true
		reader := codec.NewReader(expected.Append(nil))
		if actual := ReadReport(&reader); reader.Err() != nil || reader.HasMore() || !reflect.DeepEqual(actual, expected) {
			t.Errorf("the decoded report is %+v with the error %v, expected %+v", actual, reader.Err(), expected)
		}
	}
}
