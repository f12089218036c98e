# One failed order group made HAProxy take all nodes for unready

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** With three order replica sets, of which one was paused, 60 of 400 account lists hung at a paused node.

**Cause.** A ready node answers `/readyz` after its ping of the failed group has timed out, in 700 ms. The check's timeout was 500 ms, so the proxy used its unchecked servers.

**Fix.** The timeout is 1 s. A shorter ping was rejected, since a coordinator needs that time to name its failed participants.

**Test.** `TestSlowReadinessCheckKeepsRequestsFromUnreadyNode`. The tester's script now gets 400 of 400 answers.

**Cost.** A node that falls silent gets requests without a group for up to 1.5 s instead of 1 s.
