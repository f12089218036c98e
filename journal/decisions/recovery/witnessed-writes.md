# A write is revealed only once other disks have its position

Replaces the progress timers of [rollback of unshared writes](../../bugs/recovery/rollback-of-unshared-writes.md), and their fixes for
[adjustments](../../bugs/recovery/rollback-of-adjustment.md), [lost reports](../../bugs/recovery/catalog-position-never-resent.md) and
[late comparisons](../../bugs/recovery/logged-position-compared-late.md).

**Problem.** A group's position followed its answer by up to 100 ms, or by the length of a payment outage. A reboot onto older disks in that
time left no evidence, so a cancelled key could commit. An idle log also had the same position for any length of time, so a copy of any age
could lose a checkout whose decision was undelivered.

## Options

| Option | Result |
|---|---|
| Report sooner | Narrows the gap, but not during an outage of the witness. |
| Witnesses in every commit and election | Also covers checkouts. A design study's prototype raised the simulated p50 on small machines from 20-26 ms to 45-51 ms, and was not continued. |
| Witness in parallel with the append | Can store a position that no log has, which looks like a rollback after a plain power loss. Not built. |
| **Withhold only the writes without a payment vote, and advance idle logs** | Chosen. |

## Design

| Write | Evidence on other disks | What waits |
|---|---|---|
| Checkout, refund, deposit, withdrawal, account creation | The prepare, whose batch has the order log's position; then the commit digest | Nothing |
| Cancellation; any decline | The position | The answer, replays, key reads, and a 422 for the key |
| Adjustment | The position | The same, and the delivery of its commit, so its reservation holds back reads and declines |
| Patch; SKU creation | The position, logged by any order group, whose own position a payment group then stores | The answer, a 412, a count of existing SKUs, and reads of that SKU |

- A payment decline has a vote, but its abort equals that of a retried attempt. It waits like other declines, which also keeps the rule short.
- A decline can reveal a patch. Each reply therefore has the participant's position ahead of its votes, and the coordinator logs it ahead of the decline.
- `reconcile.Gate` keeps the unwitnessed writes by key or SKU. With one index for the whole group, one patch during a payment outage would have
  stopped every product page. A checkpoint has only the index of the last unwitnessed write, so a replica that starts from one holds all subjects until then.
- An order leader logs a heartbeat every 500 ms, also while its witnesses are down. It carries the participants' positions, and the next batch carries its own.
  All groups use the same instants of the clock, so a node syncs once for all of them.
- Exports are not withheld. A backup may hold a write that was never acknowledged, as it may after any timeout.

**What remains.** If the order group returns to copies from after its last heartbeat before a checkout's prepare, and the payment group has
received nothing since that prepare, every disk equals one after a power loss between prepare and decision. That run must serve.

## Cost

`loadsim`, ten nodes, three seeds each, old and new alternately: `TestPrediction -nodes 10 -ramp-up 1s -seconds 2 -interval 2s` with the flags below.
Each cell is the range of the three seeds, before and after.

| Flags | Socket writes/s | Syncs/s | Cores | p50, ms | p99, ms |
|---|---|---|---|---|---|
| Idle | 824 → 894-911 | 4 → 50-54 | 0.12 → 0.14 | | |
| `-rate 15000` | 3,967-3,972 → 3,968-3,975 | 1,495-1,496 → 1,495-1,496 | 1.34 → 1.33-1.34 | 15 → 15 | 22 → 22 |
| The same, `-sold-out-percent 97` | 4,741-4,784 → 4,724-4,774 | 1,926-1,982 → 1,868-1,910 | 1.34-1.36 → 1.32-1.34 | 15 → 22 | 19 → 29 |
| `-rate 100000 -cores 4` | 4,466-6,828 → 4,487-6,618 | 1,595-2,760 → 1,595-2,622 | 3.1-3.7 → 3.1-3.6 | 17-20 → 17-21 | 24-30 → 24-31 |
| The same, `-sold-out-percent 97` | 2,934-5,000 → 4,698-5,254 | 1,119-1,862 → 1,708-1,906 | 1.8-2.3 → 2.2-2.4 | 15-40 → 20-21 | 45-63 → 46-51 |
| `-rate 15000 -measured-vm` | 2,988-3,514 → 3,002-3,522 | 1,000-1,274 → 1,010-1,277 | 2.8-2.9 → 2.8-2.9 | 21-26 → 20-27 | 30-46 → 26-51 |
| The same, `-sold-out-percent 97` | 4,056-4,703 → 3,845-4,805 | 1,520-1,865 → 1,384-1,842 | 3.1 → 2.9-3.1 | 22-25 → 33-39 | 38-44 → 55-68 |

Commits cost 0.1 to 0.4% more bytes and nothing else. A sell-out needs no more messages or syncs, because the 3% that commit already send a payment batch in each
round. Its declines take one more round: 7.5 ms, or about 12 ms on the small machines, where their p99 now exceeds 50 ms. [Fewer and shorter rounds](../performance/sell-out-latency.md) have since recovered most of that on fast machines.
Cancellations, adjustments and catalog writes now need the payment database. On real processes, an idle node writes 45 KB/s instead of nothing.

**Tests.** `TestRandomRollbacksKeepRevealedWrites` rolls back at the moment of any answer. It passed 10,000 seeds, and fails at seed 5 with the planted bug `RevealBeforeWitness`.

## Wrong guesses

- An open stream seemed to prove a participant's position, since it has every answered batch. A catalog write follows the last batch, so the
  coordinator's confirmation now names the position, and the participant checks it.
- Only leaders seemed to need the subjects. A leadership that returned to its preferred member during a payment outage then stopped all SKU reads.
- A snapshot seemed able to leave `Gate.witnessedIndex` too high. That index never exceeds the applied one, and a replica installs only a later snapshot that does not contradict its history.
  The comparison covers only 8,192 points, though, so a snapshot now resets the index.
- Participants seemed to need heartbeats of their own. Those of the coordinators advance their logs already.
- About fifteen simulator tests cancelled, adjusted or patched while they held back payment batches, and then waited for the answer. Two compared exact indexes of an idle log.
