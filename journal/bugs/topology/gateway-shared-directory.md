# Gateways that shared a directory did not restart after a replacement

**Found by** an independent tester of the repair and gateway fixes (a model). After `replace-node`, both gateways exited at their next start, with
`wrong identity` and `another process uses it`, although their `cluster.toml` was up to date.

**Cause.** A regression of [saving the generations](gateway-forgot-generation.md). The first gateway to save them claimed the directory, and once the file existed,
every failure to open the directory was fatal.

**Fix.** A gateway that cannot open the directory reads the file without the lock, and starts if it has no generation above its `cluster.toml`.
Otherwise it still exits, since it would accept a replaced machine.

**Test.** `TestGatewayStartsWithSharedDirectoryOnlyIfItsClusterFileIsUpToDate` fails without the fix. **Cost.** None.
