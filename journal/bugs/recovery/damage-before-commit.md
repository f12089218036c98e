# Damage in a new sstable was never reported

**Found by** an independent tester of the state store (a model). After a bad write to a checkpoint's file, `status` stayed healthy while the leader
refused retries of acknowledged checkouts.

**Cause.** Loading the filter found the damage before the file was committed. A file signals its damage once, and the monitor then saw only the current files.
A merge had the same order, and replaced its intact inputs by the damaged output.

**Fix.** A file whose damage is known when it has been written is discarded: a checkpoint or repair writes it again, and a merge keeps its inputs. Each commit
also repeats the signal if a current file is damaged. It adds no reads: the filter is loaded as before, only earlier.

**Tests.** `TestNewFileWithKnownDamageIsNotCommitted` and `TestDamageFoundBeforeCommitIsSignaledAfterIt` fail without the fix.
