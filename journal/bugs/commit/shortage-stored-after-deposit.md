# `insufficient_funds` was stored after the deposit that ended its cause

**Found by** an independent tester of the commit protocol (a model). [Confirmations](decline-after-disconnect.md) had caused it.

**Symptom.** A deposit was acknowledged, a read then showed no outcome for a withdrawal's key, and that withdrawal then got `insufficient_funds`: up to 118 of 800 rounds with a slow gateway.

**Cause.** One vote declines all contended debits of an account, whose attempts can be behind a deposit that the vote did not count. That relied on proposing the declines at once, but they now await their gateways.

**Fix.** Such a decline is dropped if a deposit or refund of its customer has been proposed since the vote, and the gateway resends the request. A decline from an attempt's own vote needs no check: the vote counts its predecessors, and its successors wait.

**Test.** `TestSharedShortageIsNotStoredAfterDeposit` (sim).

**Cost.** 16 KiB per coordinator, and new votes after a credit or a hash collision.
