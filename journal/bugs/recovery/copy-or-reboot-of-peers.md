# A reboot of the peers passed for their return to a copy

Superseded by [Disks that are known to be old never elect a leader](../../decisions/recovery/old-copies-are-refused.md).

An independent tester of the fixes for old disks (a model) found four faults in how marks were judged.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A reported rollback ended without consent when the payment nodes rebooted | Any unconfirmed peer counted as part of a consistent copy | A peer logs that it has seen the short logs. A reboot keeps that record, and a copy lacks it. | `TestReportedShortLogsOutliveRebootOfPeers` |
| Five short logs served at the upgrade from the first release | The upgrade leaves all peers unconfirmed, and payment groups were exempt | A quorum whose logs reach their marks is no copy. The exemption starts with a stream of this release. | `TestShortLogsAreRefusedBesidePeersWithRevokedMarks` |
| A consistent copy needed `trust-disk` if one machine had rebooted | It needed five short logs | Four suffice if the other database has four too | `TestConsistentCopyServesIfOneMachinePerSetHasRebooted` |
| Complete volumes that returned from other machines counted as rolled back | A log did not know its earlier lineages | Each header has the last 16 | `TestMarkDoesNotAccuseDiskThatReturnsFromAnotherMachine` |

Letting any three or four short logs elect a leader was rejected: with a reboot of the peers, they would serve without their lost declines.
So a consistent copy still needs `trust-disk` if exactly three marks of a set show it, or four while the other database has rebooted.
