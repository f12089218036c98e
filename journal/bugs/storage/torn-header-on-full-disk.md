# A torn segment header kept a full disk from starting

**Found by** `TestReturnAfterUnstoredDecisionIsNotForgotten`, after a change of timing.

**Cause.** A full disk tore the header of a reused segment. After a reboot no mark said that the segment was released, so `Open` copied it aside for the operator, and failed with ENOSPC.

**Fix.** The copy precedes the next header, which an undamaged log defers on a full disk anyway. With `-scenario-seed-count 40` the test failed at seed 4 before, and passes now.

**Wrong guess.** Larger segments in the test only moved the failure to another seed: every start writes a header.
