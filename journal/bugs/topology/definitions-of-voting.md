# Restarts and `--can-stop` disagreed about who votes (N150, N153)

**Found by** independent testers (models). The automatic restart after a resize counted a member with a full disk, and took the quorum away. `status --can-stop` refused every node for the whole retention.

**Cause.** The reports counted any verified replica with a leader. `/readyz?voting=true` checked the disk, but also awaited new commits in retired groups, which have none.

**Fix.** The Host publishes one verdict per replica (`findVoteObstacle`): verified, a log write finishes within 1 s, entries apply, and a leader hears it. Restarts, replacements, deletions
and the endpoint all use it, require new commits, and skip importing and retired groups.

The same code let one member with a full disk keep its set from ever restarting. Its turn now ends after 15 s. Only seconds with a quorum of other voters count,
or all members would time out together when a quorum returns.

**Tests.** `TestMembersDoNotRestartBesideDeadMemberAndFullDisk`, `TestCatchUpCheck`, `TestMemberThatDoesNotRestartLosesItsTurn`.

**Cost.** A set whose groups commit nothing for 3 s, as while their peers are down, neither restarts for a resize nor has a member replaced.
