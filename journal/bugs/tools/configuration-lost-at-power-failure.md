# A power failure undid a token's revocation

**Found by** an independent tester of earlier leads (a model), on a device that drops unflushed writes.

**Symptom.** The operator's machine lost power 2 s after `rotate-token admin --finish`. The old token was back, and all nodes accepted it once the directory was distributed.
`init`, `export-node` and `replace-node` lost their `cluster.toml` in the same way.

**Cause.** The commands synced each file, but not the directory after a rename, a removal or a new subdirectory.

**Fix.** Each of those syncs its directory. The tester's script now gets 401 from all ten nodes.

**Test.** `TestEachCommandSyncsItsDirectories`.

**Cost.** One more sync per file that a command writes.
