# A returning spare reverted an acknowledged setting (N131, U32)

**Found by** a model that read the code, and shown by an independent tester (a model): all members returned to a copy, `settings` succeeded, and a spare brought the given-up history's value back.

**Cause.** `Merge` took settings, operations and plans from the higher epoch, and old disks repeat epochs.

**Fix.** From cluster version 2 on, each epoch has `changed_at`: the leader's time, and always above its predecessor's. The later one wins, and the epoch is the maximum.

Letting a current leader overrule spares fails at its next election. Ignoring spares loses a confirmed setting when all members are on old disks by accident, which a test requires to survive.

**Test.** `TestMergeKeepsSettingOfLastChange`; `TestMergeConvergesInAnyOrder` now draws the field.

**Cost.** A field. Between two histories the order needs clocks that differ by less than the time between the two changes, which includes a reboot of the cluster. Before `finalize-upgrade`, epochs decide.
