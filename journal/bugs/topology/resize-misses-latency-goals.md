# A resize misses its latency goals (U57)

**Found by** a model, in [benchmarks](../../decisions/topology/resharding.md) and in acceptance runs on a loaded machine. It is open, as part of `scenario-misses`.

**Symptom.** With 30 million orders, 21 of 300 seconds without a cutover had a p99 over 50 ms. On a loaded machine writes waited up to 1.65 s, against the documented 0.2 to 0.4 s.
[Later runs](../../experiments/testing/remaining-unlisted-defects.md) showed both again.

**Cause.** That of the slow seconds is not established. A cutover's wait grows with each actor's wait for a core, because its commits follow each other. In the simulator, with three seeds of an inventory group's move:

| Longest wait for a core | Longest checkout before the resize | During it |
|---|--:|--:|
| 0.05 ms | 10 ms | 135 to 155 ms |
| 1 ms | 20 ms | 205 to 235 ms |
| 3 ms | 40 ms | 270 to 300 ms |
| 5 ms | 60 ms | 340 to 440 ms |
| 10 ms | 95 to 105 ms | 570 to 635 ms |

**Attempts.** Pacing the copy lowered the slow seconds from 20% to 7%. No shorter cutover was tried.

**Test.** `TestCutoverOnBusyCoresExceedsDocumentedWaitAsExpected` has the last row. It does not show the slow seconds, because that simulator charges nothing for a copied page.
