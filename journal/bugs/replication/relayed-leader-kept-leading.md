# A leader that reached one follower kept leading, and stopped all checkouts

**Found by** an independent tester of the core (a model), in 1 of about 80 random link graphs, after the fix in `two-relay-routes.md`.

**Symptom.** The payment leader kept one link, to a follower that was cut from the order database. The other eight nodes all reached each other, and no checkout committed.

**Cause.** That follower relayed the leader's Raft traffic, so nobody replaced it. An order node would have needed two relays within the payment set.

**Fix.** A node that reaches a quorum only through relays counts as degraded, and hands over its groups. A leader thus has a direct link to a member of
every majority, and two relays join any two leaders whose sets have majorities that reach each other.

**Rejected.** Longer routes: the search grows with each hop, and the hot path would stay on the worst node.

**Test.** `TestLeaderThatReachesItsQuorumOnlyThroughARelayYields`.

**Cost.** One transfer, and that node gets no group back for 5 minutes. A partition that leaves only a few links between the two majorities can need [more than two relays](../network/route-needed-three-relays.md).
