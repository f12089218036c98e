# Four cases that failed on a starved machine

The cases of N149, N160, N163 and N166 each failed once at a load average over 100 on 32 cores. Only their last lines were kept, so a model reproduced each on two cores.
Except for N160, that needed a cluster, or one node, with a lower priority than the busy loops beside it.

| Case | Reproduction | Cause | Result |
|---|---|---|---|
| N149: `resize` refused, because order-5 "does not answer" | It passed with 4 loops, at `nice` 0 and 10. Consecutive resizes with only order-5 at `nice` 19 gave the same message. | order-5 is the last to restart for its new groups, and a resize does not wait for one slow member. That restart took 14 s, and the next command ran during it. | A [documented refusal](../../../docs/operating/resize.md#refusals), which changed nothing. The retry succeeded. |
| N160: `status --wait` reported late probes | With 4 loops, `bootstrap` did not end within the script's 180 s. It passed on four idle cores. | Its 512 order groups need several cores. | The set-up failed, before any check of a cursor. |
| N163: 69 of 3,048 lookups failed | It passed with 4 loops. At `nice` 10, 139 of 2,408 failed, and 242 of 2,340 without the paused storefront. | [A connection without a window](../../bugs/api/proxy-exhausted-window.md) | Fixed. Of four later runs, three had no failure, and one had 37 answers with 429 in the first second of the starvation. |
| N166: 16 writes got 503 | Five runs with 4 or 14 loops passed. At `nice` 10 with 6 loops, two runs failed 48 and 37 writes. | Each failure came within 0.7 s of a quorum's finding that the inventory leader was slow or silent. None coincided with one of the 23 planned transfers, or with a stop. | These were failovers, in which the outcome of a write without a key is unknown. The script counts them as planned changes. |

Nine later runs of N166 with 4 loops found [a rarer race in planned transfers](../../bugs/replication/zone-stop-failed-unkeyed-writes.md#a-write-on-another-thread), which is fixed. The first failure's logs are gone, so either cause may have contributed to it.
