# Open sstables used up the descriptors

**Found by** an independent tester of the state store (a model). With over 3,000 sstables, client connections far below their limit made the log fail with
`too many open files`, and no checkout committed.

**Cause.** Every sstable stayed open, while the connection limit left a fixed 3,000 descriptors to storage.

**Fix.** The stores of a node share a cache of half that reserve, and open other files on demand. Merges and verification no longer keep a second
descriptor per file while they sleep. A closed file would be lost to a deletion, which a running node used to survive without a peer, so it keeps a memory mapping that is
read only then. Lowering the connection limit as files accumulate was rejected: it locks clients out, and a low `RLIMIT_NOFILE` would still stop the node.

**Test.** `TestFilesBeyondDescriptorLimitStayReadable` fails with the cache's bound removed, and `TestStoresKeepDescriptorsForClients` if the node passes none.

**Cost.** A request that needs a closed file leaves the replica's goroutine and opens it. Each direct read of 512 KiB opens its file. Neither was measured.
