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

## Founding

Five empty disks all report position zero, so each is verified at once; no founding record is needed. One or two wiped
nodes cannot found the group again, because they need all four replies, and the others report their logs. With three or
more empty disks and any data, the group waits for `trust-disk`, since that exceeds the two damaged disks that it tolerates.

## Two holes found on paper

- With asynchronous storage, etcd raft sends a vote request before the candidate's term is durable. The candidate could
  crash, report a lower term, and later count a forgotten vote. Vote requests now wait for the sync.
- A high-water mark that is only a sequence number accepts a *newer* copy restored after an older one. The mark therefore
  includes a lineage ID that changes on every unproven start.

## Divergence after `trust-disk`

The first check needed a leader's entry from after the jump in terms, at or below the returning member's commit index. If the
trusted log ends with a deposed leader's entries, the contradiction is in an older term, and the member went unreported. Any
contradicted committed entry now counts, provided that the append's own term is from after the jump.
