# One slow order group delayed every buyer of a sold-out SKU

**Found by** a developer (a model), [on forty machines and in the simulator](../../decisions/performance/expiry-batches.md#one-slow-coordinator). It is the known issue `slow-group-delays-sell-out`. **Partly fixed.**

**Symptom.** With one coordinator whose batches took 450 ms longer, carts of all groups waited up to 4 s or got 503, and their holds expired late.

**Cause.** Besides the [credits that restarted every wait](expiries-or-declines-starved.md), the queue gave the slow coordinator its share of each batch of returned units. Every generation was then a slow one, and so was the next, which returned those units.

**Fix.** The inventory leader averages each coordinator's time from a dequeued vote to its decision (`participant/decisionlatency.go`). One that needs 250 ms and three times the lowest average gets contested units only if no other can take them.

In eight seeds of the simulator, where the slow coordinator has a tenth of the carts, 450 ms then gave a p80 of 602 to 1,443 ms, no cart without an outcome, and 0 to 15 late expiries. 800 ms gave 801 to 2,820 ms, 1 to 40, and 1 to 44.

The table has three seeds. All rows but the first include the read points, which are [since reverted](read-point-declined-falsely.md), as is its last row's change.

| Option | 450 ms later: p80, ms; without an outcome; late expiries | 800 ms later | All links 90 ms: holds without an outcome |
|---|---|---|---|
| Before | 1,641 to 2,550; 2 to 8; 3 to 37 | 3,058 to 3,337; 102 to 222; 44 to 62 | 0 to 159 |
| Read points alone | 1,152 to 1,444; 0; 0 to 3 | 2,020 to 3,850; 29 to 380; 4 to 17 | 24 to 220 |
| And slow coordinators last, by one sample at a time | 807 to 938; 0; 0 | 2,486 to 3,164; 12 to 72; 2 to 12 | 27 to 224 |
| The same, and each cart sends its queue timeout | 756 to 959; 0; 0 to 1 | 3,022 to 4,104; 345 to 684; 34 to 72 | 0 |
| Slow coordinators last, by the average of all | 581 to 986; 0; 0 | 849 to 1,704; 0 to 1; 5 to 10 | 114 to 234 |
| The same, and queue timeouts of 3 s | 595 to 978; 0; 0 | 1,488 to 1,704; 0; 2 to 21 | 201 to 211 |
| The average, also for the age at which a debit is overdue | 581 to 986; 0; 0 | 849 to 1,701; 0 to 1; 5 to 9 | 0 |

One sample at a time took over 2 s to recognize the slow coordinator. That the debits' 1.5 s lifetime caused the 503s at 90 ms was a wrong guess.

**Tests.** The bounds of `TestSlowerCoordinatorLeavesCartsWithoutOutcomeAsExpected` and `TestVerySlowCoordinatorStarvesOtherGroupsBuyersAsExpected` (sim) fail without it.

**Cost.** While their order group is slow, and for some dozens of its queued carts after a stall, customers get `out_of_stock` where they might have won a returned unit.

**Open.** A buyer who arrives while a slow coordinator has a credit reserved must wait for that decision, because a read may already have seen it (`TestVerySlowCoordinatorStarvesOtherGroupsBuyersAsExpected`).
