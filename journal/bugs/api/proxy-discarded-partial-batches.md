# HAProxy discarded a batch's partial answer

**Found by** an independent tester of the clients and connectors (a model).

**Symptom.** While one order replica set was down, batches through the proxy took a median of 1.02 s, and 0.26 s at a node.

**Cause.** A gateway answered the failed group's items after 250 ms, which is also the proxy's timeout. Three attempts expired just before their answers.

**Fix.** The gateway waits 200 ms. The median through the proxy is now 0.21 s. A longer timeout in the proxy would delay each failover.

**Test.** `TestPartialAnswerOfBatchPrecedesResendByProxy`.

**Cost.** A group that returns has 50 ms less for a batch's items until its outage has ended. With over 50 ms between a gateway and the failed group, or the proxy, the proxy still resends.
