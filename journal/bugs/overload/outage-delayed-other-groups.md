# One group's outage refused or delayed requests for the others

**Found by** independent testers of the network and of transactions (models).

**Symptom.** While one group was unavailable, batches for healthy groups got 429, and so did the event feed if lists of charges waited. A batch with one
item for that group took 5 s, so a client with a shorter timeout got none of its results.

**Cause.** Batches and bulk requests have one credit for all groups, so that they can be refused undecoded. The stalled group's 429s and timeouts
lowered it, and its calls then filled it. A batch is answered as a whole.

**Fix.** The gateway recognizes a flow whose calls have failed for 2.5 s without a late answer (`gateway/outage.go`). Only that flow's own credit is then
limited, and a batch gives its items 250 ms. The short timeout is in the copy's deadline, so that no later cause can decline the item.

**Tests.** `TestOutageOfOneGroupShedsNoRequestOfAnother`, `TestBatchDoesNotWaitForGroupInOutage`.

**Not covered.** For the first 2.5 s, batches wait as before, and a flood can still limit the shared credit.

**Cost.** During an outage, batches are decoded before their items are refused.
