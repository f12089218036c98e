# One request for a lost row stopped its whole group

**Found by** an independent tester of the state store (a model). With the same block of accounts bad on all five replicas, one checkout of such an account
stopped all checkouts of the payment group, also after a failover.

**Cause.** A prepare is logged before its rows are read. Every replica prefetched them, and waited for a repair that could not succeed.

**Fix.** Only a commit needs the row, and a vote is not replicated state. Once six attempts of a repair have failed, prefetches give up, and a leader votes
Contended on a row or an authorization that it cannot read. A new leader holds an inherited prepare on such a row without its value, refuses reads of it, and
waits for the value only if the prepare commits. SKU writes are single commands, so the leader reads their rows before it proposes them.

Reading each prepare's rows before the proposal was rejected: it would put a queue into every stream, and would not cover inherited prepares.

**Tests.** `TestRowsThatNoReplicaHasStopOnlyTheirOwnRequests` fails without the fix. `TestNewLeaderRefusesLostRowButCommitsInheritedPrepare` covers a takeover, and
the simulator's bad blocks now hide rows from votes.

**Cost.** The first request for newly damaged rows stops the group for about 3 s. A follower whose repair fails now waits inside an entry instead of before it, so a
snapshot restarts its process more often. A commit that was voted on before the row was lost everywhere stopped the group, until [its change was deferred](change-of-lost-row-stopped-group.md).
