# An HAProxy file that was written from a node's export accepted retired keys

**Found by** an independent tester of the clients (a model).

**Symptom.** The proxy sent tokens to the holder of a retired key at its node's address.

**Cause.** An export lacks the other nodes' certificates, so [the command](rotated-key-authenticates-api.md) could not see whether they name their generation, and assumed that they do not.

**Fix.** It assumes that they do, for every node that was replaced.

**Rejected.** An error for exports, which would also stop operators whose certificates are right.

**Test.** `TestFileFromExportRefusesRetiredKeyOfOtherNode`.

**Cost.** Such a file refuses a node whose key was last rotated by an earlier release, until it is rotated again, as the upgrade requires.
