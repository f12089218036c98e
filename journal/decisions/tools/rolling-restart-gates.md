# Gates for a rolling restart, and a reload with a result

**Problem.** `/readyz` passed before a rebooted node voted in 9 of 9 runs, and plain `status` in 2 of 9. `status --wait` never passes while a machine is dead.

## `/readyz?voting=true`

| Test of "caught up" | Result |
|---|---|
| The state is `follower` | A process restart needs no recovery, so it holds at once, whatever the backlog. |
| The applied index equals the commit index | A heartbeat announces no more than the follower has. One that waits for a snapshot looks current. Under load it rarely holds. |
| Ask each leader for its index | It needs a new request in every kind of group. |
| **Apply an announced commit index that has risen during the check** | Chosen. Only an append raises it, and an append has the leader's true index. The readiness probe commits an entry in each group, so idle groups pass too. |

**Wrong guess.** A spare first passed, since it has no replica that could lag. But `/v1/routing` names it as a member before it knows of its binding.
A script that waited for it, and then stopped two other members, left the set with two voters, and no checkout committed in 20 s. A spare now answers 503.

## `status --can-stop NAME,...`

`--ignore DEAD` would make the script know which machines are dead, and says nothing about the node that is next. Naming the next node, as Ceph's `ok-to-stop` does,
needs no such knowledge and covers a whole zone. Each group must keep three voters without the named and the unreachable nodes.

A quorum alone would let the rollout pass a node that runs but never recovers, so every reachable member must vote too. Other problems do not count:
a dead machine without a spare is itself one. The gate cannot tell a machine that is still booting from a dead one. It then passes if the quorum holds.

## `reload --pid`

`ExecReload=kill -HUP` succeeded whatever happened. The API cannot report the result, because its token and certificate are what a reload changes.
`Type=notify-reload` needs systemd 253, and Debian 12 has 252. A socket in the run directory would be absent without `--run-dir`, and outlive a crash.
The node therefore listens on an abstract Unix socket that is named after its process ID, and both ends check the other's credentials.
