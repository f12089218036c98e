# Two outages of the metadata group that remain open (N161)

**Found by** independent testers of recovery (models). No fix was built. The options below come from reading the code, and were not run.

**It does not recover from the loss of all five stores (U26).** Each member discards its detached log and counts as damaged, so no quorum forms, although every node has a copy of the topology.
A new leader already adopts those copies. What is missing is a rule by which five damaged members start again, which must hold when one of them has only been cut off with a later history.
Test: `TestMetadataGroupWithoutStoresHasNoLeaderAsExpected`.

**Changes of its leader postpone a replacement (U63).** A replacement needs `dead_node_timeout` without a zone down, and only the current leader's memory has that time.
Dropping the condition would replace the slower machines of a zone that has just returned. Keeping the time across leaders needs a logged command or a new field in the reports, behind a cluster version.
Test: `TestLeaderChangesPostponeReplacementAsExpected`.
