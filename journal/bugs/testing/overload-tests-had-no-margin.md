# Two overload tests passed only by their seed

**Found by** the developer of the [inventory queues](../commit/bundle-livelock.md) (a model), whose change made both fail.

**Symptom.** Starved nodes committed 4,642/s against a required 5,000, and a threefold overload 33,970/s against 34,000.

**Wrong guess.** That the queues cost throughput. Without them, seeds 2 and 3 of the first test gave 4,150 and 4,499/s.

**Causes.** After a timeout, every answer raised a gateway's credit, however late it was, so half of the work finished after its client had left.
A backlogged connection admitted 32 writes of each read, and each such handful cost every replica a round.

**Fix.** After a timeout only answers within 150 ms raise the credit: 5,700 to 7,500/s in 8 seeds. Eight late reads admit their writes together:
36,400 to 39,400/s in 4 seeds. Admitting none gave 31,400 to 35,700/s, and four times as many collapsed. All figures are simulated.

Two of 20 seeds of the starved nodes still committed nothing for 2 s. Each order group restarted 2,048 parked transactions in one step, which kept the
leader's thread from everything else for a second. With 512, all 20 seeds give 5,300 to 8,100/s.

**Tests.** `TestOnlyTimelyAnswersRaiseLimitAfterTimeout`, `TestLateReadsAdmitTheirWritesTogether`, and the two unchanged tests of `loadsim`.

**Cost.** A node whose latency exceeds 150 ms at any load keeps its credit until 2 s after the last timeout.
