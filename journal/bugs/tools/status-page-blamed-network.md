# The status page blamed the network for disks

**Found by** an independent tester of the operator's tools (a model), after the fix in `status-page-verdict.md`.

**Symptom.** With three stalled disks, or two full ones and a stopped node, the only cause was "Check the network".

**Cause.** The page named disks only if three members reported storage errors.

**Fix.** A stalled disk counts too, and disks are the cause whenever the members that report and can write are no quorum.

**Test.** `TestCauseNamesDisksThatTakeTheQuorum`.

**Cost.** None.
