# A deleted store directory blocked its own repair

**Found by** an independent tester of disks (a model). `state/GROUP` was deleted under a running node just before a checkpoint without rows. The node
reported `cannot write` and never rewrote the files. With all five replicas in that state, a joint restart lost the group.

**Cause.** The checkpoint retried its manifest forever while it held `commitMutex`. Only a repair recreated the directory, and the verification that starts one
needed that mutex. A store without any checkpoint was never checked at all.

**Fix.** The check of the file names needs no mutex now, and recreates the directory itself. Any retried write that fails with ENOENT runs it at once,
so the repair starts without waiting for the next verification. It costs nothing in normal operation.

**Test.** `TestCheckpointInDeletedDirectoryDoesNotBlockRepair` fails without the fix.
