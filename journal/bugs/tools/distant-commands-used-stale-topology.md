# From 350 ms away, commands silently used cluster.toml (N167)

- **Found by** an independent tester of networks and guards (a model): `status` reported an outage of a healthy resized cluster, and `settings` got 412 until its timeout.
- **Cause:** the topology had to arrive within 1 s, and a new TLS connection needs three round trips. `resize --cancel` had the same limit.
- **Fix:** a command waits up to 5 s. Once one node has sent a topology, or half have answered in any way, the rest get four times that latency, and at least 1 s. Without any topology, `status`, `bootstrap`, `backup`, `restore` and `recover-quorum` say what they assume.
- **Rejected:** a fixed 5 s, which one paused node would add to every command in a cluster that is not bootstrapped, or has fewer than three corroborated nodes.
- **Test:** `TestCommandsFollowDistantCluster`. **Cost:** in a cluster that is mostly silent, a command starts after 5 s instead of 1 s.
