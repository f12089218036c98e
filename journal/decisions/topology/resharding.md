# Resharding

A cluster must change its number of nodes while it sells, without losing a key, an order ID, a used authorization, a purchase count,
a hold or a feed position, and without weakening the detection of [rolled-back groups](../../../docs/internals/commit-protocol.md#witnesses).
`core/reshard/doc.go` has the protocol in six lines. This entry has the reasons.

## Groups never change

A group's kind, slots and members are fixed for its life. A resize is a list of steps, and each replaces adjacent groups of one
kind by new ones with the same slots. Splits, merges and moves are therefore one mechanism, Raft needs no membership change, and no
group ever deletes a range. The price is that a split copies both halves, and needs the disk space for that.

A group's state only advances (planned, importing, active, retired, deleted), so `Topology.Merge` takes the maximum, and an old
metadata group cannot revert a cutover. A plan starts only once a quorum of every set has it, so no ID is ever reused.

Nodes restart to gain or lose groups, one of each set at a time. Adding actors, stores and log streams to a running process would
have touched every loop of `node`, for an event that a spare's binding already handles by a restart.

## The copy

Targets pull pages, and log each with its cursor, so neither side needs other durable state. The items are those of a backup, and
the import is that of a restore: a new table in the registry needs no code here.

- An order group's tables are in attempt order. Its cursor is the first undecided attempt, which any later leader can resume.
- A participant applies attempts out of order, so no cursor covers its changes. Its leader wraps the store in a `ChangeLog` of
  32 MiB for the duration of a step. After a leader change or an overflow, it scans again, and the target skips what it has.

Shipping the source's Raft log was rejected: its commands depend on reservations and streams that the target lacks.

## The cutover

The log of the first source decides, by two-phase commit with presumed abort. The metadata group was rejected for that role: it may
be down or rolled back, and a frozen group must not wait for it. An attempt that is not ready after 400 ms aborts, and is repeated after 1 s.

A frozen group drains, so no transaction in doubt changes its owner. Participants vote `contended` meanwhile, and coordinators
already retry those. That made a protocol for closing streams unnecessary: a coordinator that adopts a layout ends its term.

An order ID has its attempt's term and slot. A target's terms start above those of its sources (`TermOffset`), so IDs stay unique and
ordered, and `FindCoordinator(slot, term)` gives every charge a key that no later step changes.

A retired order group keeps serving its feed. At its end, a cursor continues in the successors after their imported events.

## Rollbacks

- The freeze is witnessed before the final page, and the commit before anything acts on it. A source that returns to old disks thus
  either has no visible cutover, or is refused by its peers.
- All sources retire before any group learns the layout, and a retired group confirms no peer's history.
  The first idea was to stop confirming at the freeze. That deadlocks after a power failure, since the driver then needs a confirmation to abort.
- A target inherits its sources' positions of their peers, and their time.
- A group whose layout has a cutover that its own log lacks is `Lost`, and reports `rolled_back`.

## Evidence

`sim/resize` runs one to three resizes to random placements per seed, with faults aimed at the changes of phase. At each activation,
every source must be retired, and the target must have exactly their items. The usual checks of the history follow.
Clock offsets are at most 1 s there, because a target's time stands still until its clocks reach that of its sources.

All seven planted bugs are caught: six of them within 100 random seeds, and one by a scenario. The seeds also found two bugs elsewhere:

- The log dropped the records of a group that one start omitted, and that group later returned empty but verified.
- Lost entries filled a follower's catch-up window, and the append that would have revealed the loss waited for that window.
  Only an idle group showed it, such as a retired one.

On one loaded machine with 16 cores, data of the third release with 2 million orders and 1 million accounts went from 10 to 20 nodes in 22 s,
and back in 27 s, at 15,000 checkouts/s. The restarts took about 10 s of each. No request failed, the longest took 375 ms, and the audit was clean.

The first such run had a median of 39 ms after the resize, which no simulator showed. A node created its loops in the order of
group IDs, so a new order group's batch missed the round of the inventory group beside it, and each round lasted until its timeout.

## What remains

The command needs the build tag `resize`; see [resize-disabled](../../../docs/known-issues.md#resize-disabled).
