# Three corrupt logs stop a group whose entries are all intact somewhere (U45, open)

**Found by** a model, from reading, and reproduced in the simulator. Five stopped members have the same entries, and three logs get corrupt bytes. The group waits with `damaged_disks`. With two it serves.

**Cause.** A log is read only up to its first corrupt frame. The three members are a quorum, so the unread parts could have an acknowledged entry that the other two lack.

**Options,** none of which was built:

| Option | Objection |
|---|---|
| Serve from the two intact logs | It loses that entry. `recover-quorum` does this with the operator's consent. |
| Read past the corrupt frames, and join the logs | A frame mixes all groups of a node, and differs between nodes. The lost one may have held a vote, a truncation or a group's last entries, which the later frames need not reveal. A safe join needs each entry's term and index stored twice, so a new format. |

A running node rewrites a corrupt log from memory, so this needs corruption on three machines while they are down. No answer is wrong.

**The other two parts** concern only the first start after an upgrade from the first two releases, and are unchanged.

- A first-release store with a bad block is kept and not migrated (`TestDamagedFormat1StoreIsKeptAndNotMigrated`). Five such stores were not tried together.
- [A forged frame in a second-release log](../storage/forged-log-frames.md) has the same bytes as real corruption, so no reader can accept one and report the other. It was not tried again.

**Test.** `TestThreeCorruptLogsStopGroupAsExpected`.
