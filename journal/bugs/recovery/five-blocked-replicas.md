# Five replicas with different bad blocks never repaired each other

**Found by** reading, as a limit of the repair; a model then reproduced it at the first attempt. After a kill under load, each replica got another bad block in its
newest account file. Every row was intact on four of them, yet all stayed blocked and advised restoring a backup.

**Cause.** A repair needs the rows as of an index between the damaged file's last write and the applied index. Each replica was blocked just after its own
checkpoint, so each peer's state was too old or too new, and no peer could send a whole snapshot.

**Fix.** A follower's change of one row depends on no other row. After six failed attempts it therefore fetches each row that it needs as of a peer's later
checkpoint, and ignores that row's writes up to that index, which it must know to be committed. Until then it saves no checkpoint, does not lead, and
forgets the values that it kept for a backup. From there an ordinary repair succeeds, and the others follow.

Patching the later rows into the damaged file was rejected: the next file would lack their writes, and give a third replica stale rows.

**Tests.** `TestFiveReplicasThatAreBlockedOnDifferentRowsRepairEachOther` fails without the fix. Its first two versions did not, because idle replicas have
checkpoints with the same rows. `laterrows_test.go` in `store`, `TestLaterRowAffectsNoCheckAndNoBackup` and `TestReplicaWithLaterRowsNeitherSavesNorLeads` cover the rules.

**Cost.** One stream per needed row. A repair request has one more field, in peer protocol version 6.
