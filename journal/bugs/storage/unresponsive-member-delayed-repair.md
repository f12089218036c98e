# An unresponsive member delayed a partial repair by minutes

**Found by** an independent tester of the storage fixes (a model). With one block bad on all replicas and one member paused, rows that three live replicas had
were refused for over 120 s, and with eight such blocks for over 240 s. With that member killed, it took 4 s.

**Cause.** Each range of each attempt opened a new stream to the paused member, and waited 15 s for its handshake.

**Fix.** After a timeout, a store skips that member as a source for 5 s, so it fails as fast as a killed one. That covers the attempts before a partial repair.
Skipping it only within an attempt was rejected: each of the seven attempts would still wait.
A first version had one deadline per member, so the wait for a second unresponsive member used up the first one's. They now share it.

**Tests.** `TestSourceIsSkippedOnlyAfterRecentTimeout` and `TestTwoUnresponsiveSourcesCostOneTimeoutEach` fail without the skip.

**Cost.** A member that returns is asked up to 5 s later. The first timeout still delays the repair by 15 s, also after each restart.
