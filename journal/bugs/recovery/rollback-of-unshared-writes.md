# Old disks served without their declines, cancellations and catalog writes

Superseded by [witnessed writes](../../decisions/recovery/witnessed-writes.md).

**Found by** the author of [rollback detection](../../decisions/recovery/rollback-detection.md) (a model), as its limit.

**Symptom.** The order nodes rebooted onto copies from before a cancellation, of any age. The cancelled key then committed.

**Cause.** The tallies cover only commits, and a stream named only the start of its leadership.

**No existing state shows the loss.** Each candidate has an equal state in a run that must serve unattended:

| Machine | What it holds | The equal run |
|---|---|---|
| A participant | An undecided prepare | A power loss before the decision was logged |
| A participant | The abort of a declined attempt | An attempt that was aborted for a retry, which stores no outcome |
| The two members without the write | A commit index that the three old logs lack | One old disk and two members that lagged. The floor keeps every entry that any member has. |
| Five short logs, whose peers have rebooted since | Their marks | Both databases return to one consistent copy |

**Fix.** The evidence is now made. After such a write, an order group repeats its `HistoryItem` to its payment groups, with the applied
index. An inventory group sends its position to the first order group, which logs it and does the same. The existing comparison of leaderships finds the loss.

**Test.** `TestRebootOntoDisksWithoutUnsharedWriteIsRefused`.

**Cost.** At most ten small log entries per second and stream, only after such writes, and one more reply status in peer protocol version 6. Copies of the two databases
from different moments now need `trust-disk` even if only a decline lies between them.

**Limit.** The position follows the answer, by a round trip or up to 100 ms, and waits while the payment group is down. That of an inventory group
[is repeated](catalog-position-never-resent.md) until the first order group has it. A reboot onto old disks before it arrives is not detected, like that before a decision's delivery (`undetected_rollback_of_decline.py`, expected to fail).
Closing that gap would make every answer, replay and read wait for the other database, which must not be needed to cancel a checkout or to read an order.
