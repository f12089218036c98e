# Checkouts stopped if a leader had no direct link to the last link between the databases

**Found by** the author of [the previous fix](../replication/relayed-leader-kept-leading.md) (a model), as its limit.

**Symptom.** With the links o1-o3-o4-p5-p1, both databases had a leader and a quorum, and every checkout got 503.

**Cause.** A route named two relays, and each hop had to be a direct link, although o1 already reached o4 through o3.

**Fix.** A hop of such a route uses the single relay that its two ends have found, with the frame as the payload of another.
The members of a set probe each other anyway, so the search does not grow. The outer frame is never wrapped again, so routes cannot loop.

**Test.** `TestTwoRelayRouteUsesRelaysWithinEachReplicaSet`.

**Cost.** One more frame kind in peer protocol version 6, and a copy of each payload on such a hop.

**Limit.** The link between the sets must be within two hops of each leader, inside its own set. Three hops take a set with at most five of its ten links, and work only if the relays have traffic of their own
(`route_needs_three_relays.py`, expected to fail). Routes with two relays inside a set would cover that, and were rejected on paper: a working
route is kept, and snapshots pass only one relay, so a probe that won a race in a plain cut between two zones would stop them.
