# A repeated `trust-disk` ignored slow members

Superseded by [An operator names the lost members](../../decisions/recovery/recover-quorum.md).

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Three members had empty disks, and the two intact ones answered in 400 ms. A second `trust-disk` on the empty ones, before the
election, made them elect a leader without any data.

**Cause.** The second call requests a new floor, and discards the reports. A trusted replica then took the floor of whoever had replied within 200 ms.

**Fix.** A trusted replica also waits for the report of each member whose probes arrived within the last 2 s, and for all members in the first 2 s of its process.
Keeping the first floor was rejected:
its holder may have lost its disk, which is why a repeat exists.

**Tests.** `TestRepeatedTrustDiskAwaitsReportsOfSlowMembers` and `TestTrustDiskAtStartAwaitsFirstConnections` in the simulator.
Since [a first call takes 200 ms](late-trust-disk-ignored-slow-members.md), the first test no longer replaces a floor, and passes without the wait. `TestTrustDiskThatReplacesFloorAwaitsReportsOfSlowMembers` fails without it.

**Cost.** `trust-disk` takes effect up to 30 s later if a member sends probes but no report, as over a one-way link.
