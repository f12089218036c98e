# The prefault stalled the first checkouts after a start (U30)

**Found by** a model, as stalls of 1.8 to 4.2 s in [5 of 24 runs](../overload/flood-of-batches-starved-answers.md) with a short setup. [Prefaulting](../../decisions/storage/prefaulting.md) was the guess.
An independent tester who ramped the load up did not see it.

**Symptom.** Ten new nodes and `bench` share two cores. 8,000 checkouts/s begin right after the load of 200,000 accounts. The generator was at most 93 ms late.
The builds alternated, on a shared machine with a load average of 80 to 290.

| Build | Longest wait of the first second in each run, ms |
|---|---|
| Before | 112, 821, 138, 468, 1,015, 380, 1,465, 505 |
| Without any prefault | 62, 113, 125, 25, 220, 57, 56, 57 |
| Before, second series | 1,188, 95, 473, 509, 825, 1,019, 1,424, 830 |
| **With the fix** | 56, 66, 40, 40, 25, 49, 61, 124 |

**Cause.** The prefault pauses on busy cores, unless the node stores under about a thousand checkouts a second. Each node's prefault takes a third of a core, so ten of them saturate two.
Checkouts that wait for a core store nothing, so the nodes look quiet and continue. That is inferred from the code and from the fix's effect; the meter's samples were not recorded.

**Fix.** For the prefault, a quiet node counts only while 10% of its cores' time is idle. The other users of that meter are unchanged.

**Test.** `TestPrefaultPausesOnSaturatedCoresWithoutEntries`.

**Cost.** The prefault waits during an import that saturates the cores, and for as long as other programs do. Checkouts then touch their own pages, as in the second row.
Ten idle nodes on two cores had 4,605 MiB resident 6 s after the load and 4,832 after 24 s, against 4,574 and 5,442 before, so some of their prefault comes later or not at all.

**Not examined.** The p99 of 5.1 s in a fresh machine's first run at 120,000/s, which needs such a machine.
