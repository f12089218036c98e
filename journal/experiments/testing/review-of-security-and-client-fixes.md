# Review of the security and client fixes

An independent tester, which is a model, ran 785f3b81 and 67b5aa4f as 10 to 20 `node` processes on three cores of a busy host, for about 20 minutes.
No run lost data or gave a wrong answer. Causes come from reading.

## Finds

Both are regressions of fe240142, and both cases pass at ec1c3462, which has [the fix](../../bugs/security/commands-sent-token-to-retired-key.md).
The scripts are in `e2e/cases/operator/`: `BASE_PORT=n python3 -B CASE.py BINARY [--control]`.

| Script | What happens | Cause | Runs with the bug |
|---|---|---|---|
| `upgraded_node_hides_topology.py` | The only upgraded node is cut off. `settings`, `haproxy` and `trust-bundle` time out with 412, beside nine healthy nodes. | One answer to the derived token ended the search. | 2 of 2; control 0 of 1 |
| `retired_keys_outlast_return.py` | After a return to earlier disks, `status` refuses the healthy leader for good. With TLS, `settings` and `haproxy` fail too (one run). | Stopped spares counted against the majority that overrules `retired-keys.toml`. | 4 of 4; control 0 of 3 |

## What held

One run each, unless stated. The first five used API TLS and one export per node.

- Key rotations in a mixed cluster, with exports of either release, and of a spare before and after it replaced a member.
- `replace-node` to new addresses with exports of 67b5aa4f, while the old process ran, and a restart of all nodes afterwards.
- A return to earlier disks after a replacement, with two running spares (two runs).
- An admin token's rotation in a mixed cluster, with `status` at each step. A skipped node refused the old token after `finalize-upgrade`.
- `rotate-token` and `replace-node` on a cluster that is down, and a restore with copied tokens.
- `import` and `audit` across `--finish`. They begin with the previous token, get 401, and start again by themselves.
- A total outage of over 30 s behind a TCP balancer: each client reconnected four times for its checkouts, at intervals that doubled to 16 s. The TypeScript client committed 0.1 s after its end.
- 2,998 conditional patches of the Go client during cuts and reconnections: 19 had an unknown outcome, none was refused, and no read missed an acknowledged patch.
- Overload, with 300,000 checkouts/s offered for 10 s and 64,000 to 122,000 committed without pauses. The table has the new terms over all groups in alternating runs. It shows no difference, but the host's load varied from 42 to 138.

| | 785f3b81 | 67b5aa4f |
|---|---|---|
| No fault | 0, 0, 0 | 0, 0, 4 |
| Three pauses of 1 s of a followers' zone | 4, 0, 0 | 0, 0, 0 |

## Changed tests

| Test | Verdict |
|---|---|
| `TestSaturatedLeaderKeepsGroupsOnSlowLinkAsExpected` | As strict. The load and the condition are the same, and a fix must now pass 24 seeds instead of 4. The omitted seeds 0 to 3 hide nothing: all four replace the leader. Of 0 to 11, only 4 and 8 keep it. This test would not notice a return to the former frequency. |
| `TestCommandIgnoresGroupsOfLaterDisk` | As strict: the same answers, in a slice. |
| `TestOpenAPIHasEveryEndpointAndCode` | As strict for the earlier roles. It cannot tell the topology role from the admin role; `TestTopologyTokenReadsOnlyTopology` is for that. |
| `TestFormatsAreFrozen` (metadata) | As strict. The sample of version 1 is unchanged; only that of the unreleased version 2 changed. |
| `TestLeaderRevokesTokensFromSecondVersionOn` | Added and removed in this round, with its mechanism. Its successor checks the same versions on five agents, but no longer that a later topology without the hashes keeps them in a merge. |
| `dev.test.ts`, `retries.test.ts`, `previousrelease_test.go`, and the fakes of `csvimport` | As strict: only fixtures and helpers changed. |

## Untried leads

- `bench` and `check` keep the previous token, and do not start again after `--finish`.
- Before `--finish`, `status` passes beside a node that lacks the new token, because it tries the previous one first. Clients with the new token would get 401 there.
- `init` into a directory with a leftover `retired-keys.toml`: nothing could overrule it before the bootstrap.
- `rotate-token --finish` silently records no revocation in a directory with at most one entry in `nodes/`.
- Since 0ae21600, a refusing machine whose key was only rotated can get the admin token, if the directory lacks that rotation and fewer than three answers are corroborated.
- Patches over HTTP/1.1 during a reconnection. Overload with one machine per node.
