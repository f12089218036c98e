# Who may change a node's groups

**Problem.** `Topology.Merge` takes each group's highest state from any copy. After a return to disks from before a resize, one idle spare with a later
copy retired or deleted every group (N117). A lagging node and a node of a cluster that has returned look alike: both have a prefix of the sender's topology.

| Option | Result |
|---|---|
| A history ID in the topology, drawn by each metadata leader | A gateway that keeps running sends its copy before the members have a leader, and so before the histories differ. |
| Only healthy members pass on groups | Deadlock after a reboot of all: a group waits for the report of a member that does not know that it has to run it. |
| Uncorroborated nodes send nothing | A member whose only difference is a higher epoch never converges, and the spares' certificates and settings are lost. |
| **Uncorroborated copies are marked, and refused if they would change the groups** | Chosen. The mark is a JSON field that the previous release ignores. |

A process is corroborated once two other members of its set have its stamp, or once it leads the metadata group or publishes a cutover from a log.
That [ends](../../bugs/topology/later-quorum-retires-copy.md#a-member-that-kept-running) when its set may have returned to older disks.
Receivers also require that the sender has replicas in their own layout, which excludes the whole new replica set of a given-up resize.
A node without any topology takes an uncorroborated one after 5 s, since three empty disks in every set would otherwise wait for ever.

**A wrong guess.** Gossip within a set seemed to need no change. Six of the simulator's first 20 seeds stalled: the member that submits a set's reports got the
new groups, restarted for them, and was then the only and uncorroborated holder. A member that refuses a copy now asks the metadata group itself.

Commands had the same mistake. With one later disk beside a healthy cluster, `status` merged that node's groups, found no leader for them and advised `recover-quorum`.
`GET /v1/topology` now has the mark too, and a command takes groups from marked answers only if it gets no other (`TestCommandIgnoresGroupsOfLaterDisk`).

## Deletion has its own proof

Three later disks in one set do corroborate each other, so files must not depend on this rule alone. A node removes what its stored topology has as deleted. The Agent
therefore stores a deleted group as retired, and keeps running its replica, until the current owners of its slots answer a confirmed read and either

- the replica's own log has the freeze with the cutover's random ID, among the applied entries or, in a recovering replica, the committed ones, or
- their lineage has the replica's last committed entry, which covers a node that was down.

The request is the one by which a backup proves an earlier point, so no message or file is new, and the previous release answers it.
Reading the proof from the closed store at the next start was rejected: the only divergent writes can be in the log.

**Limits.** [A quorum of later disks](../../bugs/topology/later-quorum-retires-copy.md) in one set is corroborated. The groups then refuse requests as rolled back,
with their files intact. A replica that has missed over about 250 elections, or has lost its store just before the deletion, has no proof and stays until its disk is erased.
