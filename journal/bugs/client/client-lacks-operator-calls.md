# The Go client falls short of two statements of its manual

**Found by** a developer (a model) who compared the second release's documents with its code.

| Statement | Behavior since that release | Why it stays open |
|---|---|---|
| The client covers the whole HTTP API. | It has no call for `trust-disk`, faults, statistics, the overview, metrics or health checks. | These address one node, while the client's calls choose and change their node. They would be a new feature, and were not tried. |
| `MaxConnections` limits the connections to all nodes together. | A node's first connection is opened even at the limit. | Otherwise connections that wait at a paused node would keep a call from moving to a healthy one. Closing one of them instead would cancel its requests. |

**Failed attempt.** The manual was first narrowed to the behavior, which fixed nothing.

**Tests.** `TestClientLacksOperatorCallsAsExpected` and `TestFirstConnectionsExceedMaxConnectionsAsExpected` are expected to fail.
