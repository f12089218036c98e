# A new store reported damage after two interrupted starts

**Found by** an earlier tester (a model) as a lead. A developer (a model) reproduced it with injected write errors, not on real processes.

**Symptom.** A node stopped between the two copies of a store's first manifest. If the next start had a full disk, or stopped at the same point, the node reported `damaged_store` for an empty, intact store.

**Cause.** A missing copy is no damage only beside a manifest with sequence 1. The start that completed the copies wrote sequence 2, and reported its write error as damage.

**Fix.** It writes sequence 1 again. After an error an empty store stays new, so both copies still precede its first sstable.

**Cost.** None.

**Test.** `TestInterruptedFirstManifestsAreNoDamage`.
