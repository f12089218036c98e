// Package rebootmodel searches the states of an abstract replica group for the loss of an acknowledged write. It covers
// the recovery after reboots, and two extensions that the product does not have: shutdown receipts, and the exclusion of
// silent members. See journal/decisions/recovery/shutdown-receipt.md.
//
// A log is one bit: whether it has the last acknowledged write. The number of writes is therefore unbounded. An election
// and its commit are one step, as is a round of reports, which recovery.Evaluate judges. Each step chooses its
// participants, which covers every partition. Terms, unacknowledged entries and corrupt logs are left to the simulator.
package rebootmodel

// Defect weakens one rule. A search must find a lost write with each of them.
type Defect string

// NoDefect leaves the rules intact.
const NoDefect Defect = ""

// The defects of the recovery without receipts.
const (
	// SilentMemberGivenUp gives up one silent member without an operator, as a timer or a spare would.
	SilentMemberGivenUp Defect = "SilentMemberGivenUp"
	// VoteBelowTarget lets a member that is catching up vote for any log.
	VoteBelowTarget Defect = "VoteBelowTarget"
	// ThirdOldDisk exceeds the fault model.
	ThirdOldDisk Defect = "ThirdOldDisk"
)

// The defects of the receipt.
const (
	// LocalReceipt trusts the receipt on the disk without asking its holder.
	LocalReceipt Defect = "LocalReceipt"
	// ReusableReceipt leaves a redeemed token at its holder.
	ReusableReceipt Defect = "ReusableReceipt"
	// UncheckedToken accepts any receipt of the member while the holder has one.
	UncheckedToken Defect = "UncheckedToken"
	// SeveralHolders gives the token to all other members, and redeems it at any one.
	SeveralHolders Defect = "SeveralHolders"
	// KeptMark leaves the high-water mark in place, so that a start without a reboot votes without redeeming.
	KeptMark Defect = "KeptMark"
	// DurableToken keeps the token on the holder's disk instead of in its process.
	DurableToken Defect = "DurableToken"
	// UnverifiedIssuer lets an unverified member take a receipt.
	UnverifiedIssuer Defect = "UnverifiedIssuer"
	// ReplayedRequest lets the member choose the token, so that a duplicate of its request stores the token again.
	ReplayedRequest Defect = "ReplayedRequest"
	// ReplayedGrant accepts a duplicate of the grant that an earlier process got.
	ReplayedGrant Defect = "ReplayedGrant"
	// NewEpochAtRedemption takes a new disk epoch, as every other unproven start does.
	NewEpochAtRedemption Defect = "NewEpochAtRedemption"
	// UncheckedEpochs admits a member's messages whatever its disk epoch is.
	UncheckedEpochs Defect = "UncheckedEpochs"
	// TokenOutlivesRecovery keeps a token although its holder has heard of a later recovery of the member.
	TokenOutlivesRecovery Defect = "TokenOutlivesRecovery"
)

// ExcludedMemberStoresEpoch is the defect of the exclusions. It counts an excluded member among the three that store the
// epoch of another one's recovery.
const ExcludedMemberStoresEpoch Defect = "ExcludedMemberStoresEpoch"

// Rules selects the protocol and the bound of a search.
type Rules struct {
	HasReceipts bool
	// HasExclusions lets a quorum commit that another member is given up, which shrinks the commit set.
	HasExclusions bool
	Defect        Defect
	// MaxFaultCount bounds the sum of crashes, reboots, exclusions and disk copies. A copy includes the reboot that restores it.
	MaxFaultCount uint8
}
