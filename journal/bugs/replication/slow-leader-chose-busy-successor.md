# A very slow leader handed its group to a member that already led

**Found** in the [logs of a sale on forty machines](../../decisions/performance/leaders-at-zone-failure.md#transfers-on-unequal-machines). Just after a zone's return, one member led both groups of its set for 3 s.

**Cause.** The plan had a member that did not receive appends yet. A very slow leader then takes any better member after one tick, and the rank decides among those that are not planned.
A test of five members shows that sequence. The logs do not prove that the real run had it.

**Fix.** A successor that is not planned and already leads must stay the best for 0.5 s, as in a set that is not spread. By then the planned member has caught up, or its lag has changed the plan. A degraded leader does not wait.

**Rejected** by reading: excluding such successors. With a zone down and the planned member behind a slow link, the group would never move.

**Cost.** A very slow leader whose only possible successor leads keeps its group 0.5 s longer. It was not rerun on real machines.

**Test.** `TestVerySlowLeaderDelaysTransferToUnplannedLeader`.
