# Carts that waited for a unit in doubt withheld their other SKU (N168, U51)

**Found by** an independent tester of the network (a model), from [an earlier fix's limit](queues-delayed-unrelated-carts.md).

**Symptom.** Ten bundles waited for one unit in doubt, and had reserved all ten units of another SKU. Its buyer waited 0.9 s.

**Cause.** A queued attempt keeps its earlier participants. It learned of a stall only if the queue had stalled before its vote, and waited until its timeout even then.

**Fix.** A queue that stalls tells its waiting debits. A cart that holds an earlier inventory group then aborts, and prepares the stalled group first. It does not where ten vote latencies exceed the stall timeout, because every queue appears stalled there.

**Not covered.** The other SKU is still withheld for the 500 ms in which a doubt looks like a slow decision; the case's buyer now waits 0.4 s. Releasing it earlier would abort the waits on which [a sell-out's progress](timeouts-undid-sell-out.md) depends.
The limit of a queue that blocks for up to 10 s after slow votes also remains.

**Test.** `TestCartsBehindUnitInDoubtReleaseOtherSKUAtItsStall` (sim).

**Cost.** One more vote per waiting debit and stall, from cluster version 2 on.

## What stays open

Both limits contradict the promise that a stalled coordinator withholds only its own units, so each has an expected failure.

- `TestCartsBehindUnitInDoubtWithholdOtherSKUAsExpected` shows the first 500 ms.
- `TestDoubtAfterSlowDecisionDelaysCartThatFitsAsExpected` delays one decision by 2.7 s, which raises the stall timeout to 8.1 s, and leaves the next one in doubt. A cart for 1 of 8 unreserved units then waits 0.8 to 1 s, against under 0.2 s without the slow decision.
  A wait for the whole stall timeout was expected. Probably the cart's retry passes the queue by its priority. An earlier script, which dropped the messages instead of delaying them, showed 4 s.

No fix was built. A lower `maxDrainTime` would undo [the fix for slow links](slow-refunds-kept-sku-contended.md), since a participant cannot tell a slow decision from a lost one.
