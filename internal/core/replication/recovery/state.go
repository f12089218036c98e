// Package recovery decides when a replica that cannot prove its disk may take part in Raft again. Its functions are pure;
// package replication exchanges the messages and stores the results.
//
// A replica whose disk may be empty, old or corrupt can have forgotten votes and acknowledged entries. It stays silent
// until it has learned a term, in which it counts as having voted, and a target: a log position that covers all that it
// may have acknowledged. It then follows a leader, but never campaigns, and never votes for a log that ends before the
// target. It is verified when its own log reaches the target. There are two sources, both tied to a fresh nonce:
//
//   - A leader commits a fence entry without this replica. That settles all earlier acknowledgements, and no campaign
//     that holds a forgotten vote can still win, because its candidate lacks the fence. The target is the fence.
//   - No member leads, and all four, apart from given-up ones, report their term and last position, twice in a row from
//     the same processes, so that the reports cover one moment's disks. The target is the highest position;
//     see Evaluate.
package recovery

// State is a replica's stage of recovery.
type State uint8

const (
	// Verified has every entry and vote that its member has acknowledged.
	Verified State = iota
	// Detached has a log that starts after its store's checkpoint, and needs another member's checkpoint. It continues as
	// Verified or AwaitingTarget.
	Detached
	// AwaitingTarget asks the other members for a target, and takes no part in Raft.
	AwaitingTarget
	// CatchingUp has a target. It returns to AwaitingTarget if its log stops growing.
	CatchingUp
	// Diverged has committed entries that its group lacks. It lasts until the process ends.
	Diverged
)
