# HAProxy retried a failed connection at the same leader

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** After the API certificate of one leader had expired, every list and `PATCH` of its groups got 503.

**Cause.** The plain health checks still passed. For requests that are sent once, the leader was the only active server, so both retries of the failed handshake went to it.

**Fix.** Those requests have a backend per zone, as the others have: the leader, and then the other zones' members. A failed connection has sent nothing, so its retry is safe.

**Rejected.** One backend with all members after the leader lists the leader's node twice, and HAProxy avoids only the last server.

**Test.** `TestFailedConnectionToLeaderIsRetriedAtOtherMember`. The tester's script now gets 25 of 25 answers.

**Cost.** Three more backends per group, without more checks.
