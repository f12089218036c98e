# A group's 429s during its outage shed the batches of healthy groups (U54)

**Found by** a model, from reading. An independent tester's outages on real processes did not show it. Another model reproduced it in the gateway's model.

**Symptom.** Other gateways keep 10,000 calls/s at an order leader that cannot commit. A gateway that then begins to send that group batches had all 200 of its batches for a healthy group refused.
With one gateway alone it needs a full queue within 2.5 s: at 100,000 calls/s, 210 of 600 healthy batches were refused, and none at 10,000/s.

**Cause.** A 429 limits the credit that all groups' batches share, unless the gateway has [recognized an outage](outage-delayed-other-groups.md). It does so only from calls that wait in vain.
A leader that already sheds answers at once, so no call waits. The list of defects assumed that this ends after 2.5 s, but such a gateway has no evidence for as long as the leader sheds.

**Fix.** A 429 from an order leader that reports an unreachable participant limits only that group's credit. The responses of the released version already have that flag.
An overloaded leader sets it briefly too, so the gateway ignores it within 500 ms of a write that the group has answered while it reached all participants.

**Tests.** `TestRefusalsOfGroupInOutageShedNoBatchOfAnother` fails without the fix. `TestRefusalOfAvailableGroupLimitsSharedCredit` covers the overload.

**Cost.** Those batches are decoded before they are refused. No format changes. Not run on real processes.

## The other parts

- **503 after the outage** no longer shows. With 250 to 1,100 ms to the group, 1 of 1,920 items got it, in the first 100 ms, because [the probes](long-wait-shortened-batches.md) end the outage. `TestDistantGroupCommitsBatchItemsRightAfterOutage` keeps that.
- **A batch still waits in the first 2.5 s** (`TestBatchWaitsAtStartOfOutageAsExpected`). It has one response, so an earlier one needs 503 for the other items. A stall of 2 s must refuse nothing, and looks the same until it ends.
  Both together need responses per item, which is a new protocol.
- From reading: a relay's response has no such flag, so a gateway that sends through one still needs its own failed calls. A group that is overloaded alone also limits the shared credit.
