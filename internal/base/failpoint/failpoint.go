// Package failpoint selects one planted bug, to show that the simulator detects it.
//
// Production code tests `failpoint.Active == failpoint.X`. Without the build tag "failpoints" that is a constant
// expression, so the compiler removes the bug. With it, the environment variable Variable names the active one.
package failpoint

// Variable is the environment variable that sets Active.
const Variable = "CHECKOUTDB_FAILPOINT"

// Name identifies a planted bug.
type Name string

// Bugs in replication.
const (
	AcknowledgeBeforeSync Name = "AcknowledgeBeforeSync"
	VoteFromWipedDisk     Name = "VoteFromWipedDisk"
	VoteBelowTarget       Name = "VoteBelowTarget"
	TargetFromTwoReports  Name = "TargetFromTwoReports"
	TargetFromOneRound    Name = "TargetFromOneRound"
	CountStaleVote        Name = "CountStaleVote"
)

// RevealBeforeWitness is a bug in coordinators and participants.
const RevealBeforeWitness Name = "RevealBeforeWitness"

// Bugs in coordinators.
const (
	RecoverByKey               Name = "RecoverByKey"
	UnconfirmedCoordinatorRead Name = "UnconfirmedCoordinatorRead"
	IgnoreCustomerOrder        Name = "IgnoreCustomerOrder"
	EndHoldWithoutLock         Name = "EndHoldWithoutLock"
	SkipExpiryRetry            Name = "SkipExpiryRetry"
	TrustFastestClock          Name = "TrustFastestClock"
)

// Bugs in participants.
const (
	SkipStreamFencing          Name = "SkipStreamFencing"
	ReleaseOnTimer             Name = "ReleaseOnTimer"
	ReadSkipsReservations      Name = "ReadSkipsReservations"
	UnconfirmedParticipantRead Name = "UnconfirmedParticipantRead"
	LogContendedAccount        Name = "LogContendedAccount"
	VotePastBarrier            Name = "VotePastBarrier"
	AcceptAllOnTakeover        Name = "AcceptAllOnTakeover"
	DeclineOnContention        Name = "DeclineOnContention"
)

// Bugs in resharding.
const (
	ThawOnTimer                   Name = "ThawOnTimer"
	SkipFinalRound                Name = "SkipFinalRound"
	CutOverBeforeDrain            Name = "CutOverBeforeDrain"
	OmitTermOffset                Name = "OmitTermOffset"
	ResumeWithoutChanges          Name = "ResumeWithoutChanges"
	RetireBeforeWitness           Name = "RetireBeforeWitness"
	ChargeUnderCurrentCoordinator Name = "ChargeUnderCurrentCoordinator"
)
