# Review of the follow-ups to the resize and connection fixes

A model that did not write them tested 78b11ed3, 30db05f9, c43df8a7, 83424666, 96bc79bb and ce444a0b at 978d9e03, on real processes. The machine's load average was 70 to 240.
No run lost confirmed data. Both finds are regressions of the feed of retired groups. The scripts are in `e2e/cases/operator`, unless a path is given.

## Finds

| Script | Result | Cause |
|---|---|---|
| `restarted_member_delays_renewal.py` | With a retention of 30 s, a member that was down during a renewal serves 14 pages in the last 4 s, and the cursor then gets 410. It breaks P164. | `observeRenewal` counts the interval from when the node learns of a renewal, however old that is. By default the delay is 225 s. |
| `successor_outage_stalls_retired_feed.py` | While a successor has no quorum, each page of a healthy retired group takes 5 s. The fix's journal entry names this cost, and the manual does not. | The page waits for the call of `addSuccessorCall`, whose failure it then ignores. |

The first showed in 3 of 3 runs. It did not show with the member killed after the renewal, or in 2 runs on the parent of 78b11ed3. 67b5aa4f renews nothing (N112).
The second showed with SIGKILL and with SIGSTOP. Without the outage, and on 67b5aa4f with it, a page takes about 10 ms.

Both scripts first missed their triggers: a new cursor starts in the successors, and with a cursor of several groups another member renews in time.

Both are fixed, and the weakened test below is strict again for the window of 2 s. See `used-cursor-outlived-retention.md`, `leftovers-of-replaced-groups.md` and `proxy-tls-collapse.md` in `journal/bugs`.

## What held

One run of each variant, with 40 accounts and no further load.

- `freed_logs_survive_interrupted_erasure.py`: SIGKILL after each visible change of an erasure, with and without the run directory. The nodes then served in a resize or as replacements, also with 67b5aa4f.
  An erasure that was resumed left no customer ID. The power loss dropped no unsynced write.
- `erased_logs_and_earlier_copies.py`: a return to a copy beside two erased logs, a return of only the freed nodes without a reboot, and `dump` of a freed node.
- The earlier `rebooted_member_keeps_deleted_group.py` with `--freed` and `--cancel`, and `feed_consumer_blocks_replacement.py`.
- The earlier cases of silent connections, of a reset behind unread output, and of a closed, pipelined batch.
- Half-closed and pipelined batches of 1 MB got all of their 1,000 declines, of 20 customers or of 1,000.

## The limit of idle connections

`clients/haproxy_lists_reopen_tls_connections.py` sends waves of 1,000 order lists. After the first, a wave opened 88 to 424 TLS connections to nodes in six runs.
With 67b5aa4f, or without the limit, most waves opened under 50. The first wave got 231 to 740 responses with 503 in four of six runs at the highest load, with and without the limit.
Three later runs of each build had none, so that result decides nothing.

## Changed tests

| Test | Verdict |
|---|---|
| `TestUnavailableGroupOccupiesStreams` | Stricter. It fails without the stream limit. |
| `TestHandshakeQueueIsShortOnlyWhileClientsTimeOut` | With its two new neighbors, it fails without the rule and without each of its four conditions. It is weaker in one respect: it replaces the windows of 2 s and 300 ms with an hour, so no test shows a reset with the generated values. With `client_left_at` set 10 s early, which disables the rule, the old test fails and all three pass. |

## Untried leads

- A read that awaits its renewal is forgotten if its node restarts, which shortens the retention by up to one interval.
- A retired cluster still serves the feed of replaced groups while the successor has no leader.
- The `.given-up-*` and `.damaged` copies in a freed node's log directory are not erased.
- A deletion proof from unapplied entries of a history that was given up was only read. So was the accept backlog, and no storm was run.
