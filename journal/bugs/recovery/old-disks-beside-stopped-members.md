# N132: three old disks per group, after a zone's outage, lost an order

**Found by** an independent tester (a model), on real processes.

**Symptom.** Zone a, with two members of each set, was down while a checkout committed. The other six nodes rebooted onto a copy from that outage, and zone a returned with its own disks and run directories.
The cluster served, and the checkout's retry created a second order. The fault model promised a refusal for three to five old disks, unless every machine had rebooted onto one copy.

**No fix is possible.** Let t be the moment of the copy, and compare two runs that are equal until t:

| | After t | At the restart |
|---|---|---|
| Run 1 | The six nodes lose power at t. Nothing more is acknowledged. | Their disks are as of t, and they have no marks. Zone a is as at its stop, before t. |
| Run 2 | They acknowledge a checkout, and then reboot onto the copy. | The same bytes on all ten disks, and in all run directories |

The cluster must serve in run 1: all five members of each set reply, and no disk is bad. A node's only other inputs are its clock, which run 1 matches with an outage of the same length,
and the retry, which has the same bytes as a first request. So it serves in run 2 too.

| Considered | Why it fails |
|---|---|
| A write to every zone, or to four members, before a response | The loss of a zone would stop all checkouts. |
| Refusing after a long silence in the log | Run 1 has the same silence, so every long power failure would need an operator. |
| Evidence on gateways or spares | The default cluster has none. |
| Evidence in the client | It would need the client's earlier response, and a retry is sent because that response was lost. |

**Change.** The promise was wrong, and the [fault model](../../../docs/concepts/fault-model.md#old-disks-beside-members-that-were-down) now lists this case with its argument. It is the exempted return to one copy: a machine that has not run since is on that copy already.

**Test.** `TestOldDisksBesideStoppedMembersLoseCheckoutAsExpected`, an expected failure.
