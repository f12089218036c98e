# A call of an idle Go client could miss its timeout

**Found by** two independent testers of the clients (models), by reading. It never showed on real processes.

**Cause.** While an exchange moved from a host's waiting list to a connection, no sweep saw it. After two such sweeps the monitor slept, and nothing woke it.

**Fix.** A host is busy during such a handover.

**Test.** `TestHostIsBusyWhileExchangeMovesToConnection`, for HTTP/1.1. The handover to a new HTTP/2 connection has no test.

**Cost.** Two atomic additions per handover.
