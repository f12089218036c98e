# Empty, old and corrupt disks

**Problem.** An entry is committed on replicas 1, 2 and 3. Replica 3 restarts with an empty or old disk while 1 and 2 are
unreachable. Plain Raft lets 3, 4 and 5 elect a leader, and the acknowledged checkout is gone. The old leader's next
heartbeat would also panic replica 3, because etcd raft never lowers a follower's match index.

| Option | Result |
|---|---|
| Ask three peers, adopt the newest log | Unsafe: an acknowledgement sent before the rollback can still be counted afterwards. |
| Rejoin as a learner under a new replica ID; without a quorum, copy the newest log from all four peers; found groups with a record of disk IDs | Safe. It was the starting design. It needs three protocols, two configuration changes per reboot, stored membership, and a log transfer outside Raft. |
| **A fence entry or four reports give a term and a vote floor** | Chosen. One mechanism, fixed replica IDs. |

## Why the fence replaces a new replica ID

A configuration change does two things: it commits an entry without the lost replica, and it resets the leader's progress.

- Any entry proposed after the restart does the first. It commits on three of the other four. A campaign that holds one of
  the forgotten votes began before that entry existed, so those three refuse it, or it has already ended.
- Removing and adding the member in the leader's `RawNode` alone does the second. The intermediate quorum, three of the
  other four, is also a quorum of five.

A delayed acknowledgement from the old process can raise the match index again. It is below the fence, so it commits
nothing new, but catch-up stalls. A filter by incarnation number was drafted and dropped: a delayed *request* could then
make the leader ignore a healthy follower. The leader instead resets the progress again when a rejection contradicts it.
`simulation.md` has this and two holes that lost data: reports from different times, and votes for a forgotten campaign.

## Why a floor replaces copying the log

Adopting the newest log matters only for the votes that the replica then grants. Refusing every candidate below that
log's last position has the same effect, and ordinary replication does the copying.

## Bootstrap

At first five empty disks all reported position zero and were verified at once. Five nodes without their volumes therefore
became a new, empty database. Only the other database can know better.

| Option | Result |
|---|---|
| Ask the other database's state machines whether they have a stream or an order of this group | Not built. No payment group knows an inventory group, and an order group stores a cancellation without any participant. |
| Log a record of each bootstrapped group in the other database | Not built. It needs a leader there, a new command, and a migration, without which existing data has no records. |
| Bootstrap only while the other database's logs are empty | The first database to elect a leader blocks the second forever. |
| **Three steps, recorded in the term** (`replication/bootstrap.go`) | Chosen. No new stored state, and every existing log already counts as evidence. |

Pairing groups by slot range would miss the loss of both groups of a pair. Pairing the first group of each database with
all groups of the other one misses only the loss of everything, and most nodes ask five others.

## More than two damaged disks

Only empty disks were counted, by their term of 0. Three corrupt logs looked like three reboots, and a replica whose store
was older than its log discarded that log. Both lost acknowledged orders without a warning.

- The log now stores its evidence of damage until the replica is verified, and reports carry it.
- A log after a gap is kept, and any member's checkpoint closes the gap. Letting such a replica vote meanwhile would be safe, but
  the term of its last entry is unknown once all its entries are released.
- The first version reported such a replica as undamaged, with its empty store's position. The simulator showed an early
  verification at seed 0. The second refused although the two lagging members had the missing entries: an unverified replica
  applied nothing, so it had no checkpoint to offer. It now applies its committed entries on request.
- A mark of another lineage is no evidence. A start without the volume writes one, and the returning volumes must serve.
- Five logs that end cleanly before their marks are served, as they would be after a reboot.
- Not built: joining the frames before and after a corrupt one from different replicas. A running node repairs its log from
  memory within seconds, so this needs corruption of three logs while their nodes are down. The group then refuses.
- A corrupt last frame cannot be told from a torn write without the mark. Counting torn writes as damage would stop a group
  after an ordinary power loss.

## Two holes found on paper

- With asynchronous storage, etcd raft sends a vote request before the candidate's term is durable. The candidate could
  crash, report a lower term, and later count a forgotten vote. Vote requests now wait for the sync.
- A high-water mark that is only a sequence number accepts a *newer* copy restored after an older one. The mark therefore
  includes a lineage ID that changes on every unproven start.

## Divergence after `trust-disk`

The first check needed a leader's entry from after the jump in terms, at or below the returning member's commit index. If the
trusted log ends with a deposed leader's entries, the contradiction is in an older term, and the member went unreported. Any
contradicted committed entry now counts, provided that the append's own term is from after the jump.
