# The Go client falls short of two statements of its manual

**Found by** a developer (a model) who compared the second release's documents with its code.

| Statement | Behavior since that release | Why it stays open |
|---|---|---|
| The client covers the whole HTTP API. | It has no call for `trust-disk`, faults, statistics, the overview, metrics or health checks. | These address one node, while the client's calls choose and change their node. They would be a new feature, and were not tried. |
| `MaxConnections` limits the connections to all nodes together. | A node's first connection is opened even at the limit. | Otherwise connections that wait at a paused node would keep a call from moving to a healthy one. Closing one of them instead would cancel its requests. |

**Failed attempt.** The manual was first narrowed to the behavior, which fixed nothing.

**Partial fix of `MaxConnections`.** Further connections now leave room for the first two of each known node, one for calls and one for bulk calls. The default limit thus holds up to 1,024 nodes, and no first connection waits.
They leave at most half of the limit, or a client with many endpoints and a small limit would have one HTTP/1.1 connection to its leader. `TestBusyHostsLeaveRoomForFirstConnections` shows both.
A strict limit below the number of nodes in use was rejected by reasoning: the nodes would take turns, with a handshake for each turn, in programs that work today.

**Tests.** `TestClientLacksOperatorCallsAsExpected` and `TestFirstConnectionsExceedMaxConnectionsAsExpected` are expected to fail.
