# Resharding

A cluster must change its number of nodes while it sells, without losing a key, an order ID, a used authorization, a purchase count,
a hold or a feed position, and without weakening the detection of [rolled-back groups](../../../docs/internals/commit-protocol.md#witnesses).
`core/reshard/doc.go` has the protocol in six lines. This entry has the reasons.

## Groups never change

A group's kind, slots and members are fixed for its life. A resize is a list of steps, and each replaces adjacent groups of one
kind by new ones with the same slots. Splits, merges and moves are therefore one mechanism, Raft needs no membership change, and no
group ever deletes a range. The price is that a split copies both halves, and needs the disk space for that.

A group's state only advances (planned, importing, active, retired, deleted), so `Topology.Merge` takes the maximum, and an old
metadata group cannot revert a cutover. A plan starts only once a quorum of every serving set has it, so no ID is ever reused.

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

## Cancellation

A target without a quorum kept a resize running for good. It also blocked the metadata group, which waited for a quorum of every set,
and so did freed nodes that were switched off. That wait now covers only the sets with an active group.

| Option | Result |
|---|---|
| The metadata group deletes the targets | Unsafe: the driver may have committed, and `Merge` would then prefer the deletion. |
| It marks them as cancelling, and the driver confirms | Safe, but needs a state, a field in the reports, and a running metadata group. |
| The driver commits a layout without the targets (chosen) | It is an ordinary cutover with another layout: frozen, witnessed, published. One log has either outcome. |

The cancelled steps keep their numbers. If the next resize reused them, a source's new leader with an old layout could ask the old
driver about the new freeze, get an abort, and resume while its successors serve.

The driver also detects the stall. A target queries only while it applies pages, so its silence covers every cause, with no health report.
A full disk needs an earlier signal, because it would stop the serving groups beside the target, and with them the cancellation.

## Backups and salvage

A point includes an earlier one if each group proves that point's log position, which a new group's log lacks. Asking the retired group
works for an hour only. Comparing contents cannot order patches. So a target inherits the history chains of its sources and their
ancestors, a few hundred bytes in practice, and proves positions in them. Salvage uses the same chains to order a retired group's copy before its successors'.

A dump omits a target that was not activated: its rows can include a deposit whose transfer it has yet to copy, which salvage would apply again.
A backup that meets a cutover starts again. Delaying the cutover instead would let a schedule of backups block a resize.

## Requests without a key

The gateway divides a lookup or a creation among the successors. Dividing in the handlers would have missed relayed and inline calls.
A creation's count is exact only if no other copy has run, so the gateway first waits for the retired group's refusal,
and an order group waits for its decided creations before a resize ends its term.

That was not enough: the restarts transfer leaderships, and each answered the patches and creations in flight with 503.
A transfer now waits up to 200 ms for them (`replication/handover.go`). It starts at once if there are none, or if the leader is impaired.

Through HAProxy, a list got 503 in two of five resizes. Resending it after a closed connection did not help. The cause was that all
spares restart at once, and three in a row used up the retries. As backup servers they failed none in five.

## Pacing

The first copy had pages of 256 KiB or 20,000 visited items. With 30 million orders at 15,000 checkouts/s, 10 to 40 nodes took 140 s and the
return 117 s, but 78 of the 243 seconds without a cutover had a p99 over 50 ms, up to 201 ms. The code showed three causes:

- A page joined the target's round, which its node's serving groups share. It is now proposed outside rounds.
- Each target scanned every source of its step, also one without its slots. A merge of six groups into four did 24 scans instead of 9.
- A page of events has few rows, so the store read it on the leader's thread. A page now visits at most 4,096 items, and a replica set 12,288.

A fixed rate would never catch up with a busy source, so a page also grows with the source's transactions.
With all three, and 4.5 million orders, 4 of 66 such seconds were over 50 ms, up to 69 ms; two of them were during the restarts.
The changes were not measured separately, and other work on rounds had lowered the p99 before the resize from 18 to 14 ms.

With 30 million orders, the paced growth took 315 s instead of 140. Its median p99 fell from 37 to 29 ms, and the seconds over 50 ms from 20% to 7%.
The machine was about 20% busy. [Resize](../../../docs/operating/resize.md#duration) has the table. The 21 slow seconds were:

| When | Count | p99 | Cause |
|---|--:|---|---|
| The restarts | 2 | 64, 67 ms | Leadership transfers, presumably |
| The payment groups' copy, 91 s | 10 | 69 to 199 ms, alone or in pairs | Not found. There was no steal time, and the median second had under 30 ms. |
| The order groups' copy, 215 s | 9 | 50 to 58 ms | Seven were in the only 15 s with steal time. |

So the pace is low enough, and what remains are single stalls in the payment copy. A run with 5.4 million orders, whose payment steps took 12 s each,
had one such second and logged no stall in it. The targets' checkpoints and compactions are untested suspects.

The return is still unmeasured: the host took 4 to 16% of the time from its start, and `--duration 430` ended the load after 92 of its 199 s. The default is now 600.

## Evidence

`sim/resize` runs one to three resizes to random placements per seed, with faults aimed at the changes of phase. At each activation,
every source must be retired, and the target must have exactly their items. The usual checks of the history follow.
Clock offsets reach an hour, as in other runs. A target's time stands still until its clocks reach that of its sources, so the final checks wait for that.

All seven planted bugs are caught: six of them within 100 random seeds, and one by a scenario. The seeds also found two bugs elsewhere:

- The log dropped the records of a group that one start omitted, and that group later returned empty but verified.
- Lost entries filled a follower's catch-up window, and the append that would have revealed the loss waited for that window.
  Only an idle group showed it, such as a retired one.

A run of about 8,700 seeds found two more, which 40 seeds had never shown:

- A target's leader whose store blocked just before its activation stayed a standby, whose stalls the failure detector ignores. The Host now ends that itself.
- A cutover starts no epoch, so a metadata leader that had missed the last one refused the next resize as concurrent.

Seeds 0 to 9,999 then ran on one commit, with cancellations in 30% of the resizes. One failed, with a list that seemed to lack a charge.
The checker was wrong: it reads a marker SKU's stock as one bit per checkout, and the restock of a single unit had carried through those bits.
That seed passes with the corrected checker, and the command was enabled.

Real processes found what the simulator lacks: `recover-quorum` indexed a report by group ID and ignored sets without an active group,
spares reported no disk space, and peers refused a freed node as a replacement.

A retired participant also kept transactions in doubt, which raised a critical alert for the whole retention: batches that were proposed before
its retirement applied can follow it in the log. Skipping them would let replicas of two releases differ, so the group only reports none. The simulator had
checked that count for active groups alone, and 6 of the first 12 seeds failed the new check. A leader now [logs no such batch](../../bugs/topology/prepares-after-retirement.md).

On one loaded machine with 16 cores, data of the third release with 2 million orders and 1 million accounts went from 10 to 20 nodes in 22 s,
and back in 27 s, at 15,000 checkouts/s. The restarts took about 10 s of each. No request failed, the longest took 375 ms, and the audit was clean.

The first such run had a median of 39 ms after the resize, which no simulator showed. A node created its loops in the order of
group IDs, so a new order group's batch missed the round of the inventory group beside it, and each round lasted until its timeout.
