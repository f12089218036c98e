# A call of an idle Go client could miss its timeout

**Found by** two independent testers of the clients (models), by reading. It never showed on real processes.

**Cause.** While an exchange moved from a host's waiting list to a connection, no sweep saw it. After two such sweeps the monitor slept, and nothing woke it.

**Fix.** A host is busy during such a handover.

**Test.** `TestHostIsBusyWhileExchangeMovesToConnection` and `TestHostIsBusyWhileExchangeMovesToHTTP2Connection`.

**Cost.** Two atomic additions per handover.
