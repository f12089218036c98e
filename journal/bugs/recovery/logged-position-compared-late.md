# A logged position was compared only at the order group's next election

Superseded by [witnessed writes](../../decisions/recovery/witnessed-writes.md).

**Found by** an independent tester of rollbacks and accepted losses (a model).

**Symptom.** The first order group logged the position of a patch, but a one-way cut held its next batch. The inventory group rebooted onto older disks,
was confirmed, and sold at the old price. The cluster reported `rolled_back` only after a restart of the order leader.

**Cause.** An open stream confirms a participant that has every answered batch. The batch that stood for the position was unanswered.

**Fix.** It confirms only a participant that has the batch which acknowledged the last position. Otherwise it starts a new term after 2 s, as for a
lost batch, and the opening compares the position.

**Test.** `TestLoggedPositionIsComparedBeforeConfirmation`.

**Cost.** An inventory group whose majority reboots between a report and its acknowledgement serves 2 s later, and the first order group retries its
undecided attempts. It needs no operator.
